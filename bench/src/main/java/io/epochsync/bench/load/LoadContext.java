package io.epochsync.bench.load;

import io.epochsync.bench.evidence.EvidenceRecorder;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.plan.Fleet;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.report.Violation;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.routing.Backoff;
import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.routing.Route;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.TeamRoute;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What all simulated clients of one process share: tokens, routes and the retry loop. Thread-safe.
 */
public final class LoadContext {
  private static final int ROUTE_REFRESH_CONCURRENCY = 32;

  /** With fewer, a request to a busy node of a large cluster would wait for another's response. */
  private static final int MIN_CONNECTIONS_PER_NODE = 4;

  final Plan plan;
  final Workload workload;
  final RunClock clock;
  final Tally tally;
  final EvidenceRecorder recorder;
  final Tasks tasks;
  final List<String> urls;
  private final TokenIssuer tokenIssuer;
  private final Map<Integer, String> tokens = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> replicasByTeam = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable String> lastRetryCause = new AtomicReference<>();

  public LoadContext(
      Plan plan,
      RunClock clock,
      Tally tally,
      EvidenceRecorder recorder,
      List<String> urls,
      TokenIssuer tokenIssuer) {
    this.plan = plan;
    this.workload = plan.getWorkload();
    this.clock = clock;
    this.tally = tally;
    this.recorder = recorder;
    this.tasks = new Tasks(clock, tally);
    this.urls = urls;
    this.tokenIssuer = tokenIssuer;
  }

  /** Creates a context with the tokens and routes of {@code base}, and separate evidence. */
  LoadContext(LoadContext base, EvidenceRecorder recorder) {
    this(base.plan, base.clock, base.tally, recorder, base.urls, base.tokenIssuer);
    tokens.putAll(base.tokens);
    replicasByTeam.putAll(base.replicasByTeam);
  }

  /** Returns the cause of the latest retry since the previous call, or null if there was none. */
  public @Nullable String takeRetryCause() {
    return lastRetryCause.getAndSet(null);
  }

  /** Returns the token of a tablet or of {@link Names#ADMINISTRATOR}. */
  String getToken(int author) {
    return tokens.computeIfAbsent(
        author,
        _ ->
            author == Names.ADMINISTRATOR
                ? tokenIssuer.createAdminToken(Names.formatUser(author))
                : tokenIssuer.createDeviceToken(
                    Names.formatUser(author), Names.formatDevice(author)));
  }

  /** Returns the team's replicas as they were last listed to any tablet, leader first. */
  List<String> getReplicas(int team) {
    List<String> replicas = replicasByTeam.get(team);
    return replicas == null ? rotateUrls(team) : replicas;
  }

  /** Returns all nodes, starting with the one that {@code key} selects. */
  List<String> rotateUrls(int key) {
    List<String> rotated = new ArrayList<>(urls);
    Collections.rotate(rotated, key);
    return rotated;
  }

  /**
   * Returns a pool on an unconstrained link that divides {@code connectionCount} among the nodes.
   */
  ConnectionPool createSharedPool(Connector connector, int connectionCount) {
    return new ConnectionPool(
        connector, Link.createUnconstrained(), divideConnections(connectionCount, urls.size()));
  }

  static int divideConnections(int connectionCount, int nodeCount) {
    return Math.max(MIN_CONNECTIONS_PER_NODE, connectionCount / nodeCount);
  }

  /** Learns the current replicas of the selected teams through two initial members of each. */
  void refreshRoutes(ConnectionPool pool, IntPredicate isSelected) {
    Fleet fleet = plan.getFleet();
    int[] memberCounts = new int[fleet.getTeamCount()];
    List<Integer> tablets = new ArrayList<>();
    for (int tablet = 0; tablet < fleet.getTabletCount(); tablet++) {
      if (isSelected.test(fleet.getHomeTeam(tablet))
          && memberCounts[fleet.getHomeTeam(tablet)]++ < 2) {
        tablets.add(tablet);
      }
    }
    Tasks.runAll(
        tablets, ROUTE_REFRESH_CONCURRENCY, tablet -> listTeams(pool, rotateUrls(tablet), tablet));
  }

