package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxBudget;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.PartitionTable;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a leader's outboxes, and trims them in bulk. Each batch starts at the first message that
 * is not known to be delivered, so batches can arrive in any order. Owned by the event loop.
 */
public final class OutboxShipper {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A larger batch waits for the shard's memory for batches. */
  private static final int MAX_UNQUEUED_BYTES = 16 << 10;

  /**
   * A live write or an access change would otherwise wait for the round trip and the commit of an
   * earlier batch. Other messages do, and so share the next one.
   */
  private static final int MAX_BATCHES_IN_FLIGHT = 5;

  /** A further batch repeats the messages of the others, so it is sent only if it is this small. */
  private static final int MAX_OVERLAPPING_BYTES = MAX_UNQUEUED_BYTES;

  /** The time for which a large batch to a stalled destination can delay one to another. */
  private static final long MAX_HOLD_MILLIS = 200;

  private static final long TRIM_DELAY_MILLIS = 1_000;

  private final EventLoop loop;
  private final LeaderCaller router;
  private final AdmissionQueue largeBatches;
  private final StoreJobs store;
  private final PartitionStateMachine stateMachine;
  private final CommandQueue commands;
  private final PartitionTable<Link> links = new PartitionTable<>();
  private final long maxUntrimmedBytes;

  /** The destinations that have passed the {@link SequenceCheck} of this term. */
  private final BitSet permittedDestinations = new BitSet();

  private final Retrier retrier;

  /**
   * Sends full batches in turn, so that a large write to many teams does not saturate every node.
   */
  private final AdmissionQueue fullBatches;

  /** The bytes that were delivered since the last trim, which still count toward the budget. */
  private long untrimmedBytes;

  private boolean isTrimScheduled;
  private @Nullable UnavailableException closure;

  private record Waiter(long sequence, CompletableFuture<Long> future) {}

  /** The progress toward one destination. */
  private static final class Link {
    final Outbox outbox;
    final Queue<Waiter> waiters =
        new PriorityQueue<>(2, Comparator.comparingLong(Waiter::sequence));
    long deliveredSequence;

    /** The end of the batches in flight. */
    long sentSequence;

    /** The last message that a live write or an access change waits for. */
    long urgentSequence;

    int batchCount;
    int failureCount;
    boolean isScheduled;

    Link(Outbox outbox) {
      this.outbox = outbox;
      deliveredSequence = outbox.getTrimmedSequence();
    }

    boolean maySend() {
      return batchCount == 0
          ? deliveredSequence < outbox.getLastSequence()
          : batchCount < MAX_BATCHES_IN_FLIGHT
              && Math.max(sentSequence, deliveredSequence) < urgentSequence
              && outbox.fitsAfter(deliveredSequence, MAX_OVERLAPPING_BYTES);
    }
  }

  OutboxShipper(
      EventLoop loop,
      ClusterView view,
      LeaderCaller router,
      AdmissionQueue largeBatches,
      PartitionReplica replica,
      CommandQueue commands) {
    this.loop = loop;
    this.router = router;
    this.largeBatches = largeBatches;
    store = replica.store;
    stateMachine = replica.getStateMachine();
    this.commands = commands;
    retrier =
        new Retrier(
            loop, Backoff.DELIVERY, "The delivery of messages from partition " + store.partition);
    fullBatches =
        new AdmissionQueue(loop, "full outbox batches", () -> 1, Long.MAX_VALUE, MAX_HOLD_MILLIS);
    maxUntrimmedBytes = new OutboxBudget(view.getPartitionCount()).getPartitionBytes() / 8;
  }

  void scheduleDelivery(Outbox outbox) {
    Link link = links.computeIfAbsent(outbox.getDestination(), _ -> new Link(outbox));
    // After this term, another leader can have trimmed the outbox beyond deliveredSequence.
    if (closure == null
        && permittedDestinations.get(outbox.getDestination())
        && !link.isScheduled
        && link.maySend()) {
      link.isScheduled = true;
      loop.executeAfterBatch(() -> deliverBatch(link));
    }
  }

  /** Sends the messages up to {@code position} without waiting for earlier batches. */
  void expediteDelivery(OutboxPosition position) {
    Link link = links.get(position.destination());
    if (link != null) {
      link.urgentSequence = Math.max(link.urgentSequence, position.sequence());
      scheduleDelivery(link.outbox);
    }
  }

  void permitDestination(int destination) {
    permittedDestinations.set(destination);
    Link link = links.get(destination);
    if (link != null) {
      scheduleDelivery(link.outbox);
    }
  }

  /** Fails what waits for {@code destination}, unless that is permitted. */
  void failIfNotPermitted(int destination, Throwable failure) {
    Link link = links.get(destination);
    if (link != null && !permittedDestinations.get(destination)) {
      failWaiters(link, failure);
    }
  }

  /** Returns the last sequence that {@code destination} is known to have committed. */
  public long getDeliveredSequence(int destination) {
    Link link = links.get(destination);
    return link == null ? 0 : link.deliveredSequence;
  }

  /** Returns the end of each outbox that has undelivered messages. */
  List<OutboxPosition> listUndeliveredEnds() {
    return links.values().stream()
        .filter(link -> link.deliveredSequence < link.outbox.getLastSequence())
        .map(
            link -> new OutboxPosition(link.outbox.getDestination(), link.outbox.getLastSequence()))
        .toList();
  }

