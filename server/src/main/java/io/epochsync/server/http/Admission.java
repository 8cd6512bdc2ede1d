package io.epochsync.server.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.config.NodeConfig;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of request bodies, and each device's share of the node. Thread-safe. */
final class Admission {
  /** A body up to this size is not counted, so that large ones cannot lock out live writes. */
  static final int SMALL_BODY_BYTES = 4 << 10;

  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Anyone can send a request without a token, so all of them together have a limit. */
  static final int MAX_TOKENLESS_REQUESTS = 1024;

  private final Semaphore tokenlessPermits = new Semaphore(MAX_TOKENLESS_REQUESTS);
  private final NodeConfig.Limits limits;
  private final long budgetBytes;
  private final long maxDeviceBodyBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Cache<DeviceKey, DeviceUsage> devices;

  private record DeviceKey(String user, String device) {}

  Admission(NodeConfig.Limits limits, long budgetBytes) {
    this.limits = limits;
    this.budgetBytes = budgetBytes;
    // One device cannot take the whole budget of a small heap.
    maxDeviceBodyBytes = Math.min(2L * Limits.MAX_REQUEST_BYTES, budgetBytes / 2);
    devices =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(2L * limits.getConnectionLimit())
            .build();
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns the reservation of a new request, or throws {@link ApiException}. */
  Reservation admitRequest(Principal principal) {
    Caller caller = principal.caller();
    return new Reservation(
        principal.isDeviceOnly()
            ? startRequest(new DeviceKey(caller.user(), caller.device()))
            : null,
        false);
  }

  /**
   * As {@link #admitRequest}. The device in {@code body} is an unverified claim, so the limits of a
   * device apply to the whole body, whose cursor only its tablet knows.
   */
  Reservation admitTokenlessRequest(byte[] body) {
    DeviceUsage usage = startRequest(new DeviceKey("", Integer.toString(Arrays.hashCode(body))));
    if (!tokenlessPermits.tryAcquire()) {
      usage.finishRequest(0);
      throw createRefusal(
          "the node has " + MAX_TOKENLESS_REQUESTS + " requests without a token in progress");
    }
    return new Reservation(usage, true);
  }

  private DeviceUsage startRequest(DeviceKey key) {
    DeviceUsage usage = devices.get(key, _ -> new DeviceUsage());
    usage.startRequest();
    return usage;
  }

  private static ApiException createRefusal(String detail) {
    return new ApiException(ErrorCode.OVERLOADED, detail);
  }

  /** What one request holds until its response is written. Owned by its I/O thread. */
  final class Reservation {
    private final @Nullable DeviceUsage device;
    private final boolean isTokenless;
    private int byteCount;

    private Reservation(@Nullable DeviceUsage device, boolean isTokenless) {
      this.isTokenless = isTokenless;
      this.device = device;
    }

    /**
     * Accounts for a body buffer that grows to {@code capacity}, or throws {@link ApiException}.
     */
    void reserveBody(int capacity) {
      if (capacity <= SMALL_BODY_BYTES) {
        return;
      }
      int addedBytes = capacity - byteCount;
      byteCount = capacity;
      long totalBytes = reservedBytes.addAndGet(addedBytes);
      if (device != null && device.addBodyBytes(addedBytes) > maxDeviceBodyBytes) {
        throw createRefusal(
            "this device's unanswered requests exceed " + maxDeviceBodyBytes + " bytes");
      }
      if (totalBytes > budgetBytes) {
        throw createRefusal("the node's unanswered requests exceed " + budgetBytes + " bytes");
      }
    }

    void release() {
      if (isTokenless) {
        tokenlessPermits.release();
      }
      if (byteCount > 0) {
        reservedBytes.addAndGet(-byteCount);
      }
      if (device != null) {
        device.finishRequest(byteCount);
      }
    }
  }

  private final class DeviceUsage {
    /** When the device's earlier requests would have ended at exactly the permitted rate. */
    private long virtualTimeNanos = System.nanoTime();

    private int requestCount;
    private long bodyBytes;

    synchronized void startRequest() {
      if (requestCount >= limits.maxConnectionsPerDevice()) {
        throw createRefusal(
            "this device has requests in progress on "
                + requestCount
                + " connections, which is the limit");
      }
      long nowNanos = System.nanoTime();
      long aheadNanos = Math.max(0, virtualTimeNanos - nowNanos);
      if (aheadNanos > BURST_NANOS) {
        throw createRefusal(
            "this device exceeds " + limits.requestsPerSecondPerDevice() + " requests per second");
      }
      virtualTimeNanos =
          nowNanos + aheadNanos + TimeUnit.SECONDS.toNanos(1) / limits.requestsPerSecondPerDevice();
      requestCount++;
    }

    synchronized long addBodyBytes(int byteCount) {
      bodyBytes += byteCount;
      return bodyBytes;
    }

    synchronized void finishRequest(int byteCount) {
      requestCount--;
      bodyBytes -= byteCount;
    }
  }
}
