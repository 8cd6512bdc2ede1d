package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Abandons an administrator's call before each of its steps, and repeats it with its key. */
final class InterruptedCallTest {
  private static final int MAX_STEP_COUNT = 12;

  private final Scenario scenario = new Scenario(3);

  private interface Change<T> extends BiFunction<ClusterNode, AdminCall, CompletableFuture<T>> {}

  static IntStream listStepCounts() {
    return IntStream.rangeClosed(0, MAX_STEP_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void repeatedStopEndsAllStreamsOfALaterExportOrNone(int stepCount) {
    Change<Void> stop = (node, call) -> node.getExportService().stopExport(call);
    startExport("first");
    interruptCall("stop", stepCount, stop);
    List<ExportCursor> cursors = startExport("second");

    runCall("stop", stop);

    assertThat(cursors.stream().map(this::isExpired).distinct()).hasSize(1);
  }

  @Test
  void overlappingStartAndStopLeaveAllStreamsRecordingOrNone() {
    scenario.scheduler.runFor(20_000);
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(20_000, 0, 0, 0, 0));
    for (SimulatedNode first : scenario.cluster.getNodes()) {
      for (SimulatedNode second : scenario.cluster.getNodes()) {
        for (int delayMillis = 0; delayMillis < 300; delayMillis += 10) {
          String key = "start" + first.getId() + second.getId() + delayMillis;
          var start = first.getProcess().getExportService().startExport(createCall(key));
          scenario.scheduler.runFor(delayMillis);
          scenario.awaitResult(
              second.getProcess().getExportService().stopExport(AdminCall.of("admin")));
          scenario.awaitResult(start);

          assertThat(startExport(key).stream().map(this::isExpired).distinct()).as(key).hasSize(1);
        }
      }
    }
  }

  @Test
  void cursorsOfAStartThatIsRepeatedAfterAStopStayExpired() {
    startExport("first");
    runCall("stop", (node, call) -> node.getExportService().stopExport(call));

    List<ExportCursor> cursors = startExport("first");

    assertThat(cursors).hasSize(3).allMatch(this::isExpired);
    assertThat(startExport("second")).noneMatch(this::isExpired);
    assertThat(cursors).allMatch(this::isExpired);
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void startThatIsRepeatedAfterAStopRecordsAllStreamsOrNone(int stepCount) {
    interruptCall("start", stepCount, (node, call) -> node.getExportService().startExport(call));
    runCall("stop", (node, call) -> node.getExportService().stopExport(call));

    assertThat(startExport("start").stream().map(this::isExpired).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void repeatedTruncationReportsItsChange(int stepCount) {
    scenario.importPatient("p1", "north");
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
    Change<Boolean> truncation =
        (node, call) -> node.getAdminService().truncateFeeds(call, Long.MAX_VALUE);
    interruptCall("truncation", stepCount, truncation);

    assertThat(runCall("truncation", truncation)).isTrue();
    assertThat(runCall("other", truncation)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listStepCounts")
  void repeatedSweepReportsItsPurges(int stepCount) {
    scenario.importPatient("p1", "north");
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of()));
    Change<Long> sweep = (node, call) -> node.getAdminService().startErasureSweep(call);
    interruptCall("sweep", stepCount, sweep);

    assertThat(runCall("sweep", sweep)).isEqualTo(1);
  }

  /** Lets {@code change} start {@code stepCount} steps, and waits for their effects. */
  private <T> void interruptCall(String key, int stepCount, Change<T> change) {
    AtomicInteger checkCount = new AtomicInteger();
    AdminCall call =
        new AdminCall(
            "admin", key, 0, AdminCall.NO_EXPIRY, () -> checkCount.incrementAndGet() > stepCount);
    scenario.awaitResult(
        change.apply(scenario.leader.getProcess(), call).handle((_, _) -> Boolean.TRUE));
    assertThat(checkCount.get()).as("count of steps").isLessThanOrEqualTo(MAX_STEP_COUNT);
    scenario.scheduler.runFor(30_000);
  }

  private <T> T runCall(String key, Change<T> change) {
    return scenario.awaitResult(change.apply(scenario.leader.getProcess(), createCall(key)));
  }

  private static AdminCall createCall(String key) {
    return new AdminCall("admin", key, 0, AdminCall.NO_EXPIRY, () -> false);
  }

  private List<ExportCursor> startExport(String key) {
    return runCall(key, (node, call) -> node.getExportService().startExport(call)).stream()
        .map(stream -> ExportCursor.decode(stream.cursor()))
        .toList();
  }

  private boolean isExpired(ExportCursor cursor) {
    CompletableFuture<Boolean> isExpired = new CompletableFuture<>();
    scenario.cluster.startExportRead(
        scenario.otherNode,
        (service, socket) ->
            service.readPage(
                cursor, Limits.MIN_PAGE_BYTES, 0, ExportService.BINARY_ENCODER, socket),
        new SimulatedSocket.Receiver() {
          @Override
          public void onResponse(GatedResponse response) {
            isExpired.complete(false);
          }

          @Override
          public void onRefusal(ApiException refusal) {
            isExpired.complete(refusal.getCode() == ErrorCode.EXPORT_CURSOR_EXPIRED);
          }
        });
    return scenario.awaitResult(isExpired);
  }
}
