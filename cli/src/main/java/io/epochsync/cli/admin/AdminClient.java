package io.epochsync.cli.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.client.routing.Backoff;
import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.routing.Route;
import io.epochsync.client.runtime.BaseUrls;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.core.model.Lists;
import io.epochsync.protocol.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Calls the administrator API. It follows a 421, and retries transient failures on the other nodes
 * until its timeout. All attempts of a call have one idempotency key, and each expires when the
 * client stops waiting for it. Thread-safe.
 */
final class AdminClient {
  private static final String PATH_PREFIX = "/v1/admin";

  private final HttpClient httpClient;
  private final List<String> baseUrls;
  private final TokenSource tokenSource;
  private final Duration timeout;
  private final Output output;
  private final PeerWatcher peerWatcher = new PeerWatcher(this::sendWatch);

  /** The index in {@link #baseUrls} of the node that answered last. */
  private volatile int preferredIndex;

  private volatile String token;

  /** How far the last node that refused a request as expired is ahead of this machine. */
  private volatile long clockOffsetMillis;

  /** Returns the current token, so that a command can run for longer than one token is valid. */
  interface TokenSource {
    String readToken() throws IOException;
  }

  /** A request that was refused, or that has failed until the timeout. */
  static final class RequestException extends IOException {
    final transient Problem problem;

    RequestException(String message, Problem problem) {
      super(message);
      this.problem = problem;
    }
  }

  AdminClient(
      HttpClient httpClient,
      List<String> baseUrls,
      TokenSource tokenSource,
      Duration timeout,
      Output output)
      throws IOException {
    this.output = output;
    this.httpClient = httpClient;
    this.baseUrls = baseUrls.stream().map(BaseUrls::requireSecure).toList();
    this.tokenSource = tokenSource;
    token = tokenSource.readToken();
    this.timeout = timeout;
  }

  /** Sends a request without a body. {@code path} is relative to {@code /v1/admin}. */
  JsonNode send(String method, String path) throws IOException {
    return send(method, path, "application/json", new byte[0]);
  }

  JsonNode send(String method, String path, Object body) throws IOException {
    return send(method, path, "application/json", Json.MAPPER.writeValueAsBytes(body));
  }

  JsonNode send(String method, String path, String contentType, byte[] body) throws IOException {
    return ExactJson.parseDocument(
        sendBytes(method, path, contentType, "application/json", body, List.of()));
  }

  /** Returns the response's body. It tries {@code preferredUrls} before the configured nodes. */
  byte[] sendBytes(
      String method,
      String path,
      String contentType,
      String accept,
      byte[] body,
      List<String> preferredUrls)
      throws IOException {
    return sendRequest(method, path, contentType, accept, body, preferredUrls).body();
  }

