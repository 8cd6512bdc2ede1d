package io.epochsync.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a volume that does not respond, by syncing a directory on another thread. The duration of
 * a store's own calls proves nothing, because they also wait for compactions and for space.
 * Thread-safe.
 */
final class VolumeProbe {
  private static final Logger logger = LoggerFactory.getLogger(VolumeProbe.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Path directory;
  private final LongSupplier clock;
  private final Executor executor;
  private long startNanos;
  private volatile boolean isRunning;

  /** Whether the latest sync that has ended exceeded its timeout. */
  private volatile boolean wasSlow;

  VolumeProbe(Path directory) {
    this(
        directory,
        System::nanoTime,
        task -> Thread.ofPlatform().daemon().name("volume-probe").start(task));
  }

  VolumeProbe(Path directory, LongSupplier clock, Executor executor) {
    this.directory = directory;
    this.clock = clock;
    this.executor = executor;
    startNanos = clock.getAsLong();
  }

  /**
   * Returns whether the running or else the latest sync has exceeded its timeout, and starts the
   * next one if it is due.
   */
  synchronized boolean isHung() {
    long elapsedNanos = clock.getAsLong() - startNanos;
    if (isRunning) {
      return wasSlow || elapsedNanos > TIMEOUT_NANOS;
    }
    if (elapsedNanos > INTERVAL_NANOS) {
      startNanos += elapsedNanos;
      isRunning = true;
      long syncStartNanos = startNanos;
      executor.execute(() -> syncDirectory(syncStartNanos));
    }
    return wasSlow;
  }

  private void syncDirectory(long syncStartNanos) {
    try {
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      // The volume has responded, and the store's own calls handle its errors.
      logger.debug("The sync of {} has failed", directory, e);
    } finally {
      wasSlow = clock.getAsLong() - syncStartNanos > TIMEOUT_NANOS;
      isRunning = false;
    }
  }
}
