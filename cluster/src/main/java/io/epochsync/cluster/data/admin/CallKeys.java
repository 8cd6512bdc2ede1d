package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.model.Hashes;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records each idempotency key in the partition that its hash selects, so that its reuse is
 * detected whatever the two requests change. Owned by the event loop.
 */
final class CallKeys {
  private final EventLoop loop;
  private final Hashes hashes;
  private final AdminRouter adminRouter;
  private final Directories directories;

  CallKeys(EventLoop loop, Hashes hashes, AdminRouter adminRouter, Directories directories) {
    this.loop = loop;
    this.hashes = hashes;
    this.adminRouter = adminRouter;
    this.directories = directories;
  }

  /** Fails if the key of {@code call} was used with another request. */
  CompletableFuture<Void> reserveKey(AdminCall call) {
    return recordKey(call, null).thenAccept(_ -> {});
  }

  /**
   * Returns the result that is recorded with the key, or runs {@code step} and records its result.
   */
  CompletableFuture<Long> runOnce(AdminCall call, Supplier<CompletableFuture<Long>> step) {
    return recordKey(call, null)
        .thenCompose(
            recorded ->
                recorded.isPresent()
                    ? completedFuture(recorded)
                    : step.get().thenCompose(value -> recordKey(call, value)))
        .thenApply(Optional::orElseThrow);
  }

  /** As {@link #runOnce}, for a boolean result. */
  CompletableFuture<Boolean> decideOnce(AdminCall call, Supplier<CompletableFuture<Boolean>> step) {
    return runOnce(call, () -> step.get().thenApply(isTrue -> isTrue ? 1L : 0L))
        .thenApply(value -> value != 0);
  }

  /** Returns the first value that was recorded with the key. */
  private CompletableFuture<Optional<Long>> recordKey(AdminCall call, @Nullable Long value) {
    String key = call.key();
    if (key == null) {
      return completedFuture(Optional.ofNullable(value));
    }
    Command command =
        new Command.RecordCall(
            call.createId(hashes, loop),
            call.fingerprint(),
            value,
            call.getRetentionMillis(loop.getWallMillis()));
    return adminRouter
        .executeCommand(call, directories.getPartition(key), command)
        .thenApply(
            result -> {
              var recorded = (CommandResult.CallRecorded) result;
              call.requireFingerprint(recorded.fingerprint());
              return Optional.ofNullable(recorded.value());
            });
  }
}
