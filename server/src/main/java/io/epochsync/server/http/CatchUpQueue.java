package io.epochsync.server.http;

import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the devices that catch up at once, and admits the others in the order of their first
 * attempts. A waiting device holds no request and needs no connection: it has a sequence number,
 * and is told when to return. An admitted device's further requests do not wait again, so started
 * catch-ups finish first.
 *
 * <p>A device is active during its bulk pushes and long pulls, until its own link proves slow. Such
 * links therefore do not lower the rate that sets the limit. See journal/connection-limit.md.
 * Thread-safe.
 */
final class CatchUpQueue {
  /** A device returns when this part of the limit is ahead of it, so it may be somewhat early. */
  private static final double RETURN_FRACTION = 0.75;

  /** Below this part of the limit, the order is ignored, because earlier devices may have gone. */
  private static final double UNORDERED_FRACTION = 0.5;

  /** At a limit of 1, any device takes the only permit, so an overtaken one needs a second. */
  private static final int MIN_OVERTAKEN_LIMIT = 2;

  /** Admitted devices, online ones and moved readers have this multiple of the limit. */
  private static final int CONTINUATION_FACTOR = 2;

  /** A client that hears nothing for 11 s opens a second connection, to watch the node. */
  private static final long TARGET_WAIT_MILLIS = 6_000;

  /** The limit is at least this part of its maximum. */
  private static final int MIN_LIMIT_DIVISOR = 8;

  /** Until the smallest limit has been exceeded for this long, the rate predicts little. */
  private static final long BURST_MILLIS = 5_000;

  /**
   * The devices of a new leader's partition arrive within this time, and are a burst too unless
   * many devices wait already. The balancers of leaders and readers see only admitted devices.
   */
  private static final long FAILOVER_MILLIS = 10_000;

  /**
   * The waiting devices return at a rate of at least the largest limit in this time, which exceeds
   * the rate of catch-ups. A rate that was measured too low therefore leaves the node no idle time.
   */
  private static final long RETURN_PERIOD_MILLIS = 10_000;

  /**
   * A device stays active for longer only while its pull waits for this node, so that an
   * unavailable partition or a stalled reader blocks no other.
   */
  static final long MAX_ACTIVE_MILLIS = 15_000;

  /** A longer delay is shortened by this factor, because the rate can rise meanwhile. */
  private static final double LONG_DELAY_FACTOR = 0.7;

  private static final long LONG_DELAY_MILLIS = 8_000;

  /** Each repeated pull delivers the latest removals. */
  private static final long MAX_RETRY_AFTER_MILLIS = 60_000;

  /** A client of an earlier release tries the other replicas before it returns. */
  static final long EXPIRY_MILLIS = 180_000;

  private static final double RATE_WINDOW_MILLIS = 5_000;

  private static final int MAX_RECORDED_SECONDS = 600;

  private final int maxActiveCount;
  private final long maxDeviceCount;
  private final LongSupplier clockMillis;
  private final LongSupplier leaderGainAgeMillis;

  /** Ordered by the time of their last requests. */
  private final SequencedMap<DeviceKey, Device> devices = new LinkedHashMap<>();

  private final NavigableMap<Long, Long> firstSequenceBySecond = new TreeMap<>();

  /** Those that are not overdue, ordered by {@code periodStartMillis}. */
  private final Queue<Device> admittedDevices = new ArrayDeque<>();

  private int activeCount;
  private long lastCalmMillis;
  private long nextSequence;

  /** The devices that have stopped waiting, because they were admitted or have expired. */
  private long dequeuedCount;

  private long waitingSinceMillis;

  /** The catch-ups that have ended, and the time with any in progress. Both decay exponentially. */
  private double recentFinishedCount;

  private double recentActiveMillis;
  private long rateUpdateMillis;

  private record DeviceKey(String user, String device) {
    static DeviceKey of(Caller caller) {
      return new DeviceKey(caller.user(), caller.device());
    }
  }

  private static final class Device {
    final long sequence;
    long lastRequestMillis;
    int requestCount;
    boolean isAdmitted;
    long periodStartMillis;
    boolean isOverdue;

    /** For each of its long pulls, whether the node and not the reader's link delays it. */
    final List<BooleanSupplier> nodeWaitChecks = new ArrayList<>();

    Device(long sequence) {
      this.sequence = sequence;
    }
  }

  /** Remembers at most {@code maxDeviceCount} waiting and admitted devices. */
  CatchUpQueue(
      int maxActiveCount,
      long maxDeviceCount,
      LongSupplier clockMillis,
      LongSupplier leaderGainAgeMillis) {
    this.maxActiveCount = maxActiveCount;
    this.maxDeviceCount = maxDeviceCount;
    this.clockMillis = clockMillis;
    this.leaderGainAgeMillis = leaderGainAgeMillis;
    lastCalmMillis = clockMillis.getAsLong();
  }

