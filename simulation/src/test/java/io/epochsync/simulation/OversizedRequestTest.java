package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that no log entry or RPC can carry. A backup report has no size limit below HTTP. */
final class OversizedRequestTest {
  private final Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commandAboveALogEntryIsTooLarge(boolean isSentToLeader) {
    assertTooLarge(
        isSentToLeader ? scenario.leader : scenario.otherNode,
        RaftGroup.MAX_PAYLOAD_BYTES,
        "needs a log entry of");
  }

  @Test
  void requestAboveAnRpcIsTooLarge() {
    assertTooLarge(scenario.otherNode, PeerRpc.MAX_RPC_BYTES, "needs a message of");
  }

  private void assertTooLarge(SimulatedNode node, int byteCount, String expectedDetail) {
    scenario.importPatient("p1", "north");
    CompletableFuture<Throwable> failure =
        node.getProcess()
            .getExportService()
            .reportBackups(
                AdminCall.of("operator"),
                new BackupCatalog.Report("t".repeat(byteCount), 1, List.of()))
            .handle((_, error) -> error);
    CompletableFuture<MutationResult> concurrentWrite = scenario.pushRecord(node, "p1", "visit");

    assertThat(Failures.unwrap(scenario.awaitResult(failure)))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.TOO_LARGE))
        .hasMessageContaining(expectedDetail);
    assertThat(scenario.awaitResult(concurrentWrite).status())
        .isEqualTo(MutationResult.Status.APPLIED);
  }
}