  /** Returns the time by a node's clock, rounded down to a second. */
  Instant readServerTime() throws IOException {
    String date =
        sendRequest(
                "GET", "/session", "application/json", "application/json", new byte[0], List.of())
            .headers()
            .firstValue("Date")
            .orElseThrow(() -> new IOException("the response to GET /session has no Date header"));
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from);
  }

  private HttpResponse<byte[]> sendRequest(
      String method,
      String path,
      String contentType,
      String accept,
      byte[] body,
      List<String> preferredUrls)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Accept", accept)
            .header("Content-Type", contentType)
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    List<String> nodes = new ArrayList<>(baseUrls);
    Collections.rotate(nodes, -preferredIndex);
    Route route =
        new Route(
            Lists.union(preferredUrls, nodes),
            new Backoff(new Backoff.Policy(100, 2000), Math::random));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean isTokenRenewed = false;
    Set<String> untrustedUrls = new HashSet<>();
    while (true) {
      String baseUrl = route.getBaseUrl();
      URI uri = URI.create(BaseUrls.requireSecure(baseUrl) + PATH_PREFIX + path);
      // A node that accepts the connection and never answers must leave time for another one.
      long attemptNanos =
          Math.clamp(
              deadlineNanos - System.nanoTime(), 1, timeout.toNanos() / Math.min(nodes.size(), 2));
      request.setHeader(
          "Request-Expires",
          Instant.now().plusMillis(clockOffsetMillis).plusNanos(attemptNanos).toString());
      String sentToken = token;
      request.setHeader("Authorization", "Bearer " + sentToken);
      Problem problem;
      try {
        CompletableFuture<HttpResponse<byte[]>> attempt =
            httpClient
                .sendAsync(request.uri(uri).build(), HttpResponse.BodyHandlers.ofByteArray())
                .orTimeout(attemptNanos, TimeUnit.NANOSECONDS);
        scheduleWatch(attempt, baseUrl, route.getReplicas());
        HttpResponse<byte[]> response = attempt.join();
        if (response.statusCode() == 200) {
          preferredIndex = Math.max(0, baseUrls.indexOf(baseUrl));
          return response;
        }
        problem =
            ResponseDecoder.decodeProblem(
                response.statusCode(),
                response.headers().firstValue("Retry-After").orElse(null),
                response.body());
        if (problem.hasCode(ErrorCode.REQUEST_EXPIRED)) {
          problem = adoptServerTime(Json.MAPPER.readTree(response.body()));
        }
      } catch (CompletionException e) {
        problem = describeFailure(baseUrl, requireNonNull(e.getCause()), untrustedUrls);
      }
      if (problem.hasCode(ErrorCode.UNAUTHENTICATED) && !isTokenRenewed) {
        isTokenRenewed = true;
        try {
          token = tokenSource.readToken();
        } catch (IOException | IllegalArgumentException e) {
          // The file can be empty or absent while it is being replaced.
          output.printDiagnostic("Cannot renew the token: " + e.getMessage());
        }
        if (!token.equals(sentToken)) {
          continue;
        }
      }
      long delayMillis = route.recordFailure(baseUrl, problem);
      if (!problem.isTransient()
          || deadlineNanos - System.nanoTime() < TimeUnit.MILLISECONDS.toNanos(delayMillis)) {
        throw new RequestException(
            method
                + " "
                + uri
                + " failed: "
                + problem
                + (problem.isTransient() && !method.equals("GET")
                    ? "; the outcome is unknown, and repeating the command is safe"
                    : ""),
            problem);
      }
      // An interrupted thread makes no further attempt.
      if (delayMillis > 0 && !Thread.currentThread().isInterrupted()) {
        output.printProgress("Retrying after a failure at " + baseUrl + ": " + problem);
      }
      sleepMillis(delayMillis);
    }
  }

  static void sleepMillis(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the command was interrupted");
    }
  }

  /** Fails {@code attempt} if one of {@code nodes} reports that {@code baseUrl} is unreachable. */
  private void scheduleWatch(CompletableFuture<?> attempt, String baseUrl, List<String> nodes) {
    CompletableFuture.delayedExecutor(PeerWatcher.ADMIN_SILENCE_MILLIS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!attempt.isDone()) {
                peerWatcher
                    .watchNode(baseUrl, nodes)
                    .thenAccept(
                        isUnreachable -> {
                          if (isUnreachable) {
                            attempt.completeExceptionally(
                                new IOException("the cluster cannot reach the node"));
                          } else {
                            scheduleWatch(attempt, baseUrl, nodes);
                          }
                        });
              }
            });
  }

  private CompletableFuture<byte[]> sendWatch(String baseUrl, String path) {
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(URI.create(BaseUrls.requireSecure(baseUrl) + path))
                .timeout(Duration.ofMillis(PeerWatcher.TIMEOUT_MILLIS))
                .build(),
            HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(HttpResponse::body);
  }

  /** Returns a transient failure, because the next attempt has an expiry on the node's clock. */
  private Problem adoptServerTime(JsonNode refusal) {
    clockOffsetMillis =
        Instant.parse(refusal.path("serverTime").asText()).toEpochMilli()
            - System.currentTimeMillis();
    return Problem.withoutResponse(refusal.path("detail").asText());
  }

  /** A certificate's failure is permanent only once {@code untrustedUrls} has every base URL. */
  private Problem describeFailure(String baseUrl, Throwable failure, Set<String> untrustedUrls)
      throws IOException {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        String detail =
            "the certificate of "
                + baseUrl
                + " is not trusted (see --authority-file): "
                + cause.getMessage();
        untrustedUrls.add(baseUrl);
        if (untrustedUrls.containsAll(baseUrls)) {
          throw new IOException(detail, failure);
        }
        return Problem.withoutResponse(detail);
      }
    }
    return Problem.withoutResponse(
        failure instanceof ConnectException ? "cannot connect" : "no response (" + failure + ")");
  }
}