  /** {@code queuedMillis} is how long ago any node has queued the device, or 0. */
  Permit createPermit(Caller caller, long queuedMillis) {
    return new Permit(caller, queuedMillis);
  }

  synchronized int getActiveCount() {
    removeExpiredDevices(clockMillis.getAsLong());
    return activeCount;
  }

  synchronized long getWaitingCount() {
    removeExpiredDevices(clockMillis.getAsLong());
    return nextSequence - dequeuedCount;
  }

  private synchronized Device startRequest(Caller caller, long queuedMillis, boolean skipsQueue) {
    long nowMillis = clockMillis.getAsLong();
    updateRate(nowMillis);
    if (getWaitingCount() == 0) {
      waitingSinceMillis = nowMillis;
      lastCalmMillis = activeCount <= getMinLimit() ? nowMillis : lastCalmMillis;
    }
    DeviceKey key = DeviceKey.of(caller);
    // The page with its removals has given a waiting device a new cursor.
    boolean isExempt = skipsQueue && !devices.containsKey(key);
    Device device =
        devices.computeIfAbsent(key, _ -> new Device(assignSequence(nowMillis, queuedMillis)));
    devices.putLast(key, device);
    device.lastRequestMillis = nowMillis;
    if (device.requestCount == 0 && !device.isOverdue) {
      requireTurn(device, device.isAdmitted || isExempt, nowMillis);
      activeCount++;
      if (device.isAdmitted) {
        // The end of its previous request was not the end of its wait.
        recentFinishedCount--;
      } else {
        dequeuedCount++;
        device.isAdmitted = true;
        startActivePeriod(device, nowMillis);
      }
    }
    device.requestCount++;
    return device;
  }

  private synchronized @Nullable Device resumeDevice(Caller caller) {
    long nowMillis = clockMillis.getAsLong();
    removeExpiredDevices(nowMillis);
    Device device = devices.get(DeviceKey.of(caller));
    if (device == null || !device.isAdmitted || device.isOverdue) {
      return null;
    }
    updateRate(nowMillis);
    if (device.requestCount++ == 0) {
      activeCount++;
      recentFinishedCount--;
    }
    return device;
  }

  private synchronized void startLongPull(Device device, BooleanSupplier waitsForNode) {
    device.nodeWaitChecks.add(waitsForNode);
    if (device.isOverdue) {
      device.isOverdue = false;
      activeCount++;
      startActivePeriod(device, clockMillis.getAsLong());
    }
  }

  private void startActivePeriod(Device device, long nowMillis) {
    device.periodStartMillis = nowMillis;
    admittedDevices.add(device);
  }

  private synchronized boolean isQueueingOthers(Caller caller) {
    return getWaitingCount() > 0 && !devices.containsKey(DeviceKey.of(caller));
  }

  /** A device from another node's queue shares the number of one that came here at its time. */
  private long assignSequence(long nowMillis, long queuedMillis) {
    firstSequenceBySecond.putIfAbsent(Math.floorDiv(nowMillis, 1_000), nextSequence);
    if (firstSequenceBySecond.size() > MAX_RECORDED_SECONDS) {
      firstSequenceBySecond.pollFirstEntry();
    }
    long sequence = nextSequence++;
    return queuedMillis == 0
        ? sequence
        : firstSequenceBySecond
            .ceilingEntry(Math.floorDiv(nowMillis - queuedMillis, 1_000))
            .getValue();
  }

  private void requireTurn(Device device, boolean hasPrecedence, long nowMillis) {
    // Each device that has overtaken this one makes the count too low by one.
    long aheadCount =
        activeCount + (hasPrecedence ? 0 : Math.max(0, device.sequence - dequeuedCount));
    long limit = hasPrecedence ? (long) maxActiveCount * CONTINUATION_FACTOR : getLimit(nowMillis);
    boolean isOvertaken = device.sequence < dequeuedCount;
    if (aheadCount < limit
        || activeCount < limit * UNORDERED_FRACTION
        || (isOvertaken && activeCount < MIN_OVERTAKEN_LIMIT)) {
      return;
    }
    double estimateMillis = (aheadCount - limit * RETURN_FRACTION) / getFinishedPerMilli();
    double delayMillis =
        Math.clamp(LONG_DELAY_MILLIS, LONG_DELAY_FACTOR * estimateMillis, estimateMillis);
    // The rate at the start of a storm predicts little, so a new queue gives short delays.
    long maxMillis = Math.min(MAX_RETRY_AFTER_MILLIS, nowMillis - waitingSinceMillis);
    maxMillis = Math.min(maxMillis, RETURN_PERIOD_MILLIS * getWaitingCount() / maxActiveCount);
    throw ApiException.createQueued(
        aheadCount
            + " devices are ahead of this one, and "
            + limit
            + " may catch up at once (see limits.maxCatchUps)",
        (long) Math.min(delayMillis, (double) maxMillis));
  }

