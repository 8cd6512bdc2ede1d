package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import java.util.concurrent.CompletableFuture;

/**
 * The call with which a node offers a partition's readers to another replica, here called the
 * follower, and the follower's decision. A follower accepts only when its own backlog is about to
 * end, so a wrong estimate misplaces at most a few seconds of work. Owned by the event loop.
 */
final class ReaderOffers {
  /** Keeps a follower busy while it applies its postponed entries and more readers arrive. */
  private static final long MAX_FOLLOWER_DRAIN_MICROS = 750_000;

  /** A moved reader repeats its handshake and request, and so starts about this much later. */
  private static final long MOVE_MICROS = 300_000;

  /** Nodes whose backlogs differ by less would only pass readers back and forth. */
  private static final int MIN_DRAIN_RATIO = 2;

  /** A follower must build a team's blocks, which takes almost as long as sending them. */
  private static final double FOLLOWER_COST_RATIO = 1.8;

  /** A slow node has the speed 0, and still does some work. */
  private static final double MIN_SPEED = 0.2;

  private static final long TIMEOUT_MILLIS = 5_000;
  private static final RecordCodec<Offer> OFFER_CODEC = RecordCodec.of(Offer.class);
  private static final RecordCodec<Grant> GRANT_CODEC = RecordCodec.of(Grant.class);

  private final PeerRpc rpc;
  private final ClusterView view;
  private final int shardCount;
  private final PartitionTable<PartitionReplica> replicas;
  private final ReaderBacklog changeBacklog;
  private final ReaderBacklog resyncBacklog;

  /**
   * {@code workMicros} can move. The offering node has the backlog {@code nodeMicros}, and does
   * {@code capacityPercent} of the work of a typical shard.
   */
  private record Offer(
      int partition, boolean isOfResyncs, long workMicros, long nodeMicros, int capacityPercent) {}

  private record Grant(long workMicros) {}

  ReaderOffers(
      PeerRpc rpc,
      ClusterView view,
      int shardCount,
      PartitionTable<PartitionReplica> replicas,
      ReaderBacklog changeBacklog,
      ReaderBacklog resyncBacklog) {
    this.view = view;
    this.shardCount = shardCount;
    this.rpc = rpc;
    this.replicas = replicas;
    this.changeBacklog = changeBacklog;
    this.resyncBacklog = resyncBacklog;
    rpc.registerHandler(
        RpcTypes.OFFER_READERS,
        (_, bytes) -> decideOffer(OFFER_CODEC.decode(bytes)).thenApply(GRANT_CODEC::encode));
  }

  /**
   * Returns whether this node has so much of {@code backlog} that an idle follower would take some.
   */
  boolean hasExcess(ReaderBacklog backlog) {
    return backlog.measureNodeMicros() > MIN_DRAIN_RATIO * MOVE_MICROS * getCapacity()
        && (backlog.isContended() || view.isCpuSaturated());
  }

  /** Returns the part of {@code workMicros} that {@code follower} accepts, once it has a lease. */
  CompletableFuture<Long> sendOffer(
      ReaderBacklog backlog, int follower, int partition, long workMicros) {
    Offer offer =
        new Offer(
            partition,
            backlog.isOfResyncs(),
            workMicros,
            backlog.measureNodeMicros(),
            (int) (100 * getCapacity()));
    return rpc.call(
            follower, partition, RpcTypes.OFFER_READERS, OFFER_CODEC.encode(offer), TIMEOUT_MILLIS)
        .thenApply(bytes -> GRANT_CODEC.decode(bytes).workMicros);
  }

  private CompletableFuture<Grant> decideOffer(Offer offer) {
    ReaderBacklog backlog = offer.isOfResyncs ? resyncBacklog : changeBacklog;
    double drainMicros = backlog.measureNodeMicros() / getCapacity();
    double offeringCapacity = offer.capacityPercent / 100.0;
    // The rest of the difference is divided, so that both nodes would finish it together.
    double equalizingMicros =
        (offer.nodeMicros / offeringCapacity - MIN_DRAIN_RATIO * Math.max(drainMicros, MOVE_MICROS))
            / (1 / offeringCapacity + FOLLOWER_COST_RATIO / getCapacity());
    double spareMicros = (MAX_FOLLOWER_DRAIN_MICROS - drainMicros) * getCapacity();
    long workMicros = Math.min(offer.workMicros, (long) Math.min(equalizingMicros, spareMicros));
    PartitionReplica replica = replicas.get(offer.partition);
    if (workMicros <= 0 || replica == null || !replica.isServing()) {
      return completedFuture(new Grant(0));
    }
    backlog.expectArrival(offer.partition, workMicros);
    return replica.leases.acquire().thenApply(_ -> new Grant(workMicros));
  }

  private double getCapacity() {
    return shardCount * Math.max(MIN_SPEED, view.getLocalSpeed());
  }
}
