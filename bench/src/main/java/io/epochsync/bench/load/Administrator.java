package io.epochsync.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.report.Violation;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.ResponseDecoder;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The administrator's calls. Each blocks until it is acknowledged. Thread-safe. */
final class Administrator {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PREFIX = "/v1/admin/";

  private final LoadContext context;
  private final ConnectionPool pool;
  private final String token;

  Administrator(LoadContext context, ConnectionPool pool) {
    this.context = context;
    this.pool = pool;
    token = context.getToken(Names.ADMINISTRATOR);
  }

  static String getTeamPath(int team) {
    return PREFIX + "teams/" + Names.formatTeam(team);
  }

  static String getMemberPath(int team, int tablet) {
    return getTeamPath(team) + "/members/" + Names.formatUser(tablet);
  }

  /** Sends one batch with a PUT of each path, and repeats it until all of them have succeeded. */
  void putAll(List<String> paths) {
    Request request =
        createRequest(
            HttpMethod.POST,
            PREFIX + "batch",
            Map.of(
                "requests",
                paths.stream().map(path -> Map.of("method", "PUT", "path", path)).toList()));
    context.sendCall(
        pool,
        context.rotateUrls(paths.hashCode()),
        new Call() {
          @Override
          public Request startAttempt() {
            return request;
          }

          @Override
          public @Nullable Problem finishAttempt(Response response) {
            return response.problem() != null
                ? response.problem()
                : parseJson(response)
                    .path("responses")
                    .valueStream()
                    .filter(result -> result.path("status").asInt() != 200)
                    .findFirst()
                    .map(
                        result ->
                            ResponseDecoder.decodeProblem(
                                result.path("status").asInt(),
                                null,
                                encodeJson(result.path("body"))))
                    .orElse(null);
          }
        });
  }

  /** Imports {@code patientCount} JSON lines at the leader of {@code team}. */
  void importPatients(int team, byte[] lines, int patientCount) {
    AtomicInteger attemptCount = new AtomicInteger();
    JsonNode result =
        parseJson(
            context.sendCall(
                pool,
                context.getReplicas(team),
                () -> {
                  attemptCount.incrementAndGet();
                  return new Request(
                      HttpMethod.POST,
                      PREFIX + "import",
                      token,
                      "application/x-ndjson",
                      lines,
                      null);
                }));
    int createdCount = result.path("created").asInt();
    if (createdCount + result.path("existing").asInt() != patientCount) {
      throw new ViolationException(
          Violation.INVALID_RESPONSE,
          "an import of " + patientCount + " patients returned " + result);
    }
    if (createdCount == 0 && attemptCount.get() == 1) {
      throw new IllegalArgumentException(
          "the cluster already holds patients of "
              + Names.formatTeam(team)
              + "; a run needs an empty cluster");
    }
  }

  /** Sends {@code operation}, and returns the time of its acknowledgement. */
  long sendOperation(AccessOperation operation) {
    // The source version keeps a delayed attempt from undoing a later operation on the same target.
    int sourceVersion = operation.id() + 1;
    Request request =
        switch (operation.action()) {
          case REASSIGN ->
              createRequest(
                  HttpMethod.PUT,
                  PREFIX + "patients/" + Names.formatPatient(operation.target()) + "/teams",
                  Map.of(
                      "teams",
                      Arrays.stream(operation.teams()).mapToObj(Names::formatTeam).toList(),
                      "sourceVersion",
                      sourceVersion));
          case PURGE ->
              createRequest(
                  HttpMethod.POST,
                  PREFIX + "purges",
                  Map.of("scope", "patient", "patient", Names.formatPatient(operation.target())));
          case GRANT_MEMBERSHIP, REVOKE_MEMBERSHIP ->
              createRequest(
                  operation.action() == Workload.AccessAction.GRANT_MEMBERSHIP
                      ? HttpMethod.PUT
                      : HttpMethod.DELETE,
                  getMemberPath(operation.team(), operation.target()),
                  Map.of("sourceVersion", sourceVersion));
        };
    return context
        .sendCall(pool, context.rotateUrls(operation.id()), () -> request)
        .receivedMicros();
  }

  void truncateHistory(Instant before) {
    context.sendCall(
        pool,
        context.urls,
        () ->
            createRequest(
                HttpMethod.POST, PREFIX + "truncate", Map.of("before", before.toString())));
  }

  void startSweep() {
    context.sendCall(
        pool,
        context.urls,
        () -> createRequest(HttpMethod.POST, PREFIX + "erasure-sweeps", Map.of()));
  }

  /** The first page has only the newest purge, so that polling adds almost no load. */
  boolean areAllPurgesErased() {
    JsonNode page = listPurges("limit=1");
    while (page.path("purges")
        .valueStream()
        .allMatch(purge -> purge.path("status").asText().equals("erased"))) {
      if (!page.path("next").isTextual()) {
        return true;
      }
      page =
          listPurges(
              "limit=1000&after="
                  + URLEncoder.encode(page.path("next").asText(), StandardCharsets.UTF_8));
    }
    return false;
  }

  private JsonNode listPurges(String query) {
    return parseJson(
        context.sendCall(
            pool, context.urls, () -> Request.createGet(PREFIX + "purges?" + query, token)));
  }

  private Request createRequest(HttpMethod method, String path, Map<String, ?> body) {
    return Request.createJson(method, path, token, encodeJson(JSON.valueToTree(body)));
  }

  private static byte[] encodeJson(JsonNode value) {
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static JsonNode parseJson(Response response) {
    try {
      return JSON.readTree(response.body());
    } catch (IOException error) {
      throw new ViolationException(
          Violation.INVALID_RESPONSE,
          "the response to an administrator's call is not JSON: " + error.getMessage());
    }
  }
}
