package io.epochsync.cluster.data.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.TestLoops;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.model.PartitionTable;
import java.lang.reflect.Proxy;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionRouterTest {
  private static final PartitionCall<PartitionCall.Empty, CommandResult> CALL =
      PartitionCall.create(
          99,
          PartitionCall.Empty.class,
          CommandResult.class,
          (_, _) -> {
            throw new AssertionError("the local node has no replica");
          });

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = TestLoops.startLoop(scheduler);
  private int unknownOutcomeCount;

  /**
   * No byte, an unknown status, an unknown variant, a truncated variant and a truncated refusal.
   */
  @ParameterizedTest
  @ValueSource(strings = {"", "7f", "00ffff", "00ff", "0205"})
  void undecodableResponseFailsOnlyItsCall(String responseHex) {
    PartitionRouter router = createRouter(HexFormat.of().parseHex(responseHex));
    CompletableFuture<CommandResult> result = new CompletableFuture<>();

    loop.execute(
        () ->
            Futures.forwardResult(
                loop,
                router.callLeader(0, CALL, PartitionCall.EMPTY, () -> unknownOutcomeCount++),
                result));
    scheduler.runUntil("the call has ended", 1_000, result::isDone);

    assertThat(result.exceptionNow())
        .isInstanceOf(UnavailableException.class)
        .hasMessageStartingWith("cannot decode the response of node 1 to request type 99");
    assertThat(unknownOutcomeCount).isOne();
  }

  private PartitionRouter createRouter(byte[] response) {
    return new PartitionRouter(
        Shard.createMain(List.of(loop), List.of(0)),
        createStub(PeerRpc.class, Map.of("call", completedFuture(response))),
        createStub(
            ClusterView.class,
            Map.of(
                "getPartitionCount",
                1,
                "getHeartbeatMillis",
                500L,
                "getLocalNode",
                0,
                "getDegradedPeers",
                List.of(),
                "isIsolated",
                false,
                "getReplicaNodes",
                List.of(1))),
        DataPlaneConfig.createDefault(new MemoryPool(1L << 30, Map.of())),
        new PartitionTable<>());
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultsByMethod.get(method.getName())));
  }
}
