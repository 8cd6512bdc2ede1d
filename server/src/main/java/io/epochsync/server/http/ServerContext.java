package io.epochsync.server.http;

import io.epochsync.consensus.runtime.Workers;
import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.json.EventCache;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all connections of an {@link HttpServer} share. Thread-safe.
 *
 * @param workers runs the parsing and encoding that would stall an I/O thread. Each connection has
 *     a bounded number of tasks in its queue.
 */
record ServerContext(
    NodeConfig.Limits limits,
    Router router,
    Authenticator authenticator,
    Admission admission,
    ConnectionLimit connectionLimit,
    CatchUpQueue catchUps,
    Cors cors,
    HttpMetrics metrics,
    EventCache eventCache,
    PauseDetector pauses,
    Workers workers,
    Supplier<@Nullable String> historyId) {
  long getReadTimeoutNanos() {
    return TimeUnit.SECONDS.toNanos(limits.readTimeoutSeconds());
  }

  long getWriteTimeoutNanos() {
    return TimeUnit.SECONDS.toNanos(limits.writeTimeoutSeconds());
  }

  /** Ends the stream of a tablet that has disappeared, whose small pages never block a write. */
  int getAcknowledgementTimeoutMillis() {
    return (int) TimeUnit.NANOSECONDS.toMillis(2 * getWriteTimeoutNanos());
  }

  long getIdleTimeoutNanos() {
    return TimeUnit.SECONDS.toNanos(limits.idleTimeoutSeconds());
  }

  /** Returns the time that the slowest permitted client needs for {@code byteCount} bytes. */
  long getTransferNanos(int byteCount) {
    return TimeUnit.SECONDS.toNanos(byteCount) / limits.minBytesPerSecond();
  }
}
