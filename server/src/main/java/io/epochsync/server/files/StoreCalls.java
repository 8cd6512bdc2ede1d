package io.epochsync.server.files;

import io.epochsync.consensus.runtime.Failures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests' calls of the file store on threads of their own. Each call has a thread and
 * holds at most one chunk or document, and a call beyond them is refused at once. So an outage of
 * the store delays nothing else. Thread-safe.
 */
public final class StoreCalls implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreCalls.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("files", true));
  private final int maxCallCount;
  private final Duration timeout;
  private final Semaphore permits;
  private final Counter failures;
  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());

  /** Work that may block. */
  public interface Call<T> {
    T run() throws IOException;
  }

  StoreCalls(int maxCallCount, Duration timeout, MeterRegistry registry) {
    this.maxCallCount = maxCallCount;
    this.timeout = timeout;
    permits = new Semaphore(maxCallCount);
    failures = registry.counter("epochsync.file.store.failures");
  }

  /** The result fails with status 503 if the store fails or the timeout passes. */
  public <T> CompletableFuture<T> runCall(Call<T> call) {
    return runCall(call, CompletableFuture::completedFuture);
  }

  /** As {@link #runCall(Call)}, but the call counts until {@code consumer} has completed too. */
  public <T, R> CompletableFuture<R> runCall(
      Call<T> call, Function<T, CompletableFuture<R>> consumer) {
    if (!permits.tryAcquire()) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "the node has " + maxCallCount + " calls of the file store in progress");
    }
    CompletableFuture<T> execution =
        CompletableFuture.supplyAsync(() -> runUnchecked(call), executor);
    CompletableFuture<R> result =
        execution
            .copy()
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(
                failure -> CompletableFuture.failedFuture(classifyFailure(failure)))
            .thenCompose(consumer);
    CompletableFuture.allOf(execution, result).whenComplete((_, _) -> permits.release());
    return result;
  }

  /** Counts a failure of the store, and logs it unless another was logged just before. */
  void recordFailure(Throwable failure) {
    failures.increment();
    long dueNanos = nextLogNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos >= 0
        && nextLogNanos.compareAndSet(dueNanos, nowNanos + LOG_INTERVAL_NANOS)) {
      LOGGER.warn("a call of the file store failed: {}", failure.toString());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Throwable classifyFailure(Throwable failure) {
    Throwable cause = Failures.unwrap(failure);
    if (!(cause instanceof IOException || cause instanceof TimeoutException)) {
      return cause;
    }
    recordFailure(cause);
    return new ApiException(
        ErrorCode.UNAVAILABLE, "the file store has failed; the node's log has the cause");
  }

  private static <T> T runUnchecked(Call<T> call) {
    try {
      return call.run();
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
