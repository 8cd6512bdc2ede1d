package io.epochsync.consensus.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.log.SyncCycle;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MessengerTest {
  private static final int REQUEST_TYPE = 1;
  private static final int REQUEST_COUNT = 20;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);

  @ParameterizedTest
  @CsvSource({"0, 20, 20", "10, 4, 6"})
  void batchingSendsAllMessagesInOrderInFewerFrames(
      long batchingMillis, int minFrameCount, int maxFrameCount) {
    SimulatedMachine source = network.addMachine("node-0");
    Messenger sender = startMessenger(source, 0);
    List<Integer> received = new ArrayList<>();
    startMessenger(network.addMachine("node-1"), 1)
        .registerHandler(
            REQUEST_TYPE,
            (_, request) -> {
              received.add((int) request[0]);
              return completedFuture(request);
            });
    List<Integer> frameSources = new ArrayList<>();
    network.setFrameFilter((sourceNode, _, _) -> !frameSources.add(sourceNode));
    source.getLoop().setBatchingMillis(batchingMillis);

    for (int index = 0; index < REQUEST_COUNT; index++) {
      var request = new PeerMessage.RpcRequest(index, 0, REQUEST_TYPE, new byte[] {(byte) index});
      source.getLoop().schedule(2L * index, () -> sender.send(1, request));
    }
    scheduler.runFor(1_000);

    assertThat(received).isEqualTo(IntStream.range(0, REQUEST_COUNT).boxed().toList());
    assertThat(frameSources.stream().filter(node -> node == 0))
        .hasSizeBetween(minFrameCount, maxFrameCount);
  }

  private static Messenger startMessenger(SimulatedMachine machine, int node) {
    machine.startProcess();
    Shard main = Shard.createMain(machine.getLoop().getShardLoops(), List.of());
    PeerTransport transport = new PeerTransport(main, machine.getNetwork(), new SyncCycle());
    Messenger messenger = new Messenger(main, transport, node, new IgnoringListener());
    machine.getNetwork().start(1, node, transport);
    machine.getNetwork().setAddress(1 - node, "node-" + (1 - node));
    return messenger;
  }

  private static final class IgnoringListener implements Messenger.Listener {
    @Override
    public void onMessage(int sourceNode, PeerMessage.GroupMessage message) {}

    @Override
    public void onKeepalive(int sourceNode, PeerMessage.QuiescentGroup group) {}

    @Override
    public void onNodeDown(int node) {}

    @Override
    public void onBlockedFrame(int node) {}

    @Override
    public void beforeFlush() {}
  }
}
