package io.epochsync.consensus.raft;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.log.SyncCycle;
import io.epochsync.consensus.log.WriteAheadLog;
import io.epochsync.consensus.mitigation.CommitQuorumPatch;
import io.epochsync.consensus.peer.PeerTransport;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.Network;
import io.epochsync.consensus.runtime.Shard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The Raft hosts of one node, one for each shard, and what connects them. Its methods take the
 * calling shard, and run on that shard's loop.
 */
public final class RaftHosts {
  private final Shard main;
  private final List<MicroRaftHost> hosts;
  private final LostNodeRegistry lostNodes;
  private final long startMillis;

  private RaftHosts(Shard main, Disk disk, int localNode, List<MicroRaftHost> hosts) {
    this.main = main;
    this.hosts = hosts;
    startMillis = main.getLoop().getMonotonicMillis();
    lostNodes =
        new LostNodeRegistry(
            main.getLoop(),
            disk,
            hosts.getFirst().getContext().messenger(),
            localNode,
            declarations ->
                main.callAllShards(
                    index ->
                        hosts.get(index).getContext().lostNodes().applyDeclarations(declarations)));
  }

  /**
   * Recovers the write-ahead log in {@code disk}, starts {@code network}, and returns the hosts by
   * shard index. Call it on the loop of {@code main}. The future fails if the log cannot be used.
   *
   * @param hasCopiedFiles whether {@code disk} is a copy; see {@link RaftGroup#hasLostMajority}
   */
  public static CompletableFuture<List<RaftHost>> open(
      Shard main,
      Disk disk,
      Network network,
      ConsensusConfig config,
      long clusterId,
      int localNode,
      boolean hasCopiedFiles) {
    CommitQuorumPatch.install();
    SyncCycle syncCycle = new SyncCycle();
    PeerTransport transport = new PeerTransport(main, network, syncCycle);
    SnapshotThrottle throttle = new SnapshotThrottle(config.snapshotBytesPerSecond());
    ConsensusConfig shardConfig = config.divideAmongShards(main.getCount());
    return WriteAheadLog.open(main, disk, config, syncCycle)
        .thenCompose(
            logs ->
                main.queryAllShards(
                    index ->
                        new MicroRaftHost(
                            main.listAll().get(index),
                            logs.get(index),
                            transport,
                            throttle,
                            shardConfig,
                            localNode,
                            hasCopiedFiles)))
        .thenCompose(
            hosts ->
                new RaftHosts(main, disk, localNode, hosts)
                    .startHosts()
                    .thenApply(
                        _ -> {
                          network.start(clusterId, localNode, transport);
                          return List.copyOf(hosts);
                        }));
  }

  long getStartMillis() {
    return startMillis;
  }

  MicroRaftHost getMainHost() {
    return hosts.get(Shard.MAIN_INDEX);
  }

  /** Runs {@code request} on the main shard. */
  CompletableFuture<Void> callLostNodes(
      Shard caller, Function<LostNodeRegistry, CompletableFuture<Void>> request) {
    return caller.callShard(Shard.MAIN_INDEX, () -> request.apply(lostNodes));
  }

  /** Runs {@code task} on the main shard. */
  void sendToLostNodes(Shard caller, Consumer<LostNodeRegistry> task) {
    caller.sendTask(Shard.MAIN_INDEX, () -> task.accept(lostNodes));
  }

  /** Completes when {@code lastSegment} and all before it are deleted, which needs every shard. */
  CompletableFuture<Void> eraseLogThrough(Shard caller, int lastSegment) {
    return caller
        .callAllShards(index -> hosts.get(index).getCompactor().eraseThrough(lastSegment))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<?> startHosts() {
    return lostNodes
        .loadFile()
        .thenCompose(_ -> main.queryAllShards(index -> hosts.get(index).start(this)));
  }
}
