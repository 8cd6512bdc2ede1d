package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.protocol.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The push commands that other nodes have sent to one leader. A request is answered before its
 * sender times out, with {@link Running} if necessary, and the sender then polls. A repeat joins
 * the running command. A command that nobody polls is canceled unless it has started. Owned by the
 * event loop.
 */
public final class RunningPushes {
  /** A request is answered within twice this time. */
  private static final long CHECK_INTERVAL_MILLIS = 400;

  /** Exceeds the time after which a sender repeats a lost poll. */
  private static final long ABANDONMENT_MILLIS = 3_000;

  private final EventLoop loop;
  private final Executor executor;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private boolean isCheckScheduled;

  /** Commits a command. */
  interface Executor {
    CompletableFuture<CommandResult> executePush(
        Command.Push push,
        long bulkWeight,
        RequestDeadline deadline,
        @Nullable Integer senderPartition);
  }

  /** A request about the command {@code id}. */
  public sealed interface Request {
    long id();
  }

  /**
   * The command of a push that arrived {@code ageMillis} ago.
   *
   * @param senderPartition a mirror's partition for which the sender waits itself, or null
   */
  @Tag(0xD442)
  public record Start(
      long id,
      long ageMillis,
      long remainingMillis,
      long bulkWeight,
      Command.Push push,
      @Nullable Integer senderPartition)
      implements Request {}

  /** The sender still waits. */
  @Tag(0x0BDF)
  public record Poll(long id) implements Request {}

  /** The state of a command. */
  public sealed interface Response {}

  /** The command has committed, and its mirrors have it, except in the sender's partition. */
  @Tag(0x2492)
  public record Finished(CommandResult result) implements Response {}

  /** The command waits or runs. */
  @Tag(0xAD9F)
  public record Running() implements Response {}

  /** This leader does not have the command. It may have taken effect. */
  @Tag(0x442A)
  public record Unknown() implements Response {}

  private static final class Entry {
    final CompletableFuture<CommandResult> result = new CompletableFuture<>();
    @Nullable CompletableFuture<Response> response;
    long lastRequestMillis;

    /** Whether a repeat or a poll can be on its way, so that the result must outlive a response. */
    boolean isRetained;
  }

  RunningPushes(EventLoop loop, Executor executor) {
    this.loop = loop;
    this.executor = executor;
  }

  public CompletableFuture<Response> handleRequest(Request request) {
    long nowMillis = loop.getMonotonicMillis();
    Entry entry = entries.get(request.id());
    if (entry != null) {
      entry.isRetained = true;
      entry.lastRequestMillis = nowMillis;
      return entry.result.isDone() ? entry.result.thenApply(Finished::new) : awaitResponse(entry);
    }
    return request instanceof Start start
        ? startCommand(start, nowMillis)
        : completedFuture(new Unknown());
  }

  private CompletableFuture<Response> startCommand(Start start, long nowMillis) {
    long id = start.id;
    Entry entry = new Entry();
    entry.lastRequestMillis = nowMillis;
    entries.put(id, entry);
    scheduleCheck();
    CompletableFuture<Response> response = awaitResponse(entry);
    RequestDeadline deadline =
        new RequestDeadline(
            nowMillis - start.ageMillis,
            nowMillis + start.remainingMillis,
            () -> isAbandoned(entry));
    Futures.onComplete(
        loop,
        executor.executePush(start.push, start.bulkWeight, deadline, start.senderPartition),
        result -> {
          if (!entry.isRetained) {
            entries.remove(id);
          }
          entry.result.complete(result);
          respond(entry, new Finished(result));
        },
        failure -> {
          entries.remove(id);
          if (entry.response != null) {
            entry.response.completeExceptionally(failure);
          }
        });
    return response;
  }

  private static CompletableFuture<Response> awaitResponse(Entry entry) {
    if (entry.response == null) {
      entry.response = new CompletableFuture<>();
    }
    return entry.response;
  }

  private static void respond(Entry entry, Response response) {
    CompletableFuture<Response> waiter = entry.response;
    entry.response = null;
    if (waiter != null) {
      waiter.complete(response);
    }
  }

  private boolean isAbandoned(Entry entry) {
    return entry.response == null
        && loop.getMonotonicMillis() - entry.lastRequestMillis >= ABANDONMENT_MILLIS;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !entries.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_MILLIS, this::checkEntries);
    }
  }

  private void checkEntries() {
    isCheckScheduled = false;
    entries.values().removeIf(entry -> entry.result.isDone() && isAbandoned(entry));
    long nowMillis = loop.getMonotonicMillis();
    // A sender on this node polls within the call that answers it.
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.response != null && nowMillis - entry.lastRequestMillis >= CHECK_INTERVAL_MILLIS) {
        entry.isRetained = true;
        entry.lastRequestMillis = nowMillis;
        respond(entry, new Running());
      }
    }
    scheduleCheck();
  }
}
