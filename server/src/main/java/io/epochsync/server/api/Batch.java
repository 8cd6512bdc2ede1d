package io.epochsync.server.api;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.access.Target;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.http.Router;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Parameters;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code POST /v1/admin/batch}. Teams are created first. The other calls form one
 * sequence per user or patient, and a bounded number of sequences run at a time. Each call is
 * authorized by itself when it starts. Its steps run on worker threads.
 */
final class Batch {
  private static final int MAX_REQUESTS = 5000;

  /** All of them must finish within one request timeout, even if their patients are large. */
  private static final int MAX_CONCURRENT_CALLS = 512;

  /** Beyond this total, a refusal loses its lists, each of which can name a whole group. */
  private static final int MAX_DETAILED_BYTES = 4 << 20;

  private final AdminService service;
  private final Executor workers;
  private final Response[] responses;
  private final List<Queue<Call>> teamCreations = new ArrayList<>();
  private final Map<Target, Queue<Call>> callsByTarget = new LinkedHashMap<>();

  private final AtomicLong responseBytes = new AtomicLong();
  private volatile boolean hasUnfinishedTeamCreation;

  /** {@code refusal} is the error of a legal hold that has the wrong method. */
  private record Call(int index, Request request, @Nullable ApiException refusal) {}

  private Batch(int requestCount, AdminService service, Executor workers) {
    this.service = service;
    this.workers = workers;
    responses = new Response[requestCount];
  }

  static Route createRoute(
      List<Route> permittedRoutes, Supplier<AdminService> service, Executor workers) {
    Router router = new Router(permittedRoutes);
    return Route.create(
            "POST /v1/admin/batch",
            request -> runBatch(request, router, service, workers),
            Permission.ACCESS,
            Permission.PURGE,
            Permission.LEGAL_HOLD,
            Permission.WRITE,
            Permission.REVIEW)
        .withOptions(Route.Option.RESERVES_KEY);
  }

  private static CompletableFuture<Response> runBatch(
      Request request, Router router, Supplier<AdminService> service, Executor workers) {
    List<Parameters> elements =
        request
            .parseBody("requests")
            .getObjects("requests", MAX_REQUESTS, "method", "path", "body");
    Batch batch = new Batch(elements.size(), service.get(), workers);
    for (int index = 0; index < elements.size(); index++) {
      Parameters element = elements.get(index);
      try {
        Router.Match match;
        ApiException refusal = null;
        try {
          match = router.findRoute(element.getString("method"), element.getString("path"));
        } catch (ApiException error) {
          match = findLegalHoldRoute(router, element.getString("path"), error);
          refusal = error;
        }
        Request part =
            new Request(
                match,
                request.principal(),
                "",
                "",
                null,
                element.getJson("body"),
                request.getCall().createPart(index),
                request.isAbandoned(),
                request.bulkPushRefusal());
        // The refusal of a legal hold must stop the sequence of its patient, so it occurs there.
        if (!placesLegalHold(part)) {
          match.route().authorize(requireNonNull(request.principal()));
        }
        batch.addCall(new Call(index, part, refusal));
      } catch (ApiException error) {
        batch.responses[index] =
            Response.createProblem(
                error.getCode() == ErrorCode.NOT_FOUND
                    ? new ApiException(
                        ErrorCode.NOT_FOUND,
                        "method and path must name a team, member, device, assignment, purge or review call, such as PUT /v1/admin/teams/north")
                    : error);
      }
    }
    List<Queue<Call>> sequences = batch.sortSequences();
    return batch
        .reserveKey(request.getCall())
        .thenComposeAsync(_ -> batch.runSequences(batch.teamCreations), workers)
        .thenComposeAsync(_ -> batch.runSequences(sequences), workers)
        .thenApplyAsync(_ -> batch.encodeResponses(requireNonNull(request.principal())), workers);
  }

  private CompletableFuture<Void> reserveKey(AdminCall batchCall) {
    if (batchCall.key() == null) {
      return CompletableFuture.allOf();
    }
    boolean hasRemoval =
        callsByTarget.values().stream()
            .flatMap(Queue::stream)
            .anyMatch(
                call -> call.request.match().route().options().contains(Route.Option.IS_REMOVAL));
    return service.reserveKey(hasRemoval ? batchCall.markRemoval() : batchCall);
  }

  private void addCall(Call call) {
    Target target = AccessRoutes.findTarget(call.request);
    if (target == null) {
      teamCreations.add(new ArrayDeque<>(List.of(call)));
    } else {
      callsByTarget.computeIfAbsent(target, _ -> new ArrayDeque<>(1)).add(call);
    }
  }

  /** Calls that run at the same time in one directory share its log entries and messages. */
  private List<Queue<Call>> sortSequences() {
    return callsByTarget.keySet().stream()
        .sorted(Comparator.comparingInt(service::getDirectoryPartition))
        .map(target -> requireNonNull(callsByTarget.get(target)))
        .toList();
  }

  private CompletableFuture<Void> runSequences(Collection<Queue<Call>> sequences) {
    Queue<Queue<Call>> pendingSequences = new ConcurrentLinkedQueue<>(sequences);
    CompletableFuture<?>[] runners =
        new CompletableFuture<?>[Math.min(sequences.size(), MAX_CONCURRENT_CALLS)];
    for (int index = 0; index < runners.length; index++) {
      runners[index] = new CompletableFuture<>();
      runNextCall(new ArrayDeque<>(0), pendingSequences, runners[index]);
    }
    return CompletableFuture.allOf(runners);
  }

