package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.SyncService.PageEncoding;
import io.epochsync.core.directory.Purge;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.DirectReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A pull that has started ends with its page, and is not aborted only to be built again. */
final class PullProgressTest {
  private static final int TEAM_COUNT = 12;
  private static final int NOTE_BYTES = 40_000;

  /** The pages grant of this heap holds fewer than half of the teams' pages. */
  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 1, 3, 1 << 20, 4 << 20, Long.MAX_VALUE, 300_000));

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(names = {"JSON", "BINARY"})
  void slowReadersThatExceedThePageMemoryAllGetTheirPages(PageEncoding encoding) {
    List<DirectReader> readers = createTeams();
    List<DirectReader.Pull> pulls = new ArrayList<>();
    for (DirectReader reader : readers) {
      pulls.add(startPull(reader, encoding));
      pulls.getLast().socket().setSpeed(new SimulatedSocket.Speed(NOTE_BYTES / 30, 50));
    }
    pulls.forEach(pull -> scenario.awaitResult(pull.end()));
    assertThat(readers).allMatch(PullProgressTest::hasReceivedState);
  }

  @Test
  void stalledReadersDoNotBlockAnother() {
    List<DirectReader> readers = createTeams();
    for (DirectReader reader : readers.subList(1, TEAM_COUNT / 2)) {
      DirectReader.Pull pull = startPull(reader, PageEncoding.JSON);
      pull.socket().setSpeed(SimulatedSocket.Speed.STALLED);
    }
    scenario.scheduler.runFor(500);
    scenario.awaitResult(startPull(readers.getFirst(), PageEncoding.JSON).end());
    assertThat(hasReceivedState(readers.getFirst())).isTrue();
  }

  @Test
  void pullThatEndsWhileItWaitsForPageMemoryReleasesItsReservation() {
    List<DirectReader> readers = createTeams();
    SimulatedSocket followingSocket =
        new DirectReader(scenario.cluster, Scenario.NURSE, "north")
            .startPull(scenario.leader, Limits.DEFAULT_PAGE_BYTES, PageEncoding.BINARY, true)
            .socket();
    // After this silence, the first keepalive comes 2 s after the pull has started to wait.
    scenario.scheduler.runFor(9_000);
    List<SimulatedSocket> slowSockets = new ArrayList<>();
    for (DirectReader reader : readers) {
      slowSockets.add(startPull(reader, PageEncoding.BINARY).socket());
      slowSockets.getLast().setSpeed(new SimulatedSocket.Speed(1, 500));
    }
    scenario.scheduler.runFor(500);
    scenario.awaitResult(
        scenario.administrator.importPatient("large", List.of("north"), createRecords(1)));
    scenario.scheduler.runFor(500);
    assertThat(followingSocket.getDeliveredBytes()).isLessThan(NOTE_BYTES / 2);
    assertThat(scenario.leader.getPageMemoryBytes()).isPositive();

    followingSocket.resetConnection();
    scenario.scheduler.runFor(2_500);
    slowSockets.forEach(SimulatedSocket::resetConnection);
    scenario.scheduler.runFor(30_000);

    assertThat(scenario.leader.getPageMemoryBytes()).isZero();
  }

  @Test
  void repeatedPushesDoNotWakeAWaitingPull() {
    scenario.importPatient("p1", "north");
    new DirectReader(scenario.cluster, Scenario.NURSE, "north")
        .startPull(scenario.leader, NOTE_BYTES, PageEncoding.BINARY, true);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));
    // The socket fails the scenario after 200 attempts at one page.
    for (int index = 0; index < 250; index++) {
      assertThat(
              scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit")).duplicate())
          .isTrue();
      scenario.scheduler.runFor(25);
    }
  }

  @Test
  void largePatientIsPulledAfterItsMirrorHasBecomeItsHome() {
    Scenario unlimited = new Scenario(8);
    unlimited.awaitResult(
        unlimited.administrator.importPatient("p1", List.of("north"), createRecords(20)));
    unlimited.awaitResult(
        unlimited.administrator.setMembership("south", Scenario.NURSE.user(), true));
    // The rows for a mirror are folded into pages only if the patient has had a write.
    unlimited.awaitResult(unlimited.pushRecord(unlimited.leader, "p1", "visit"));
    forceCheckpoint(unlimited, "purged0");
    for (List<String> teams : List.of(List.of("north", "south"), List.of("south"))) {
      unlimited.awaitResult(unlimited.administrator.assignPatient("p1", teams));
      forceCheckpoint(unlimited, "purged" + teams.size());
      DirectReader reader = new DirectReader(unlimited.cluster, Scenario.NURSE, "south");
      unlimited.awaitResult(
          reader.startPull(unlimited.leader, NOTE_BYTES, PageEncoding.BINARY, false).end());
      assertThat(hasReceivedState(reader)).isTrue();
    }
  }

  /** A sweep checkpoints every partition, and clears the caches only of those with purged data. */
  private static void forceCheckpoint(Scenario target, String patient) {
    target.importPatient(patient, "north");
    String purge = target.awaitResult(target.administrator.purgePatient(patient, List.of()));
    target.awaitResult(
        target.cluster.callNode(
            target.leader,
            process -> process.getAdminService().startErasureSweep(AdminCall.of("admin"))));
    target.scheduler.runFor(60_000);
    assertThat(
            target
                .awaitResult(
                    target.cluster.callNode(
                        target.leader, process -> process.getAdminService().getPurge(purge)))
                .purge()
                .stage())
        .isEqualTo(Purge.Stage.ERASED);
  }

  private List<DirectReader> createTeams() {
    List<DirectReader> readers = new ArrayList<>();
    for (int index = 0; index < TEAM_COUNT; index++) {
      String team = "team" + index;
      scenario.awaitResult(scenario.administrator.createTeam(team));
      scenario.awaitResult(scenario.administrator.setMembership(team, Scenario.NURSE.user(), true));
      scenario.awaitResult(
          scenario.administrator.importPatient("p" + index, List.of(team), createRecords(1)));
      readers.add(new DirectReader(scenario.cluster, Scenario.NURSE, team));
    }
    return readers;
  }

  private Operations createRecords(int recordCount) {
    return Operations.encode(
        IntStream.range(0, recordCount)
            .mapToObj(
                index -> Operation.create("r" + index, Edit.createTextField("note", createNote())))
            .toList());
  }

  private String createNote() {
    byte[] bytes = new byte[NOTE_BYTES / 2];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private DirectReader.Pull startPull(DirectReader reader, PageEncoding encoding) {
    return reader.startPull(scenario.leader, Limits.DEFAULT_PAGE_BYTES, encoding, false);
  }

  private static boolean hasReceivedState(DirectReader reader) {
    return reader.takeEvents().stream()
        .anyMatch(event -> event instanceof Event.State state && state.last());
  }
}
