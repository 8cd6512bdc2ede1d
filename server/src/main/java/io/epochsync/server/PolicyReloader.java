package io.epochsync.server;

import io.epochsync.server.policy.PolicyFile;
import io.epochsync.server.policy.WritePolicy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a node's write policy current, on a thread of its own because a read can hang. */
final class PolicyReloader implements AutoCloseable {
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("policy").daemon().factory());
  private final @Nullable PolicyFile file;

  /** Throws a {@code ConfigException} if {@code path} is not null and has no valid policy. */
  PolicyReloader(@Nullable Path path, MeterRegistry registry) {
    file = path == null ? null : new PolicyFile(path);
    // A node without a policy has the meters too, so that an alert finds it among nodes with one.
    Gauge.builder("epochsync.policy.version", () -> getPolicy().getVersion()).register(registry);
    Gauge.builder(
            "epochsync.policy.invalid", () -> file == null || file.findError() == null ? 0 : 1)
        .register(registry);
    if (file != null) {
      var _ =
          executor.scheduleWithFixedDelay(
              file::pollFile, 0, PolicyFile.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  WritePolicy getPolicy() {
    return file == null ? WritePolicy.NONE : file.getPolicy();
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
