package io.epochsync.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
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
  private long startNanos = System.nanoTime();
  private volatile boolean isRunning;

  VolumeProbe(Path directory) {
    this.directory = directory;
  }

  /** Returns whether a sync has exceeded its timeout, and starts the next one if it is due. */
  synchronized boolean isHung() {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (isRunning) {
      return elapsedNanos > TIMEOUT_NANOS;
    }
    if (elapsedNanos > INTERVAL_NANOS) {
      startNanos += elapsedNanos;
      isRunning = true;
      Thread.ofPlatform().daemon().name("volume-probe").start(this::syncDirectory);
    }
    return false;
  }

  private void syncDirectory() {
    try {
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      // The volume has responded, and the store's own calls handle its errors.
      logger.debug("The sync of {} has failed", directory, e);
    } finally {
      isRunning = false;
    }
  }
}
