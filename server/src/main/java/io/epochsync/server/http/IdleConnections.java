package io.epochsync.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.EventExecutor;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread's connections without a request, of which it resets the least useful ones while
 * the node has too many. Owned by that thread, except for {@link #scheduleEviction}.
 */
final class IdleConnections {
  private static final long RETRY_MILLIS = 50;

  /** What an idle connection has last done. */
  enum State {
    /** It has carried a catch-up, so its tablet needs it no sooner than for its next poll. */
    CAUGHT_UP(250, 0),
    /** Its tablet waits in the {@link CatchUpQueue}. */
    QUEUED(250, 10_000),
    /** As {@link #QUEUED}, with a delay so short that the connection can last until the retry. */
    RETRYING_SOON(250, 30_000),
    /** It can be in its handshake, between two steps of a sync, or that of a live client. */
    OTHER(2_000, 30_000),
    /** Its token was not a tablet's. A revoke must not wait behind a storm's handshakes. */
    ADMIN(2_000, 600_000);

    /** No connection is evicted sooner. */
    private final long minIdleNanos;

    /** The connection counts as having been idle for this much less. */
    private final long advantageNanos;

    State(long minIdleMillis, long advantageMillis) {
      minIdleNanos = TimeUnit.MILLISECONDS.toNanos(minIdleMillis);
      advantageNanos = TimeUnit.MILLISECONDS.toNanos(advantageMillis);
    }
  }

  private final EventExecutor executor;
  private final ConnectionLimit limit;
  private final Map<State, SequencedMap<HttpConnection, Long>> idleSinceNanos =
      new EnumMap<>(State.class);
  private final AtomicBoolean isEvictionScheduled = new AtomicBoolean();

  IdleConnections(EventExecutor executor, ConnectionLimit limit) {
    this.executor = executor;
    this.limit = limit;
    for (State state : State.values()) {
      idleSinceNanos.put(state, new LinkedHashMap<>());
    }
  }

  /** Records that {@code connection} is idle from now on or, if {@code state} is null, is not. */
  void updateState(HttpConnection connection, @Nullable State previous, @Nullable State state) {
    if (previous != null) {
      getConnections(previous).remove(connection);
    }
    if (state != null) {
      getConnections(state).put(connection, System.nanoTime());
    }
  }

  /** Evicts connections until the node is within its limit. Any thread may call this method. */
  void scheduleEviction() {
    if (isEvictionScheduled.compareAndSet(false, true)) {
      executor.execute(this::evictConnections);
    }
  }

  private void evictConnections() {
    isEvictionScheduled.set(false);
    while (limit.isExceeded()) {
      HttpConnection victim = findVictim();
      if (victim == null) {
        if (isEvictionScheduled.compareAndSet(false, true)) {
          executor.schedule(this::evictConnections, RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
        return;
      }
      victim.evictConnection();
    }
  }

  private @Nullable HttpConnection findVictim() {
    long nowNanos = System.nanoTime();
    HttpConnection victim = null;
    long maxIdleNanos = Long.MIN_VALUE;
    for (State state : State.values()) {
      Map.Entry<HttpConnection, Long> oldest = getConnections(state).firstEntry();
      long idleNanos = oldest == null ? 0 : nowNanos - oldest.getValue();
      if (oldest != null
          && idleNanos >= state.minIdleNanos
          && idleNanos - state.advantageNanos > maxIdleNanos) {
        victim = oldest.getKey();
        maxIdleNanos = idleNanos - state.advantageNanos;
      }
    }
    return victim;
  }

  private SequencedMap<HttpConnection, Long> getConnections(State state) {
    return requireNonNull(idleSinceNanos.get(state));
  }
}
