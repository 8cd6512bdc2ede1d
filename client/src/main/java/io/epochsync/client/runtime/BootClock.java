package io.epochsync.client.runtime;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.ServiceLoader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the {@link BootTime} from an {@link UptimeClock}, or else from Linux. Thread-safe. */
final class BootClock {
  /** The resolution of {@code /proc/uptime}, within which another read would only cost time. */
  private static final long CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final String bootId = readFirstWord("/proc/sys/kernel/random/boot_id");
  private final @Nullable UptimeClock provider = loadProvider();
  private @Nullable BootTime cachedTime;
  private long cacheEndNanos = System.nanoTime();

  /** Returns null if the platform has no such clock. */
  synchronized @Nullable BootTime readBootTime() {
    if (provider != null) {
      return new BootTime(bootId, provider.getUptimeMillis());
    }
    if (System.nanoTime() - cacheEndNanos >= 0) {
      cacheEndNanos = System.nanoTime() + CACHE_NANOS;
      String seconds = readFirstWord("/proc/uptime");
      cachedTime =
          seconds.isEmpty()
              ? null
              : new BootTime(bootId, Math.round(Double.parseDouble(seconds) * 1000));
    }
    return cachedTime;
  }

  private static @Nullable UptimeClock loadProvider() {
    Iterator<UptimeClock> providers =
        ServiceLoader.load(UptimeClock.class, UptimeClock.class.getClassLoader()).iterator();
    return providers.hasNext() ? providers.next() : null;
  }

  /** Returns the empty string if {@code path} is not readable. An interrupt does not fail it. */
  private static String readFirstWord(String path) {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(new FileInputStream(path), StandardCharsets.US_ASCII))) {
      String line = reader.readLine();
      return line == null ? "" : line.split(" ", 2)[0];
    } catch (IOException e) {
      return "";
    }
  }
}
