package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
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
  /** Covers the time in which a follower applies its postponed entries and the readers arrive. */
  private static final long MAX_FOLLOWER_DRAIN_MILLIS = 4_000;

  /** Bounds the accepted work that has not arrived, so a node with slow handshakes gets little. */
  private static final long MAX_ARRIVING_MILLIS = 750;

  private static final long TIMEOUT_MILLIS = 5_000;
  private static final RecordCodec<Offer> OFFER_CODEC = RecordCodec.of(Offer.class);
  private static final RecordCodec<Grant> GRANT_CODEC = RecordCodec.of(Grant.class);

  private final PeerRpc rpc;
  private final PartitionTable<PartitionReplica> replicas;
  private final ReaderBacklog changeBacklog;
  private final ReaderBacklog resyncBacklog;

  /** {@code drainMillis} and {@code eventsPerSecond} describe the offering node. */
  record Offer(
      int partition,
      boolean isOfResyncs,
      long eventCount,
      long drainMillis,
      long eventsPerSecond) {}

  private record Grant(long eventCount) {}

  ReaderOffers(
      PeerRpc rpc,
      PartitionTable<PartitionReplica> replicas,
      ReaderBacklog changeBacklog,
      ReaderBacklog resyncBacklog) {
    this.rpc = rpc;
    this.replicas = replicas;
    this.changeBacklog = changeBacklog;
    this.resyncBacklog = resyncBacklog;
    rpc.registerHandler(
        RpcTypes.OFFER_READERS,
        (_, bytes) -> decideOffer(OFFER_CODEC.decode(bytes)).thenApply(GRANT_CODEC::encode));
  }

  /** Returns the number of events that {@code follower} accepts, once it has a lease. */
  CompletableFuture<Long> sendOffer(int follower, Offer offer) {
    return rpc.call(
            follower,
            offer.partition,
            RpcTypes.OFFER_READERS,
            OFFER_CODEC.encode(offer),
            TIMEOUT_MILLIS)
        .thenApply(bytes -> GRANT_CODEC.decode(bytes).eventCount);
  }

  private CompletableFuture<Grant> decideOffer(Offer offer) {
    ReaderBacklog backlog = offer.isOfResyncs ? resyncBacklog : changeBacklog;
    // The rate of a node without contention is only a lower bound of its capacity.
    long eventsPerSecond =
        Math.max(
            backlog.estimateEventsPerSecond(), backlog.isContended() ? 1 : offer.eventsPerSecond);
    long arrivingEventCount = backlog.sumArrivingEvents();
    long spareMillis =
        Math.min(MAX_FOLLOWER_DRAIN_MILLIS, offer.drainMillis / 2)
            - backlog.estimateDrainMillis(arrivingEventCount, eventsPerSecond);
    long eventCount =
        Math.min(
            Math.min(offer.eventCount, spareMillis * eventsPerSecond / 1_000),
            Math.ceilDiv(MAX_ARRIVING_MILLIS * eventsPerSecond, 1_000) - arrivingEventCount);
    PartitionReplica replica = replicas.get(offer.partition);
    if (eventCount <= 0 || replica == null || !replica.isServing()) {
      return completedFuture(new Grant(0));
    }
    backlog.expectArrival(offer.partition, eventCount);
    return replica.leases.acquire().thenApply(_ -> new Grant(eventCount));
  }
}
