package io.epochsync.cluster.data.replica;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.partition.HeldListing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/**
 * The patients with held writes whose handoffs have recently ended at a replica. Their times are
 * those of this node's monotonic clock, because a log entry has that of its leader's wall clock.
 * Owned by the event loop.
 */
public final class RecentDepartures {
  /** Exceeds the duration of a query of all partitions. */
  private static final long RETENTION_MILLIS = 60_000;

  private final EventLoop loop;
  private final Deque<Departure> departures = new ArrayDeque<>();

  /** The replica removed {@code entry} at {@code monotonicMillis}. */
  public record Departure(HeldListing.Entry entry, long monotonicMillis) {}

  RecentDepartures(EventLoop loop) {
    this.loop = loop;
  }

  public Stream<Departure> streamDepartures() {
    removeExpiredDepartures();
    return departures.stream();
  }

  void addDeparture(HeldListing.Entry entry) {
    removeExpiredDepartures();
    departures.addLast(new Departure(entry, loop.getMonotonicMillis()));
  }

  private void removeExpiredDepartures() {
    long expiryMillis = loop.getMonotonicMillis() - RETENTION_MILLIS;
    while (!departures.isEmpty() && departures.getFirst().monotonicMillis < expiryMillis) {
      departures.removeFirst();
    }
  }
}