  /** Completes when the destination has committed everything up to {@code position}. */
  public CompletableFuture<Long> awaitDelivery(OutboxPosition position) {
    if (closure != null) {
      return failedFuture(closure);
    }
    // An outbox without a link has never held a message.
    Link link = links.get(position.destination());
    if (link == null || link.deliveredSequence >= position.sequence()) {
      return completedFuture(position.sequence());
    }
    Waiter waiter = new Waiter(position.sequence(), new CompletableFuture<>());
    link.waiters.add(waiter);
    return waiter.future;
  }

  void close(UnavailableException failure) {
    closure = failure;
    links.values().forEach(link -> failWaiters(link, failure));
  }

  private void deliverBatch(Link link) {
    // The readers of a mirror must not get the first parts of a release before those of its home.
    if (stateMachine.getState().store.isIncomplete()) {
      Futures.onComplete(loop, stateMachine.awaitWholeEntry(), _ -> deliverBatch(link), _ -> {});
      return;
    }
    link.isScheduled = false;
    if (closure != null || !link.maySend()) {
      return;
    }
    long sequence = link.deliveredSequence;
    long endSequence = link.outbox.findBatchEnd(sequence, MAX_BATCH_BYTES);
    long byteCount = link.outbox.countBytes(sequence, endSequence);
    link.batchCount++;
    link.sentSequence = endSequence;
    Supplier<CompletableFuture<CommandResult>> send = () -> sendBatch(link, endSequence);
    Supplier<CompletableFuture<CommandResult>> call =
        byteCount > MAX_UNQUEUED_BYTES ? () -> largeBatches.submit(byteCount, send) : send;
    Futures.onComplete(
        loop,
        byteCount >= MAX_BATCH_BYTES ? fullBatches.submit(1, call) : call.get(),
        result -> {
          long appliedSequence = ((CommandResult.Delivered) result).sequence();
          if (appliedSequence > sequence) {
            finishBatch(link, byteCount, appliedSequence);
          } else {
            retryUnappliedBatch(link, sequence + 1);
          }
        },
        failure -> {
          failWaiters(link, failure);
          retrier.scheduleRetry(failure, ++link.failureCount, () -> releaseBatch(link));
        });
  }

  /** Reads the batch only now, so that it needs no memory while it waits for admission. */
  private CompletableFuture<CommandResult> sendBatch(Link link, long endSequence) {
    if (closure != null) {
      return failedFuture(closure);
    }
    long sequence = link.deliveredSequence;
    Supplier<List<byte[]>> reader =
        link.outbox.createReader(sequence, Math.max(sequence, endSequence));
    CompletableFuture<List<byte[]>> read =
        link.outbox.isBufferedAfter(sequence)
            ? completedFuture(reader.get())
            : store.runJob(EventLoop.Priority.URGENT, _ -> reader.get());
    return read.thenCompose(
        fragments ->
            router.callLeader(
                link.outbox.getDestination(),
                PartitionLeader.EXECUTE,
                new Command.Deliver(store.partition, sequence + 1, fragments)));
  }

  /** The first retry has no delay, because a purge may only need a new decision. */
  private void retryUnappliedBatch(Link link, long firstSequence) {
    retrier.scheduleRetry(
        new UnavailableException(
            "partition " + link.outbox.getDestination() + " cannot apply message " + firstSequence),
        link.failureCount++,
        () -> releaseBatch(link));
  }

  private void releaseBatch(Link link) {
    link.batchCount--;
    scheduleDelivery(link.outbox);
  }

  private void finishBatch(Link link, long byteCount, long sequence) {
    // A newer leader may have delivered messages that this replica has not applied.
    link.deliveredSequence =
        Math.clamp(sequence, link.deliveredSequence, link.outbox.getLastSequence());
    link.failureCount = 0;
    releaseBatch(link);
    while (!link.waiters.isEmpty() && link.waiters.element().sequence <= sequence) {
      link.waiters.remove().future.complete(sequence);
    }
    untrimmedBytes += byteCount;
    if (untrimmedBytes > maxUntrimmedBytes) {
      trimOutboxes();
    } else {
      scheduleTrim();
    }
  }

  private void scheduleTrim() {
    if (!isTrimScheduled && closure == null) {
      isTrimScheduled = true;
      loop.schedule(
          TRIM_DELAY_MILLIS,
          () -> {
            isTrimScheduled = false;
            trimOutboxes();
          });
    }
  }

  private void trimOutboxes() {
    untrimmedBytes = 0;
    List<OutboxPosition> positions =
        links.values().stream()
            .filter(link -> link.deliveredSequence > link.outbox.getTrimmedSequence())
            .map(link -> new OutboxPosition(link.outbox.getDestination(), link.deliveredSequence))
            .toList();
    if (!positions.isEmpty()) {
      Futures.onComplete(
          loop, commands.commit(new Command.Trim(positions)), _ -> {}, _ -> scheduleTrim());
    }
  }

  private static void failWaiters(Link link, Throwable failure) {
    while (!link.waiters.isEmpty()) {
      link.waiters.remove().future.completeExceptionally(failure);
    }
  }
}
