package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.partition.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Overlaps the fence of a removal with the commit of its report. A team's leader starts the fence
 * when it applies the removal, and sends a {@link Notice} to the directory's leader. A notice can
 * be lost with either leader, so the directory also requests the fence, and takes the first
 * response. Owned by the event loop, for one term.
 */
public final class FenceTracker {
  public static final PartitionCall<Notice, PartitionCall.Empty> NOTIFY =
      PartitionCall.create(
              RpcTypes.NOTIFY_FENCE,
              Notice.class,
              PartitionCall.Empty.class,
              (replica, notice) -> replica.getLeadership().fences.receiveNotice(notice))
          .expedite();

  private final EventLoop loop;
  private final LeaderCaller router;
  private final int partition;
  private final Partition state;
  private final LeaseGrantor leases;

  /** By directory partition, the outbox sequence of the last report that has no fence yet. */
  private final Map<Integer, Long> unfencedSequences = new TreeMap<>();

  /** By source partition, the highest sequence of its notices. */
  private final Map<Integer, Long> fencedSequences = new HashMap<>();

  private final Map<Integer, List<Waiter>> waitersBySource = new HashMap<>();

  /**
   * No replica of {@code source} can send what it removed before it appended message {@code
   * sequence} to its outbox for the receiver.
   */
  record Notice(int source, long sequence) {}

  private record Waiter(long sequence, CompletableFuture<PartitionCall.Empty> fence) {}

  public FenceTracker(
      EventLoop loop, LeaderCaller router, int partition, Partition state, LeaseGrantor leases) {
    this.loop = loop;
    this.router = router;
    this.partition = partition;
    this.state = state;
    this.leases = leases;
  }

  /** Fences the removal that the last message of {@code outbox} reports. */
  public void scheduleFence(Outbox outbox) {
    if (unfencedSequences.isEmpty()) {
      loop.executeAfterBatch(this::startFence);
    }
    unfencedSequences.put(outbox.getDestination(), outbox.getLastSequence());
  }

  /** Completes when {@code source} has fenced every removal that it has reported to this state. */
  public CompletableFuture<PartitionCall.Empty> awaitFence(int source) {
    long sequence = state.getReportSequence(source);
    if (sequence <= fencedSequences.getOrDefault(source, -1L)) {
      return completedFuture(PartitionCall.EMPTY);
    }
    Waiter waiter = new Waiter(sequence, new CompletableFuture<>());
    List<Waiter> waiters = waitersBySource.computeIfAbsent(source, _ -> new ArrayList<>());
    waiters.add(waiter);
    Futures.forwardResult(
        loop,
        router.callLeader(source, LeaseGrantor.AWAIT_FENCE, PartitionCall.EMPTY),
        waiter.fence);
    return waiter.fence.whenComplete((_, _) -> waiters.remove(waiter));
  }

  private void startFence() {
    Map<Integer, Long> sequences = new TreeMap<>(unfencedSequences);
    unfencedSequences.clear();
    Futures.onComplete(
        loop,
        leases
            .awaitFence()
            .thenCompose(
                _ ->
                    Futures.callAll(
                        sequences.entrySet(),
                        report ->
                            router.callLeader(
                                report.getKey(),
                                NOTIFY,
                                new Notice(partition, report.getValue())))),
        _ -> {},
        _ -> {});
  }

  private CompletableFuture<PartitionCall.Empty> receiveNotice(Notice notice) {
    fencedSequences.merge(notice.source, notice.sequence, Math::max);
    for (Waiter waiter : List.copyOf(waitersBySource.getOrDefault(notice.source, List.of()))) {
      if (waiter.sequence <= notice.sequence) {
        waiter.fence.complete(PartitionCall.EMPTY);
      }
    }
    return completedFuture(PartitionCall.EMPTY);
  }
}
