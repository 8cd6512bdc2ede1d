package io.epochsync.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.directory.Target;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.http.Router;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One run of {@code POST /v1/admin/batch}. Teams are created first. The other calls form one
 * sequence per user or patient, and a bounded number of sequences run at a time. Each call is
 * authorized by itself. Its steps run on worker threads.
 */
final class Batch {
  private static final int MAX_REQUESTS = 5000;

  /** All of them must finish within one request timeout, even if their patients are large. */
  private static final int MAX_CONCURRENT_CALLS = 512;

  private final Executor workers;
  private final Response[] responses;
  private final List<Queue<Call>> teamCreations = new ArrayList<>();
  private final Map<Target, Queue<Call>> callsByTarget = new LinkedHashMap<>();

  private record Call(int index, Request request) {}

  private Batch(int requestCount, Executor workers) {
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
        Permission.REVIEW);
  }

  private static CompletableFuture<Response> runBatch(
      Request request, Router router, Supplier<AdminService> service, Executor workers) {
    List<Parameters> elements =
        request
            .parseBody("requests")
            .getObjects("requests", MAX_REQUESTS, "method", "path", "body");
    Batch batch = new Batch(elements.size(), workers);
    for (int index = 0; index < elements.size(); index++) {
      Parameters element = elements.get(index);
      try {
        Router.Match match =
            router.findRoute(element.getString("method"), element.getString("path"));
        match.route().authorize(requireNonNull(request.principal()));
        batch.addCall(
            new Call(
                index,
                new Request(
                    match,
                    request.principal(),
                    "",
                    "",
                    null,
                    element.getJson("body"),
                    request.getCall().createPart(index),
                    request.isAbandoned())));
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
    List<Queue<Call>> sequences = batch.sortSequences(service.get());
    return batch
        .runSequences(batch.teamCreations)
        .thenComposeAsync(_ -> batch.runSequences(sequences), workers)
        .thenApplyAsync(_ -> batch.encodeResponses(), workers);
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
  private List<Queue<Call>> sortSequences(AdminService service) {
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
    Route.Handler handler = (Route.Handler) call.request.match().route().action();
    completedFuture(call.request)
        .thenCompose(handler::handleRequest)
        .exceptionally(Response::createProblem)
        .thenAcceptAsync(
            response -> {
              responses[call.index] = response;
              if (response.status() == ErrorCode.UNAVAILABLE.getHttpStatus()) {
                skipCalls(sequence);
              }
              runNextCall(sequence, pendingSequences, runner);
            },
            workers);
  }

  /** Otherwise a repeat of the batch would run the failed call after those that follow it. */
  private void skipCalls(Queue<Call> sequence) {
    Response skipped =
        Response.createProblem(
            new ApiException(
                ErrorCode.UNAVAILABLE,
                "the call was not run, because an earlier call for its user or patient got status 503"));
    sequence.forEach(call -> responses[call.index] = skipped);
    sequence.clear();
  }

  private Response encodeResponses() {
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
