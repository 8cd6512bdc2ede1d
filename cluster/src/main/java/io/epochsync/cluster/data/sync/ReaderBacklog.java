package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.BulkWriteScheduler;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The work of one kind that this shard still has to do for its readers. One backlog has changes and
 * gained patients. The states of resyncs have another, because their builds wait for those of the
 * first.
 *
 * <p>Work is in microseconds of a shard on a typical machine. A measured rate would show the
 * readers' links or the time that pushes leave, and not what the node can do. See
 * journal/moving-readers.md. Owned by the event loop.
 */
final class ReaderBacklog {
  /** A shorter pull costs less than the connection and the request that would move it. */
  private static final int MIN_LONG_PULL_CHANGES = 1_000;

  /** About two pages. */
  private static final int MIN_LONG_PULL_STATES = 100;

  /** A page of a resync has several jobs, so this many occupy a shard's workers. */
  private static final int MIN_CONTENDING_RESYNC_PAGES = 4;

  /** A few readers with a backlog are limited by their own links. */
  private static final int MIN_CONTENDING_READERS = 100;

  private static final long MICROS_PER_PULL = 1_000;
  private static final long CHANGES_PER_MICRO = 6;
  private static final long MICROS_PER_BUILT_STATE = 400;

  /** Includes the pull that follows the push. */
  private static final long MICROS_PER_BULK_PUSH = 10_000;

  private static final long CLEANUP_INTERVAL_MILLIS = 1_000;

  /** The other node can move fewer readers than this one has accepted. */
  private static final long ARRIVAL_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final BulkWriteScheduler bulkWrites;
  private final AdmissionQueue pages;

  /** Null in the backlog of changes. */
  private final @Nullable ReaderBacklog preceding;

  private final List<Entry> entries = new ArrayList<>();
  private final AtomicLong nodeMicros;
  private long publishedMicros;
  private long pullMicros;
  private int longPullCount;
  private int waitingPageCount;

  /** Since this time, pages have waited and no build has ended. */
  private long stallStartMillis;

  /** Oldest first. */
  private final Deque<Arrival> arrivals = new ArrayDeque<>();

  /** Work that this node has accepted from another and not yet received. */
  private static final class Arrival {
    final int partition;
    final long expiryMillis;
    long remainingMicros;

    Arrival(int partition, long micros, long expiryMillis) {
      this.partition = partition;
      this.expiryMillis = expiryMillis;
      remainingMicros = micros;
    }
  }

  /** One pull's part of the backlog. */
  final class Entry {
    final PullSession session;
    private long unsentEventCount;
    private boolean isListed;
    private boolean wasLong;

    Entry(PullSession session) {
      this.session = session;
    }

    long estimateMicros() {
      if (unsentEventCount == 0) {
        return 0;
      }
      return MICROS_PER_PULL
          + (isOfResyncs()
              ? unsentEventCount * MICROS_PER_BUILT_STATE
              : unsentEventCount / CHANGES_PER_MICRO);
    }

    boolean isLong() {
      return unsentEventCount >= (isOfResyncs() ? MIN_LONG_PULL_STATES : MIN_LONG_PULL_CHANGES);
    }

    void setUnsentEventCount(long count) {
      longPullCount -= isLong() ? 1 : 0;
      pullMicros -= estimateMicros();
      unsentEventCount = count;
      pullMicros += estimateMicros();
      longPullCount += isLong() ? 1 : 0;
      if (isLong() && !wasLong) {
        wasLong = true;
        recordArrival(session.replica.partition, estimateMicros());
      }
      if (count > 0 && !isListed) {
        isListed = true;
        entries.add(this);
      }
    }

    /** Counts the pull's next page until {@code build} ends, if the pull is in this backlog. */
    void trackBuild(CompletableFuture<?> build) {
      if (unsentEventCount > 0) {
        if (waitingPageCount++ == 0) {
          stallStartMillis = loop.getMonotonicMillis();
        }
        var _ =
            build.whenComplete(
                (_, _) -> {
                  waitingPageCount--;
                  stallStartMillis = loop.getMonotonicMillis();
                });
      }
    }

    /** Records a written page, after which {@code remainingCount} events are unsent. */
    void recordPage(long remainingCount) {
      setUnsentEventCount(Math.min(remainingCount, unsentEventCount));
    }
  }

  /** Creates the backlog of changes, or that of resyncs if it has a {@code preceding} one. */
  ReaderBacklog(
      EventLoop loop,
      BulkWriteScheduler bulkWrites,
      AdmissionQueue pages,
      AtomicLong nodeMicros,
      @Nullable ReaderBacklog preceding) {
    this.loop = loop;
    this.bulkWrites = bulkWrites;
    this.pages = pages;
    this.nodeMicros = nodeMicros;
    this.preceding = preceding;
    loop.schedule(CLEANUP_INTERVAL_MILLIS, this::dropEndedEntries);
  }

  boolean isOfResyncs() {
    return preceding != null;
  }

  /** Returns the entries in the order of their arrival. Some can have no unsent events. */
  List<Entry> getEntries() {
    return entries;
  }

  /** A session gets no call when its connection closes during a transmission. */
  private void dropEndedEntries() {
    loop.schedule(CLEANUP_INTERVAL_MILLIS, this::dropEndedEntries);
    entries.removeIf(
        entry -> {
          if (entry.unsentEventCount > 0 && !entry.session.isOpen()) {
            entry.setUnsentEventCount(0);
          }
          entry.isListed = entry.unsentEventCount > 0;
          return !entry.isListed;
        });
  }

  void expectArrival(int partition, long micros) {
    arrivals.add(
        new Arrival(partition, micros, loop.getMonotonicMillis() + ARRIVAL_TIMEOUT_MILLIS));
    measureNodeMicros();
  }

  private void recordArrival(int partition, long micros) {
    long unassignedMicros = micros;
    for (Arrival arrival : arrivals) {
      if (arrival.partition == partition) {
        long assignedMicros = Math.min(unassignedMicros, arrival.remainingMicros);
        arrival.remainingMicros -= assignedMicros;
        unassignedMicros -= assignedMicros;
      }
    }
  }

  /** Returns whether so many readers wait that their own links are not the cause. */
  boolean isContended() {
    return pages.isBusy()
        || longPullCount >= MIN_CONTENDING_READERS
        || (isOfResyncs() && waitingPageCount >= MIN_CONTENDING_RESYNC_PAGES);
  }

  /**
   * Updates this shard's part of the node's backlog. Returns the work that the node must do until
   * this backlog ends, with that of waiting pushes and of accepted readers. Builds that have
   * stalled, for example on a slow disk, are expected to take as long again.
   */
  long measureNodeMicros() {
    arrivals.removeIf(arrival -> arrival.expiryMillis < loop.getMonotonicMillis());
    long micros =
        pullMicros
            + (waitingPageCount == 0 ? 0 : 1_000 * (loop.getMonotonicMillis() - stallStartMillis))
            + arrivals.stream().mapToLong(arrival -> arrival.remainingMicros).sum()
            + (isOfResyncs() ? 0 : bulkWrites.getUnparsedPushCount() * MICROS_PER_BULK_PUSH);
    long totalMicros = nodeMicros.addAndGet(micros - publishedMicros);
    publishedMicros = micros;
    return totalMicros + (preceding == null ? 0 : preceding.measureNodeMicros());
  }
}
