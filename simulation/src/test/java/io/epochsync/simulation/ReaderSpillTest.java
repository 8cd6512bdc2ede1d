package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.DirectReader;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReaderSpillTest {
  private static final int STALLED_READER_COUNT = 150;
  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void stallReadersOfNorth() {
    scenario.awaitResult(
        scenario.administrator.setMembership("south", Scenario.NURSE.user(), true));
    byte[] note = new byte[4_000];
    new Random(1).nextBytes(note);
    scenario.awaitResult(
        scenario.administrator.importPatient(
            "p1",
            List.of("north", "south"),
            Operations.of(
                Operation.create(
                    "chart", Edit.createTextField("note", HexFormat.of().formatHex(note))))));
    for (int count = 0; count < STALLED_READER_COUNT; count++) {
      scenario
          .startPull(createReader("north"), scenario.leader)
          .socket()
          .setSpeed(SimulatedSocket.Speed.STALLED);
      scenario.scheduler.runFor(10);
    }
  }

  @Test
  void readerOfAHotTeamIsRedirectedToAFollowerThatServesIt() {
    DirectReader reader = createReader("north");

    assertThat(scenario.pullEvents(reader, scenario.leader)).isEmpty();
    assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.WRONG_NODE);
    assertThat(scenario.pullEvents(reader, scenario.otherNode)).isNotEmpty();
  }

  @Test
  void readerOfAnotherTeamStaysOnTheLeader() {
    assertThat(scenario.pullEvents(createReader("south"), scenario.leader)).isNotEmpty();
  }

  @Test
  void readerStaysOnTheLeaderIfTheFollowersAreAsBusy() {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      for (int count = 0; !node.isLeader() && count < STALLED_READER_COUNT; count++) {
        scenario
            .startPull(createReader("north"), node)
            .socket()
            .setSpeed(SimulatedSocket.Speed.STALLED);
      }
    }
    scenario.scheduler.runFor(500);

    assertThat(scenario.pullEvents(createReader("north"), scenario.leader)).isNotEmpty();
  }

  private DirectReader createReader(String team) {
    return new DirectReader(scenario.cluster, Scenario.NURSE, team);
  }
}