  private long getLimit(long nowMillis) {
    boolean isFailover =
        leaderGainAgeMillis.getAsLong() < FAILOVER_MILLIS && getWaitingCount() <= getMinLimit();
    return isFailover || nowMillis - lastCalmMillis < BURST_MILLIS
        ? maxActiveCount
        : Math.clamp(
            Math.round(getFinishedPerMilli() * TARGET_WAIT_MILLIS), getMinLimit(), maxActiveCount);
  }

  private int getMinLimit() {
    return Math.ceilDiv(maxActiveCount, MIN_LIMIT_DIVISOR);
  }

  private double getFinishedPerMilli() {
    return Math.max(1, recentFinishedCount) / Math.max(1, recentActiveMillis);
  }

  private synchronized void finishRequest(Device device, @Nullable BooleanSupplier waitsForNode) {
    device.nodeWaitChecks.remove(waitsForNode);
    if (--device.requestCount == 0 && !device.isOverdue) {
      updateRate(clockMillis.getAsLong());
      activeCount--;
      recentFinishedCount++;
    }
  }

  private void updateRate(long nowMillis) {
    long elapsedMillis = nowMillis - rateUpdateMillis;
    double decay = Math.exp(-elapsedMillis / RATE_WINDOW_MILLIS);
    rateUpdateMillis = nowMillis;
    recentFinishedCount *= decay;
    recentActiveMillis =
        recentActiveMillis * decay + (activeCount == 0 ? 0 : RATE_WINDOW_MILLIS * (1 - decay));
  }

  private void removeExpiredDevices(long nowMillis) {
    while (!admittedDevices.isEmpty()
        && nowMillis - admittedDevices.element().periodStartMillis > MAX_ACTIVE_MILLIS) {
      Device device = admittedDevices.remove();
      if (device.nodeWaitChecks.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
        startActivePeriod(device, nowMillis);
      } else {
        device.isOverdue = true;
        activeCount -= device.requestCount > 0 ? 1 : 0;
      }
    }
    while (!devices.isEmpty()
        && (devices.size() > maxDeviceCount
            || nowMillis - devices.firstEntry().getValue().lastRequestMillis > EXPIRY_MILLIS)) {
      dequeuedCount += devices.pollFirstEntry().getValue().isAdmitted ? 0 : 1;
    }
  }

  /** The part of one request in its device's catch-up. It is acquired at most once. Thread-safe. */
  final class Permit {
    private final Caller caller;
    private final long queuedMillis;
    private @Nullable Device device;
    private @Nullable BooleanSupplier waitsForNode;
    private boolean isReleased;
    private boolean wasRequested;
    private int retryAfterSeconds;

    private Permit(Caller caller, long queuedMillis) {
      this.caller = caller;
      this.queuedMillis = queuedMillis;
    }

    /**
     * Returns null if the request may start, and otherwise its refusal.
     *
     * @param skipsQueue whether the device goes ahead of the waiting ones, unless it is one of them
     */
    synchronized @Nullable ApiException tryAcquire(boolean skipsQueue) {
      wasRequested = true;
      try {
        if (device == null && !isReleased) {
          device = startRequest(caller, queuedMillis, skipsQueue);
        }
        return null;
      } catch (ApiException refusal) {
        retryAfterSeconds = refusal.getRetryAfterSeconds();
        return refusal;
      }
    }

    /**
     * Counts a pull of a recently admitted device from its start. It can wait long for the page
     * after its removals, and meanwhile the node must not admit another device in its stead.
     */
    synchronized void acquireIfAdmitted() {
      if (device == null && !isReleased) {
        device = resumeDevice(caller);
      }
    }

    /**
     * Keeps the device of an acquired permit active beyond {@link #MAX_ACTIVE_MILLIS} while {@code
     * check} is true. Any thread can run {@code check}, which must take no lock.
     */
    synchronized void keepActiveWhile(BooleanSupplier check) {
      if (device != null && !isReleased && waitsForNode == null) {
        waitsForNode = check;
        startLongPull(device, check);
      }
    }

    /** Returns whether devices wait, and this one has neither waited nor been admitted. */
    boolean mayOvertake() {
      return queuedMillis == 0 && isQueueingOthers(caller);
    }

    synchronized void release() {
      if (device != null && !isReleased) {
        finishRequest(device, waitsForNode);
      }
      isReleased = true;
    }

    synchronized void releaseIfAcquired() {
      if (device != null) {
        release();
      }
    }

    synchronized boolean wasAcquired() {
      return device != null;
    }

    synchronized boolean wasRefused() {
      return wasRequested && device == null;
    }

    /** Returns whether the last refusal has told the device to return within a few seconds. */
    synchronized boolean hasShortDelay() {
      return retryAfterSeconds * 1_000L <= LONG_DELAY_MILLIS;
    }
  }
}
