package io.epochsync.cluster.data.replica;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** The nodes that may hold a serving lease, as one leader knows them. Owned by the event loop. */
final class LeaseTable {
  /** The grant number of the leases that a leader assumes at the start of its term. */
  static final long ASSUMED_GRANT = 0;

  private final EventLoop loop;
  private final long holdMillis;
  private final Map<Integer, Holder> holders = new TreeMap<>();
  private long lastGrant = ASSUMED_GRANT;

  private static final class Holder {
    final List<CompletableFuture<PartitionCall.Empty>> waiters = new ArrayList<>();
    long expiryMillis;
    long lastGrant = ASSUMED_GRANT;
  }

  /** Each of {@code members} is assumed to have just got a lease from an earlier leader. */
  LeaseTable(EventLoop loop, long holdMillis, List<Integer> members) {
    this.loop = loop;
    this.holdMillis = holdMillis;
    members.forEach(this::extendLease);
  }

  /** Returns the number of the latest grant to any node. */
  long getLastGrant() {
    return lastGrant;
  }

  void recordGrant(int node) {
    extendLease(node).lastGrant = ++lastGrant;
  }

  List<Integer> listHolders() {
    holders.values().removeIf(holder -> holder.expiryMillis <= loop.getMonotonicMillis());
    return List.copyOf(holders.keySet());
  }

  /** Completes when the present lease of {@code node} has ended. The caller may complete it too. */
  CompletableFuture<PartitionCall.Empty> awaitEnd(int node) {
    Holder holder = holders.get(node);
    if (holder == null) {
      return CompletableFuture.completedFuture(PartitionCall.EMPTY);
    }
    CompletableFuture<PartitionCall.Empty> end =
        Futures.completeAfter(
            loop,
            Math.max(0, holder.expiryMillis - loop.getMonotonicMillis()),
            PartitionCall.EMPTY);
    holder.waiters.removeIf(CompletableFuture::isDone);
    holder.waiters.add(end);
    return end;
  }

  /**
   * Ends the leases of the nodes that {@code isReleased} accepts, unless they got one after {@code
   * grant}.
   */
  void releaseLeases(IntPredicate isReleased, long grant) {
    for (int node : listHolders()) {
      Holder holder = holders.get(node);
      if (holder != null && isReleased.test(node) && holder.lastGrant <= grant) {
        holders.remove(node);
        holder.waiters.forEach(waiter -> waiter.complete(PartitionCall.EMPTY));
      }
    }
  }

  private Holder extendLease(int node) {
    Holder holder = holders.computeIfAbsent(node, _ -> new Holder());
    holder.expiryMillis = loop.getMonotonicMillis() + holdMillis;
    return holder;
  }
}
