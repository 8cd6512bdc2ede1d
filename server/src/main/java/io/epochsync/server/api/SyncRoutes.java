package io.epochsync.server.api;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.cluster.api.WriteCost;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PullRequest;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Parameters;
import io.epochsync.server.json.Push;
import io.epochsync.server.json.PushFormat;
import io.epochsync.server.policy.WritePolicy;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The calls of tablets. */
final class SyncRoutes {
  private static final int MAX_WAIT_SECONDS = 300;
  private static final Pattern CLIENT_NAME = Pattern.compile("[ -~]{1,64}");

  private final Supplier<SyncService> service;
  private final Supplier<WritePolicy> policy;
  private final Executor workers;
  private final Map<MutationResult.Status, Counter> mutationCounters =
      new EnumMap<>(MutationResult.Status.class);

  SyncRoutes(
      Supplier<SyncService> service,
      Supplier<WritePolicy> policy,
      MeterRegistry registry,
      Executor workers) {
    this.policy = policy;
    this.workers = workers;
    this.service = service;
    for (MutationResult.Status status : MutationResult.Status.values()) {
      mutationCounters.put(
          status, registry.counter("epochsync.mutations", "status", status.getWireName()));
    }
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
                "POST /v1/push?queuedSeconds",
                this::pushMutations,
                Permission.DEVICE,
                Permission.WRITE)
            .withOptions(Route.Option.CHECKS_HISTORY, Route.Option.DEFERS_LONG_WORK),
        Route.create("POST /v1/writes/status", this::readWriteStatuses, Permission.DEVICE),
        Route.createGated(
                "POST /v1/teams/{team}/pull?queuedSeconds", this::pullPages, Permission.DEVICE)
            .withOptions(Route.Option.ACCEPTS_EXPIRED_TOKEN),
        Route.create("GET /v1/teams", this::listTeams, Permission.DEVICE));
  }

  /** The policy is the node's own file, so this route needs no cluster. */
  Route createPolicyRoute() {
    return Route.create(
        "GET /v1/policy",
        this::readPolicy,
        Permission.DEVICE,
        Permission.READ,
        Permission.CLUSTER,
        Permission.REVIEW);
  }

  private CompletableFuture<Response> readPolicy(Request request) {
    Set<String> roles = requireRoles(request);
    return CompletableFuture.completedFuture(
        Response.createJson(() -> policy.get().encodeDocument(roles)));
  }

  private static Set<String> requireRoles(Request request) {
    return Objects.requireNonNull(request.principal()).roles().requireNames();
  }

  /** Runs on the thread that has parsed {@code push}, which must not be a state thread. */
  private Push attachGuards(Request request, Push push) {
    WritePolicy current = policy.get();
    if (!current.hasRules() || request.findAdministrator() != null) {
      return push;
    }
    Set<String> roles = requireRoles(request);
    return push.mapMutations(mutation -> current.attachGuards(mutation, roles));
  }

  private CompletableFuture<Response> listTeams(Request request) {
    return service
        .get()
        .listTeams(request.getCaller())
        .thenApply(teams -> Response.createJson(() -> Documents.encodeTeamRoutes(teams)));
  }

  private CompletableFuture<Response> pushMutations(Request request) {
    RequestDeadline deadline = service.get().createPushDeadline(request.isAbandoned());
    if (request.body().length > WriteCost.MAX_LIVE_BODY_BYTES) {
      return pushInBulk(request, deadline);
    }
    return getFormat(request)
        .parseIfShort(request.body(), WriteCost.MAX_LIVE_MUTATIONS)
        .map(push -> attachGuards(request, push))
        .filter(push -> !WriteCost.of(push.mutations()).isBulk())
        .map(push -> executePush(request, push, deadline))
        .orElseGet(() -> pushInBulk(request, deadline));
  }

  private CompletableFuture<Response> pushInBulk(Request request, RequestDeadline deadline) {
    ApiException refusal = request.bulkPushRefusal().get();
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    // The worker also starts the push, which walks the mutations while they are in its cache.
    return service
        .get()
        .admitBulkPush(
            request.getCaller(),
            getFormat(request).guessFirstTeam(request.body()),
            getFormat(request).estimateJsonBytes(request.body()),
            deadline,
            queued ->
                CompletableFuture.supplyAsync(
                    () ->
                        executePush(
                            request,
                            attachGuards(request, getFormat(request).parse(request.body())),
                            queued),
                    workers))
        .thenCompose(response -> response);
  }

  private CompletableFuture<Response> executePush(
      Request request, Push push, RequestDeadline deadline) {
    // An empty push probes whether the cluster is open, so it gets the same refusals.
    CompletableFuture<List<MutationResult>> call =
        service.get().push(request.getCaller(), push.mutations(), deadline);
    PushFormat format = getFormat(request);
    return call.thenApply(
        results ->
            new Response(
                200,
                format.getMediaType(),
                "",
                () -> {
                  countResults(push, results);
                  return format.encodeResults(push, results);
                }));
  }

  private static PushFormat getFormat(Request request) {
    return PushFormat.select(request.contentType());
  }

  private void countResults(Push push, List<MutationResult> results) {
    int[] counts = new int[mutationCounters.size()];
    for (MutationResult result : push.addRejections(results)) {
      counts[result.status().ordinal()]++;
    }
    mutationCounters.forEach((status, counter) -> counter.increment(counts[status.ordinal()]));
  }

  private CompletableFuture<Response> readWriteStatuses(Request request) {
    List<WriteQuery> writes =
        request
            .parseBody("writes")
            .getObjects("writes", Limits.MAX_MUTATIONS_PER_PUSH, "patient", "key", "records")
            .stream()
            .map(SyncRoutes::parseWriteQuery)
            .toList();
    List<String> keys = writes.stream().map(WriteQuery::key).toList();
    return service
        .get()
        .readWriteStatuses(request.getCaller(), writes)
        .thenCompose(
            statuses ->
                service
                    .get()
                    .listAccessiblePatients(
                        request.getCaller(), selectAnsweredWrites(writes, statuses))
                    .thenApply(
                        patients ->
                            Response.createJson(
                                () -> Push.encodeStatuses(keys, statuses, patients))));
  }

  /** Leaves out the writes with {@code retry}, whose directory can be unreachable. */
  private static List<WriteQuery> selectAnsweredWrites(
      List<WriteQuery> writes, List<WriteStatus> statuses) {
    return IntStream.range(0, writes.size())
        .filter(
            index -> {
              MutationResult result = statuses.get(index).result();
              return result == null || result.status() != MutationResult.Status.RETRY;
            })
        .mapToObj(writes::get)
        .toList();
  }

  private static WriteQuery parseWriteQuery(Parameters write) {
    // A mutation cannot name more records than it has bytes.
    return new WriteQuery(
        write.getIdentifier("patient"),
        write.getIdentifier("key"),
        write.hasMember("records")
            ? write.getJoinedIdentifiers("records", Limits.MAX_MUTATION_BYTES)
            : "");
  }

  private static Caller identifyReader(Request request, Parameters body) {
    if (request.principal() == null) {
      if (!body.hasMember("cursor") || !body.hasMember("user") || !body.hasMember("device")) {
        throw new ApiException(
            ErrorCode.UNAUTHENTICATED,
            "a pull needs the header Authorization: Bearer, or else cursor, user and device");
      }
      return new Caller(
          body.getIdentity("user"), body.getIdentity("device"), false, Caller.NO_TOKEN);
    }
    if (body.hasMember("user") || body.hasMember("device")) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "user and device cannot be combined with a token");
    }
    String client = request.clientHeader();
    if (client != null && !CLIENT_NAME.matcher(client).matches()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          PullRequest.CLIENT_HEADER + " must have 1 to 64 printable ASCII characters");
    }
    return request.getCaller().withClient(client);
  }

  private static List<String> parsePatients(Parameters body, String member, int maxCount) {
    if (!body.hasMember(member)) {
      return List.of();
    }
    List<String> patients = body.getIdentifiersWithDuplicates(member, maxCount);
    if (patients.isEmpty() || new HashSet<>(patients).size() < patients.size()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, member + " must have at least one ID, and no duplicate");
    }
    return patients;
  }

  private void pullPages(Request request, ResponseChannel channel) {
    Parameters body =
        request.parseBody(
            "cursor",
            "from",
            "maxBytes",
            "waitSeconds",
            "follow",
            "store",
            "isErasurePending",
            "isSinglePage",
            "priorityPatients",
            "uploadPatients",
            "user",
            "device");
    Caller caller = identifyReader(request, body);
    if (body.hasMember("from")
        && (!body.getString("from").equals("head") || body.hasMember("cursor"))) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "from must be head, and cannot be combined with cursor");
    }
    if (body.getFlag("follow") && !request.acceptsFrames()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "follow needs Accept: " + Frame.MEDIA_TYPE + "; use waitSeconds with JSON");
    }
    if (body.getFlag("follow") && body.getFlag("isSinglePage")) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "follow cannot be combined with isSinglePage");
    }
    PullRequest pull =
        new PullRequest(
            request.getPathParameter("team"),
            body.findString("cursor"),
            body.hasMember("from"),
            (int)
                body.findInteger("maxBytes", Limits.MIN_PAGE_BYTES, Limits.MAX_PAGE_BYTES)
                    .orElse(Limits.DEFAULT_PAGE_BYTES),
            (int) body.findInteger("waitSeconds", 0, MAX_WAIT_SECONDS).orElse(0),
            body.getFlag("follow"),
            body.hasMember("store") ? body.getIdentifier("store") : null,
            body.getFlag("isErasurePending"),
            body.getFlag("isSinglePage"),
            parsePatients(body, "priorityPatients", Limits.MAX_PRIORITY_PATIENTS),
            parsePatients(body, "uploadPatients", Limits.MAX_UPLOAD_PATIENTS));
    if (pull.hasPriorityPatients()
        && (pull.follow() || pull.fromHead() || pull.waitSeconds() > 0)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "priorityPatients cannot be combined with follow, from or waitSeconds");
    }
    service.get().pull(caller, pull, selectEncoding(request), channel);
  }

  private static SyncService.PageEncoding selectEncoding(Request request) {
    if (request.acceptsOnlyOutdatedFrames()) {
      return SyncService.PageEncoding.OUTDATED;
    }
    if (request.acceptsBundles()) {
      return SyncService.PageEncoding.BUNDLED;
    }
    return request.acceptsFrames()
        ? SyncService.PageEncoding.BINARY
        : SyncService.PageEncoding.JSON;
  }
}