  /** Runs the rest of {@code current} and then further sequences, one call at a time. */
  private void runNextCall(
      Queue<Call> current, Queue<Queue<Call>> pendingSequences, CompletableFuture<?> runner) {
    Queue<Call> sequence = current.isEmpty() ? pendingSequences.poll() : current;
    if (sequence == null) {
      runner.complete(null);
      return;
    }
    Call call = sequence.remove();
    service
        .authorizeUser(call.request.getActor())
        .thenComposeAsync(_ -> runCall(call, !sequence.isEmpty()), workers)
        .exceptionally(Response::createProblem)
        .thenAcceptAsync(
            response -> {
              responses[call.index] = limitResponse(response);
              if (isUnfinished(response) || isFailedLegalHold(call.request, response)) {
                if (AccessRoutes.findTarget(call.request) == null) {
                  hasUnfinishedTeamCreation = true;
                }
                skipCalls(sequence, response);
              }
              runNextCall(sequence, pendingSequences, runner);
            },
            workers);
  }

  /** A refusal is stored before a successor runs, so that no repeat runs the two in reverse. */
  private CompletableFuture<Response> runCall(Call call, boolean hasSuccessor) {
    if (call.refusal != null) {
      throw call.refusal;
    }
    Request request = call.request;
    Principal principal = requireNonNull(request.principal());
    // A token that has the scope and has expired since the start must get 503, and not 401.
    if (placesLegalHold(request) && !principal.permissions().contains(Permission.LEGAL_HOLD)) {
      request.match().route().authorize(principal);
    }
    return invokeHandler(request)
        .thenComposeAsync(
            response -> {
              int status = response.status();
              if (status == ErrorCode.NOT_FOUND.getHttpStatus() && hasUnfinishedTeamCreation) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the call was not run, because it may need a team whose creation has not finished");
              }
              if (!dependsOnState(status) || !hasSuccessor || !hasResultInDirectory(request)) {
                return completedFuture(response);
              }
              return service
                  .recordRefusal(
                      request.getCall(), requireNonNull(AccessRoutes.findTarget(request)))
                  .thenComposeAsync(
                      isRefused -> isRefused ? completedFuture(response) : invokeHandler(request),
                      workers);
            },
            workers);
  }

  /** Encodes the body now, so that only the counted bytes stay in memory. */
  private Response limitResponse(Response response) {
    byte[] whole = response.body().get();
    byte[] body =
        responseBytes.addAndGet(whole.length) > MAX_DETAILED_BYTES
                && response.contentType().equals(Response.PROBLEM_JSON)
            ? Documents.shortenProblem(whole)
            : whole;
    return new Response(response.status(), response.contentType(), "", () -> body);
  }

  private static CompletableFuture<Response> invokeHandler(Request request) {
    Route.Handler handler = (Route.Handler) request.match().route().action();
    return completedFuture(request)
        .thenCompose(handler::handleRequest)
        .exceptionally(Response::createProblem);
  }

  static boolean dependsOnState(int status) {
    return status == ErrorCode.NOT_FOUND.getHttpStatus()
        || status == ErrorCode.CONFLICT.getHttpStatus();
  }

  /** Returns the legal hold that a call with {@code path} can mean, or throws {@code refusal}. */
  static Router.Match findLegalHoldRoute(Router router, String path, ApiException refusal) {
    Router.Match match;
    try {
      match = router.findRoute("PUT", path.split("\\?", 2)[0]);
    } catch (ApiException _) {
      throw refusal;
    }
    if (!placesLegalHold(match.route())) {
      throw refusal;
    }
    return match;
  }

  static boolean placesLegalHold(Request request) {
    return placesLegalHold(request.match().route());
  }

  private static boolean placesLegalHold(Route route) {
    return route.method().equals("PUT") && route.segments().getLast().equals("legal-hold");
  }

  /** Returns whether a later purge could erase data that {@code request} was to protect. */
  private static boolean isFailedLegalHold(Request request, Response response) {
    return placesLegalHold(request)
        && response.status() != HTTP_OK
        && !dependsOnState(response.status());
  }

  /** A held write itself remembers the decisions on it. */
  private static boolean hasResultInDirectory(Request request) {
    Route route = request.match().route();
    return request.getCall().key() != null
        && route.isAdminChange()
        && !route.segments().contains("held");
  }

  /** Returns whether a repeat of the batch can still run the call that got {@code response}. */
  private static boolean isUnfinished(Response response) {
    return response.status() >= HTTP_INTERNAL_ERROR
        || response.status() == ErrorCode.FORBIDDEN.getHttpStatus();
  }

  /** Otherwise a repeat of the batch would run the failed call after those that follow it. */
  private void skipCalls(Queue<Call> sequence, Response failure) {
    Response skipped =
        failure.status() == ErrorCode.FORBIDDEN.getHttpStatus()
            ? failure
            : Response.createProblem(
                new ApiException(
                    isUnfinished(failure) ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
                    "the call was not run, because an earlier call for its user or patient got status "
                        + failure.status()));
    sequence.forEach(call -> responses[call.index] = skipped);
    sequence.clear();
  }

  private Response encodeResponses(Principal principal) {
    if (principal.isExpired() && Arrays.stream(responses).anyMatch(Batch::isUnfinished)) {
      // A caller repeats the batch after this status, and then renews its token.
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "the token expired before the batch finished; repeat it");
    }
    byte[] body =
        Arrays.stream(responses)
            .map(
                response ->
                    "{\"status\":"
                        + response.status()
                        + ",\"body\":"
                        + new String(response.body().get(), StandardCharsets.UTF_8)
                        + "}")
            .collect(Collectors.joining(",", "{\"responses\":[", "]}"))
            .getBytes(StandardCharsets.UTF_8);
    return Response.createJson(() -> body);
  }
}
