package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ExportService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.Limits;
import io.epochsync.simulation.check.ExportChecker;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A purge races the export of a change that only a former team's partition still has. */
final class ExportFenceTest {
  private final Scenario scenario = new Scenario(2);

  @ParameterizedTest
  @CsvSource({"p1, , false", "p1, , true", "p1, visit, false", "p1, visit, true", "p2, , true"})
  void changeArrivesOnlyIfItIsNotPurged(String purgedPatient, String record, boolean isBuilt) {
    scenario.importPatient("p1", "north");
    scenario.importPatient("p2", "north");
    ExportCursor cursor = startChanges();
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
    scenario.awaitResult(scenario.administrator.assignPatient("p1", List.of("south")));
    var loop = scenario.otherNode.getMachine().getLoop();
    // A storm leaves no worker for bulk reads, and a backup must still get the changes.
    loop.setJobsSuspended(EventLoop.Priority.BULK_READ, true);
    loop.setJobsSuspended(EventLoop.Priority.READ, !isBuilt);
    CompletableFuture<ExportPage> page = new CompletableFuture<>();
    SimulatedSocket socket = startRead(cursor, page);
    socket.setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(100);
    assertThat(socket.getUnfinishedBytes() > 0).isEqualTo(isBuilt);

    scenario.awaitResult(
        scenario.administrator.purgePatient(purgedPatient, Stream.ofNullable(record).toList()));
    socket.setSpeed(SimulatedSocket.Speed.FAST);
    loop.setJobsSuspended(EventLoop.Priority.READ, false);

    assertThat(
            scenario.awaitResult(page).records().stream()
                .anyMatch(
                    item ->
                        item.event() instanceof ExportEvent.Entry event
                            && !event.entry().operations().isEmpty()))
        .isEqualTo(purgedPatient.equals("p2"));
  }

  /** Returns the cursor after the snapshot of the stream that has the team north. */
  private ExportCursor startChanges() {
    List<ExportService.StreamStart> streams =
        scenario.awaitResult(
            scenario.administrator.repeatChange(
                "export", (node, call) -> node.getExportService().startExport(call), _ -> {}));
    int stream =
        scenario
            .awaitResult(
                scenario.cluster.callNode(
                    scenario.leader, node -> node.getClusterService().listTeams(null, 1)))
            .items()
            .getFirst()
            .partition();
    ExportCursor cursor = ExportCursor.decode(streams.get(stream).cursor());
    while (cursor.isInSnapshot()) {
      CompletableFuture<ExportPage> page = new CompletableFuture<>();
      startRead(cursor, page);
      cursor = ExportCursor.decode(scenario.awaitResult(page).cursor());
    }
    return cursor;
  }

  private SimulatedSocket startRead(ExportCursor cursor, CompletableFuture<ExportPage> page) {
    return scenario.cluster.startExportRead(
        scenario.otherNode,
        (service, socket) ->
            service.readPage(
                cursor, Limits.MIN_PAGE_BYTES, 0, ExportService.BINARY_ENCODER, socket),
        response -> page.complete(ExportChecker.decodePage(response)));
  }
}
