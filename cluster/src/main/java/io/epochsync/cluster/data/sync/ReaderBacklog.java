package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.BulkWriteScheduler;
import io.epochsync.cluster.data.admission.DrainRate;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The events of one kind that this shard still has to send, and the rate at which it sends them.
 * One backlog has changes and gained patients. The states of resyncs have another, because their
 * builds wait for those of the first. Owned by the event loop.
 */
final class ReaderBacklog {
  /** A shorter pull costs less than the connection and the request that would move it. */
  private static final int MIN_LONG_PULL_CHANGES = 1_000;

  /** About two pages. */
  private static final int MIN_LONG_PULL_STATES = 100;

  /** A page of a resync has several jobs, so this many occupy a shard's workers. */
  private static final int MIN_CONTENDING_RESYNC_PAGES = 4;

  /** Stands for a time that depends on other work. */
  private static final long UNKNOWN_DRAIN_MILLIS = 3_600_000;

  /** A few readers with a backlog are limited by their own links. */
  private static final int MIN_CONTENDING_READERS = 100;

  private static final long RATE_TIME_CONSTANT_MILLIS = 2_000;
  private static final long CLEANUP_INTERVAL_MILLIS = 1_000;

  /** The other node can move fewer readers than this one has accepted. */
  private static final long ARRIVAL_TIMEOUT_MILLIS = 5_000;

  private static final int MEAN_PULL_COUNT = 64;

  private final EventLoop loop;
  private final BulkWriteScheduler bulkWrites;
  private final AdmissionQueue pages;

  /** Null in the backlog of changes. */
  private final @Nullable ReaderBacklog preceding;

  private final List<Entry> entries = new ArrayList<>();
  private final DrainRate drainRate = new DrainRate(RATE_TIME_CONSTANT_MILLIS);
  private long eventCount;
  private int longPullCount;
  private int waitingPageCount;
  private double meanLongPullEvents;

  /** By partition, the events that this node has accepted from another and not yet received. */
  private final Map<Integer, Arrival> arrivals = new HashMap<>();

  private record Arrival(long eventCount, long expiryMillis) {}

  /** One pull's part of the backlog. */
  final class Entry {
    final PullSession session;
    private long unsentEventCount;
    private boolean isListed;
    private boolean wasLong;

    Entry(PullSession session) {
      this.session = session;
    }

    long getUnsentEventCount() {
      return unsentEventCount;
    }

    boolean isLong() {
      return unsentEventCount >= (isOfResyncs() ? MIN_LONG_PULL_STATES : MIN_LONG_PULL_CHANGES);
    }

    void setUnsentEventCount(long count) {
      longPullCount -= isLong() ? 1 : 0;
      eventCount += count - unsentEventCount;
      unsentEventCount = count;
      longPullCount += isLong() ? 1 : 0;
      if (isLong() && !wasLong) {
        wasLong = true;
        arrivals.computeIfPresent(
            session.replica.partition,
            (_, arrival) ->
                new Arrival(Math.max(0, arrival.eventCount - count), arrival.expiryMillis));
        meanLongPullEvents += (count - meanLongPullEvents) / MEAN_PULL_COUNT;
      }
      if (count > 0 && !isListed) {
        if (entries.isEmpty()) {
          drainRate.restart(loop.getMonotonicMillis());
        }
        isListed = true;
        entries.add(this);
      }
    }

    /** Counts the pull's next page until {@code build} ends, if the pull is in this backlog. */
    void trackBuild(CompletableFuture<?> build) {
      if (unsentEventCount > 0) {
        waitingPageCount++;
        var _ = build.whenComplete((_, _) -> waitingPageCount--);
      }
    }

    /** Records a written page, after which {@code remainingCount} events are unsent. */
    void recordPage(long remainingCount) {
      if (remainingCount < unsentEventCount) {
        drainRate.recordStart(loop.getMonotonicMillis(), unsentEventCount - remainingCount);
        setUnsentEventCount(remainingCount);
      }
    }
  }

  /** Creates the backlog of changes, or that of resyncs if it has a {@code preceding} one. */
  ReaderBacklog(
      EventLoop loop,
      BulkWriteScheduler bulkWrites,
      AdmissionQueue pages,
      @Nullable ReaderBacklog preceding) {
    this.loop = loop;
    this.bulkWrites = bulkWrites;
    this.pages = pages;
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
    arrivals.values().removeIf(arrival -> arrival.expiryMillis < loop.getMonotonicMillis());
    entries.removeIf(
        entry -> {
          if (entry.unsentEventCount > 0 && !entry.session.isOpen()) {
            entry.setUnsentEventCount(0);
          }
          entry.isListed = entry.unsentEventCount > 0;
          return !entry.isListed;
        });
  }

  void expectArrival(int partition, long count) {
    arrivals.merge(
        partition,
        new Arrival(count, loop.getMonotonicMillis() + ARRIVAL_TIMEOUT_MILLIS),
        (earlier, later) -> new Arrival(earlier.eventCount + count, later.expiryMillis));
  }

  long sumArrivingEvents() {
    return arrivals.values().stream().mapToLong(Arrival::eventCount).sum();
  }

  /** Returns whether readers wait for this node, so that the measured rate is its capacity. */
  boolean isContended() {
    return pages.isBusy()
        || longPullCount >= MIN_CONTENDING_READERS
        || (isOfResyncs() && waitingPageCount >= MIN_CONTENDING_RESYNC_PAGES);
  }

  /** Includes the pull that follows each waiting bulk push, which is rarely a resync. */
  long estimateEventCount() {
    return eventCount
        + (isOfResyncs() ? 0 : (long) (bulkWrites.getUnparsedPushCount() * meanLongPullEvents));
  }

  /** Returns the recent rate, which is at least 1. */
  long estimateEventsPerSecond() {
    return Math.max(1, drainRate.estimateWeightPerSecond(loop.getMonotonicMillis()));
  }

  /** Returns when the backlog will end, if {@code extraEventCount} events are added to it. */
  long estimateDrainMillis(long extraEventCount, long eventsPerSecond) {
    return Math.max(
        preceding != null && preceding.isContended()
            ? UNKNOWN_DRAIN_MILLIS
            : bulkWrites.getDrainMillis(),
        (estimateEventCount() + extraEventCount) * 1_000 / eventsPerSecond);
  }
}