  /**
   * Lists the tablet's teams at the first of {@code nodes} that answers, and stores their routes.
   */
  List<Integer> listTeams(ConnectionPool pool, List<String> nodes, int tablet) {
    List<Integer> teams = new ArrayList<>();
    sendCall(
        pool,
        nodes,
        new Call() {
          @Override
          public Request startAttempt() {
            return Request.createGet(RequestEncoder.TEAMS_PATH, getToken(tablet));
          }

          @Override
          public @Nullable Problem finishAttempt(Response response) {
            if (response.problem() == null) {
              ResponseDecoder.decodeTeams(response.body())
                  .forEach(route -> teams.add(storeRoute(route)));
            }
            return response.problem();
          }
        });
    return teams;
  }

  /**
   * Repeats {@code call}, with the client library's routing and backoff, until it is complete or
   * {@code pool} is closed, and returns the last response.
   *
   * @throws ViolationException after {@code timeout_seconds}, or on an answer that no retry can
   *     change
   */
  Response sendCall(ConnectionPool pool, List<String> nodes, Call call) {
    Route route =
        new Route(
            nodes,
            new Backoff(Backoff.Policy.DEFAULT, () -> ThreadLocalRandom.current().nextDouble()));
    long deadlineMicros = clock.getMicros() + RunClock.toMicros(workload.timeoutSeconds());
    while (true) {
      String baseUrl = pool.selectBaseUrl(route);
      long dropStamp = pool.getDropStamp();
      Request request = call.startAttempt();
      Problem problem;
      boolean isContinuation;
      try {
        Response response =
            call.isFollowing()
                ? pool.exchange(baseUrl, request)
                : pool.exchange(baseUrl, request, route.getReplicas(), getSilenceMillis(request));
        problem = call.finishAttempt(response);
        if (problem == null || pool.isClosed()) {
          return response;
        }
        isContinuation = response.problem() == null && call.hasProgressed();
      } catch (MalformedDataException | CompletionException error) {
        throw new ViolationException(
            Violation.INVALID_RESPONSE, describeFailure(baseUrl, request, error.toString()));
      }
      String cause = describeFailure(baseUrl, request, problem.toString());
      if (!problem.isTransient() || clock.getMicros() > deadlineMicros) {
        throw new ViolationException(
            problem.isTransient() ? Violation.TIMEOUT : Violation.INVALID_RESPONSE, cause);
      }
      if (isContinuation) {
        // The client libraries continue a stream that ends after a page at once, at the same node.
        route.recordSuccess();
        tally.addCount(Metrics.RETRIES + "stream_ended", 1);
      } else if (pool.getDropStamp() != dropStamp) {
        tally.addCount(Metrics.RETRIES + "link_dropped", 1);
      } else {
        lastRetryCause.set(cause);
        tally.addCount(
            Metrics.RETRIES + (problem.code().isEmpty() ? "no_response" : problem.code()), 1);
        clock.sleepMicros(route.recordFailure(baseUrl, problem) * 1000);
      }
    }
  }

  private static long getSilenceMillis(Request request) {
    return request.path().startsWith("/v1/admin/")
        ? PeerWatcher.ADMIN_SILENCE_MILLIS
        : PeerWatcher.getTabletSilenceMillis(request.body().length);
  }

  private static String describeFailure(String baseUrl, Request request, String detail) {
    return request.method() + " " + baseUrl + request.path() + ": " + detail;
  }

  private int storeRoute(TeamRoute route) {
    int team = Names.parseTeam(route.team());
    if (team < 0 || team >= plan.getFleet().getTeamCount()) {
      throw new MalformedDataException("unknown team " + route.team());
    }
    if (!route.replicas().isEmpty()) {
      replicasByTeam.put(team, route.replicas());
    }
    return team;
  }
}
