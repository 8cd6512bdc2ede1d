package io.epochsync.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Decides which pullers and uploaders may have a request open, so that the number of connections
 * does not depend on the number of teams. Streams, other pulls and pushes each have their own
 * limit, so none can starve the others.
 */
final class ConnectionScheduler {
  private static final int MAX_STREAMS = 3;
  private static final int MAX_PULLS = 4;
  private static final int MAX_PUSHES = 4;

  /** How many pulls may download a backlog while another team waits for its removals. */
  private static final int MAX_BACKLOG_PULLS = 2;

  /** The late pages in memory without an open request. The end of a sync adds at most 7. */
  private static final int MAX_WAITING_LATE_PAGES = 8;

  private static final long MIN_POLL_INTERVAL_MILLIS = 5000;

  /** Bounds the polls of an idle client to 10 per second. */
  private static final long POLL_INTERVAL_MILLIS_PER_TEAM = 100;

  private ConnectionScheduler() {}

  /** Starts the pulls that are due. While following, the first {@code pullers} get the streams. */
  static void startPulls(Collection<TeamPuller> pullers, boolean isFollowing) {
    discardOldestLatePages(pullers);
    long pollIntervalMillis =
        Math.max(MIN_POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS_PER_TEAM * pullers.size());
    List<TeamPuller> polled = new ArrayList<>();
    int streamCount = 0;
    for (TeamPuller puller : pullers) {
      boolean hasStream = isFollowing && streamCount++ < MAX_STREAMS;
      puller.configureFollowing(hasStream, pollIntervalMillis);
      if (hasStream) {
        puller.poll();
      } else {
        polled.add(puller);
      }
    }
    startOldestFirst(polled, MAX_PULLS);
    List<TeamPuller> waiting =
        polled.stream().filter(TeamPuller::isWaitingForRemovals).collect(Collectors.toList());
    if (!waiting.isEmpty()) {
      List<TeamPuller> preempted =
          polled.stream()
              .filter(TeamPuller::isDownloadingBacklog)
              .skip(MAX_BACKLOG_PULLS)
              .limit(waiting.size())
              .collect(Collectors.toList());
      preempted.forEach(RequestLoop::cancel);
      startOldestFirst(waiting, preempted.size());
    }
  }

  /**
   * Gives the {@code loops} of a new process a random order. In a fixed one, processes that each
   * have only a short sync would never reach the last teams.
   */
  static void shuffleLoops(Collection<? extends RequestLoop> loops, Random random) {
    if (loops.size() > Math.min(MAX_PULLS, MAX_PUSHES)) {
      loops.forEach(loop -> loop.startRank = random.nextInt());
    }
  }

  static void startPushes(Collection<TeamUploader> uploaders) {
    startOldestFirst(uploaders, MAX_PUSHES);
  }

  private static void discardOldestLatePages(Collection<TeamPuller> pullers) {
    pullers.stream()
        .filter(TeamPuller::hasWaitingLatePage)
        .sorted(Comparator.comparingLong((TeamPuller puller) -> puller.requestMillis).reversed())
        .skip(MAX_WAITING_LATE_PAGES)
        .forEach(TeamPuller::discardWaitingLatePage);
  }

  private static void startOldestFirst(Collection<? extends RequestLoop> loops, int maxOpenCount) {
    long openCount = loops.stream().filter(RequestLoop::hasOpenRequest).count();
    List<RequestLoop> idleLoops = new ArrayList<>(loops);
    idleLoops.removeIf(loop -> !loop.isIdle());
    idleLoops.sort(
        Comparator.<RequestLoop, Boolean>comparing(loop -> !loop.hasPriority)
            .thenComparingLong(loop -> loop.requestMillis)
            .thenComparingInt(loop -> loop.startRank));
    for (RequestLoop loop : idleLoops) {
      if (openCount >= maxOpenCount) {
        return;
      }
      loop.poll();
      openCount += loop.hasOpenRequest() ? 1 : 0;
    }
  }
}
