package io.epochsync.client;

import io.epochsync.client.runtime.HttpTransport;
import io.epochsync.client.runtime.Scheduler;
import io.epochsync.client.runtime.ThreadScheduler;
import io.epochsync.client.runtime.Transport;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A client's only sources of I/O, time and randomness. The client starts no thread of its own, so
 * with a simulated runtime and a {@code MemoryStorage} it is deterministic. It closes the runtime
 * when it is closed.
 */
public record ClientRuntime(Transport transport, Scheduler scheduler, Random random) {
  /** Returns a runtime that trusts {@code trustStore}, or the platform's authorities if null. */
  public static ClientRuntime createDefault(@Nullable KeyStore trustStore) {
    return new ClientRuntime(
        new HttpTransport(trustStore), new ThreadScheduler(), new SecureRandom());
  }
}
