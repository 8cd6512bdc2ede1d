package io.epochsync.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** Orders the loops that wait for a connection: the one whose last request is oldest is first. */
final class StartOrder {
  /** A snapshot of the position of a loop. */
  record Rank(boolean hasPriority, long requestMillis, int startRank) implements Comparable<Rank> {
    private static final Comparator<Rank> ORDER =
        Comparator.<Rank, Boolean>comparing(rank -> !rank.hasPriority)
            .thenComparingLong(Rank::requestMillis)
            .thenComparingInt(Rank::startRank);

    @Override
    public int compareTo(Rank other) {
      return ORDER.compare(this, other);
    }
  }

  private StartOrder() {}

  static Rank getRank(RequestLoop loop) {
    return new Rank(loop.hasPriority, loop.requestMillis, loop.startRank);
  }

  /**
   * Gives the {@code loops} of a new process a random order. In a fixed one, processes that each
   * have only a short sync would never reach the last teams.
   */
  static void shuffleLoops(
      Collection<? extends RequestLoop> loops, int maxOpenCount, Random random) {
    if (loops.size() > maxOpenCount) {
      loops.forEach(loop -> loop.startRank = random.nextInt());
    }
  }

  /** Polls the idle {@code loops} in order until {@code maxOpenCount} have a request open. */
  static void startLoops(Collection<? extends RequestLoop> loops, int maxOpenCount) {
    long openCount = loops.stream().filter(RequestLoop::hasOpenRequest).count();
    List<RequestLoop> idleLoops = new ArrayList<>(loops);
    idleLoops.removeIf(loop -> !loop.isIdle());
    idleLoops.sort(Comparator.comparing(StartOrder::getRank));
    for (RequestLoop loop : idleLoops) {
      if (openCount >= maxOpenCount) {
        return;
      }
      loop.poll();
      openCount += loop.hasOpenRequest() ? 1 : 0;
    }
  }
}
