package io.epochsync.bench.extreme;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.bench.load.TokenIssuer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends JSON calls to the nodes in turn, and repeats each until it is decided. Thread-safe. */
public final class ApiClient {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int BATCH_SIZE = 1_000;

  final String adminToken;

  private final HttpClient http;
  private final List<String> urls;
  private final TokenIssuer tokens;
  private final AtomicInteger requestCount = new AtomicInteger();

  record Reply(int status, JsonNode body) {}

  /** Each node in {@code urls} must have a replica of every partition. */
  public ApiClient(HttpClient http, List<String> urls, TokenIssuer tokens) {
    this.http = http;
    this.urls = urls;
    this.tokens = tokens;
    adminToken = tokens.createAdminToken("extreme");
  }

  static void checkEqual(String name, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "%.300s is %.300s, expected %.300s".formatted(name, actual, expected));
    }
  }

  static String formatJson(Object value) {
    return JSON.valueToTree(value).toString();
  }

  /** Returns an element of a batch. {@code path} is relative to {@code /v1/admin/}. */
  static Object createCall(String method, String path, @Nullable Object body) {
    return JSON.createObjectNode()
        .put("method", method)
        .put("path", "/v1/admin/" + path)
        .set("body", JSON.valueToTree(body));
  }

  String createToken(String user, String device) {
    return tokens.createDeviceToken(user, device);
  }

  /** Sends {@code body} as JSON, or unchanged if it is a string. */
  Reply sendRequest(String token, String method, String path, Object body) {
    String text = body instanceof String literal ? literal : formatJson(body);
    long startNanos = System.nanoTime();
    Object lastFailure;
    try {
      do {
        String url = urls.get(requestCount.getAndIncrement() % urls.size());
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(text))
                .timeout(CALL_TIMEOUT)
                .build();
        try {
          var response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
          Reply reply = new Reply(response.statusCode(), JSON.readTree(response.body()));
          if (reply.status != 503 && !hasUndecidedPart(reply.body)) {
            return reply;
          }
          lastFailure = reply;
        } catch (IOException error) {
          lastFailure = error;
        }
        Thread.sleep(RETRY_DELAY);
      } while (System.nanoTime() - startNanos < CALL_TIMEOUT.toNanos());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the run was interrupted");
    }
    throw new IllegalStateException(
        "%s %.100s is undecided after %d s: %.300s"
            .formatted(method, path, CALL_TIMEOUT.toSeconds(), lastFailure));
  }

  /** Returns the body of the response, whose status must be 200. */
  JsonNode callApi(String token, String method, String path, Object body) {
    Reply reply = sendRequest(token, method, path, body);
    if (reply.status != 200) {
      throw new IllegalStateException("%s %s returned %.300s".formatted(method, path, reply));
    }
    return reply.body;
  }

  JsonNode callAdmin(String method, String path, Object body) {
    return callApi(adminToken, method, "admin/" + path, body);
  }

  /** Runs {@code calls} in batches. Each must succeed. */
  void runCalls(List<?> calls) {
    calls.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).forEach(this::runBatch);
  }

  void runBatch(List<?> calls) {
    for (JsonNode response :
        callAdmin("POST", "batch", Map.of("requests", calls)).path("responses")) {
      checkEqual("the status of " + response, response.path("status").asInt(), 200);
    }
  }

  /** Pushes {@code mutations}. The reason of each, or else its status, must be {@code expected}. */
  void pushMutations(String token, List<?> mutations, String expected) {
    JsonNode results =
        callApi(token, "POST", "push", Map.of("mutations", mutations)).path("results");
    checkEqual("the number of results", results.size(), mutations.size());
    for (JsonNode result : results) {
      String outcome = result.path(result.hasNonNull("reason") ? "reason" : "status").asText();
      checkEqual("the outcome of " + result, outcome, expected);
    }
  }

  /** Returns the array {@code member} of all pages. {@code path} must have a query. */
  List<JsonNode> listItems(String path, String member) {
    List<JsonNode> items = new ArrayList<>();
    JsonNode page = callAdmin("GET", path, "");
    page.path(member).forEach(items::add);
    while (page.hasNonNull("next")) {
      page = callAdmin("GET", path + "&after=" + page.path("next").asText(), "");
      page.path(member).forEach(items::add);
    }
    return items;
  }

  private static boolean hasUndecidedPart(JsonNode body) {
    return body.path("results")
            .valueStream()
            .anyMatch(
                result ->
                    result.path("status").asText().equals("retry")
                        && !result.path("reason").asText().endsWith("_quota"))
        || body.path("responses")
            .valueStream()
            .anyMatch(response -> response.path("status").asInt() == 503);
  }
}
