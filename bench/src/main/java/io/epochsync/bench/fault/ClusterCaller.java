package io.epochsync.bench.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.bench.fault.HistoryEntry.FailedCall;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.net.RunClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Sends each call to random nodes until one gives a final answer. A slow attempt stays in flight
 * while the next one starts, so the cluster receives concurrent and delayed duplicates.
 * Thread-safe.
 */
final class ClusterCaller implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int HEDGE_DELAY_MILLIS = 500;
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final int MAX_CONNECTIONS_PER_NODE = 1024;

  private final List<String> urls;
  private final RunClock clock;
  private final HistoryFile history;
  private final ConnectionPool pool;
  private final long deadlineMicros;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** Interprets one attempt, on that attempt's thread. */
  interface AttemptHandler {
    boolean isFinal(String url, long startMicros, Response response);
  }

  ClusterCaller(
      List<String> urls,
      Connector connector,
      RunClock clock,
      HistoryFile history,
      long deadlineMicros) {
    this.urls = urls;
    this.clock = clock;
    this.history = history;
    this.deadlineMicros = deadlineMicros;
    pool = new ConnectionPool(connector, Link.createUnconstrained(), MAX_CONNECTIONS_PER_NODE);
  }

  static int drawInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  static <T> T drawElement(List<T> elements) {
    return elements.get(drawInt(elements.size()));
  }

  static JsonNode parseJson(byte[] body) {
    try {
      return JSON.readTree(body);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static byte[] formatJson(Object body) {
    return JSON.valueToTree(body).toString().getBytes(StandardCharsets.UTF_8);
  }

  String drawUrl() {
    return drawElement(urls);
  }

  long getMicros() {
    return clock.getMicros();
  }

  void sleepMillis(long millis) {
    clock.sleepMicros(millis * 1000);
  }

  void recordEntry(HistoryEntry entry) {
    history.appendEntry(entry);
  }

  /** Runs {@code task} on its own thread, and records an exception as a {@link FailedCall}. */
  CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (RuntimeException error) {
            recordEntry(new FailedCall(getMicros(), error.toString()));
          }
        },
        executor);
  }

  void checkDeadline(String path) {
    if (getMicros() > deadlineMicros) {
      throw new IllegalStateException(path + " had no final answer within the recovery timeout");
    }
  }

  /** Returns the first response that is not a transient failure. */
  Response sendCall(Request request) {
    return sendCall(
        request,
        (_, _, response) -> response.problem() == null || !response.problem().isTransient());
  }

  Response sendCall(Request request, AttemptHandler handler) {
    BlockingQueue<Optional<Response>> responses = new LinkedBlockingQueue<>();
    for (int index = drawInt(urls.size()); ; index++) {
      checkDeadline(request.path());
      String url = urls.get(index % urls.size());
      startTask(
          () -> {
            long startMicros = getMicros();
            Response response = pool.exchange(url, request);
            boolean isFinal = handler.isFinal(url, startMicros, response);
            responses.add(isFinal ? Optional.of(response) : Optional.empty());
          });
      Optional<Response> response = awaitResponse(responses);
      if (response.isPresent()) {
        return response.get();
      }
    }
  }

  /** Fails the attempts that are still in flight, and waits until they are recorded. */
  @Override
  public void close() {
    pool.close();
    executor.close();
  }

  private Optional<Response> awaitResponse(BlockingQueue<Optional<Response>> responses) {
    try {
      Optional<Response> response = responses.poll(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      while (response != null && response.isEmpty()) {
        response = responses.poll(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
      return response == null ? Optional.empty() : response;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the run was interrupted");
    }
  }
}
