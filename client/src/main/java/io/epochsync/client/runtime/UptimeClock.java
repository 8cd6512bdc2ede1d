package io.epochsync.client.runtime;

/**
 * The time since the start of the operating system. A platform on which {@code /proc/uptime} is not
 * readable provides its implementation through {@link java.util.ServiceLoader}. Thread-safe.
 */
public interface UptimeClock {
  /** Returns the uptime, including sleep. */
  long getUptimeMillis();
}
