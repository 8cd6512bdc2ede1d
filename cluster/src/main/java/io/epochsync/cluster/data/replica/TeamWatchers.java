package io.epochsync.cluster.data.replica;

import io.epochsync.consensus.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The pulls that wait for news of a partition's teams. Changes are coalesced, for longer as more
 * pulls wait on the shard; removals are not. Owned by the event loop.
 */
public final class TeamWatchers {
  private static final long MIN_INTERVAL_MILLIS = 20;

  /** The rate of wake-ups that leaves the node capacity for writes. */
  private static final int WAKEUPS_PER_MILLISECOND = 40;

  private final EventLoop loop;
  private final TeamWatchers.WaiterTotal shardWaiters;
  private final Map<String, Watch> watches = new LinkedHashMap<>();
  private int waiterCount;

  /** The number of waiting pulls in all partitions of one shard. */
  public static final class WaiterTotal {
    private int count;
  }

  private static final class Watch {
    Set<Runnable> waiters = new LinkedHashSet<>();
    long lastWakeMillis = Long.MIN_VALUE / 2;
    EventLoop.@Nullable Timer timer;
  }

  public TeamWatchers(EventLoop loop, TeamWatchers.WaiterTotal shardWaiters) {
    this.loop = loop;
    this.shardWaiters = shardWaiters;
  }

  /** Runs {@code waiter} once, after the next change of {@code team}. */
  public void add(String team, Runnable waiter) {
    watches.computeIfAbsent(team, _ -> new Watch()).waiters.add(waiter);
    addWaiterCount(1);
  }

  /** Returns whether {@code waiter} was still waiting. */
  public boolean remove(String team, Runnable waiter) {
    Watch watch = watches.get(team);
    boolean wasWaiting = watch != null && watch.waiters.remove(waiter);
    addWaiterCount(wasWaiting ? -1 : 0);
    return wasWaiting;
  }

  public void notifyChange(String team, boolean isUrgent) {
    Watch watch = watches.get(team);
    if (watch == null || watch.waiters.isEmpty() || (watch.timer != null && !isUrgent)) {
      return;
    }
    if (watch.timer != null) {
      watch.timer.cancel();
    }
    long intervalMillis =
        Math.max(MIN_INTERVAL_MILLIS, shardWaiters.count / WAKEUPS_PER_MILLISECOND);
    long delayMillis =
        isUrgent ? 0 : watch.lastWakeMillis + intervalMillis - loop.getMonotonicMillis();
    watch.timer = loop.schedule(Math.max(0, delayMillis), () -> wake(watch));
  }

  public void wakeAll() {
    watches.keySet().forEach(team -> notifyChange(team, true));
  }

  public boolean hasWaiters() {
    return waiterCount > 0;
  }

  private void addWaiterCount(int difference) {
    waiterCount += difference;
    shardWaiters.count += difference;
  }

  private void wake(Watch watch) {
    Set<Runnable> waiters = watch.waiters;
    watch.waiters = new LinkedHashSet<>();
    watch.timer = null;
    watch.lastWakeMillis = loop.getMonotonicMillis();
    addWaiterCount(-waiters.size());
    waiters.forEach(Runnable::run);
  }
}
