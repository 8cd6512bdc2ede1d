package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ClusterCaller.drawElement;
import static io.epochsync.bench.fault.ClusterCaller.drawInt;

import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.load.Tasks;
import io.epochsync.bench.load.TokenIssuer;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.RunClock;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives a contended load on an empty cluster and records its history. Something else injects the
 * faults. After the load, every call is retried until it has an answer, and every tablet catches
 * up.
 */
public final class HistoryRecorder {
  private static final int ACCESS_THREAD_COUNT = 4;
  private static final int PUSH_INTERVAL_MILLIS = 300;
  private static final int WRITE_PROBE_INTERVAL_MILLIS = 50;
  private static final int REVOKE_PROBE_INTERVAL_MILLIS = 100;
  private static final int ACCESS_INTERVAL_MILLIS = 400;
  private static final int READ_INTERVAL_MILLIS = 50;
  private static final int TRUNCATION_INTERVAL_MILLIS = 5000;
  private static final int EXPORT_INTERVAL_MILLIS = 500;
  private static final int CLIENT_INTERVAL_MILLIS = 500;
  private static final int STOP_POLL_MILLIS = 500;

  private final Options options;
  private final Connector connector;
  private final ClusterCaller caller;
  private final Population population;
  private final AdminLoad admin;
  private final ReviewLoad reviews;
  private final ExportLoad export;
  private final Function<Device, String> tokens;
  private final List<PullLoad> pulls = new ArrayList<>();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private volatile boolean isLoadOver;

  /**
   * What to record.
   *
   * @param recoveryTimeout the time, beyond {@code duration}, within which every call must be
   *     answered
   * @param sweepInterval the mean time between erasure sweeps
   * @param clientCommand the shell command of a {@link ProcessTabletClient}
   */
  public record Options(
      List<String> urls,
      @Nullable Path authorityFile,
      int tabletCount,
      Duration duration,
      Duration recoveryTimeout,
      Duration sweepInterval,
      @Nullable String clientCommand) {
    public Options {
      if (sweepInterval.toSeconds() < 1 || sweepInterval.toSeconds() > 86_400) {
        throw new IllegalArgumentException(
            "sweep interval is " + sweepInterval.toSeconds() + " s, expected 1 to 86400");
      }
      if (tabletCount < 8 || tabletCount > 1000) {
        throw new IllegalArgumentException(
            "tablet count is " + tabletCount + ", expected 8 to 1000");
      }
      if (!duration.isPositive() || !recoveryTimeout.isPositive()) {
        throw new IllegalArgumentException(
            "duration is %d s and recovery timeout is %d s, expected positive values"
                .formatted(duration.toSeconds(), recoveryTimeout.toSeconds()));
      }
    }
  }

  /** Runs on the recording thread while the load runs. The load ends when it returns. */
  public interface LoadPhase {
    void awaitEnd() throws IOException, InterruptedException;
  }

  private HistoryRecorder(
      Options options, Connector connector, ClusterCaller caller, TokenIssuer issuer) {
    this.options = options;
    this.connector = connector;
    this.caller = caller;
    population = new Population(options.tabletCount);
    admin = new AdminLoad(caller, population, issuer.createAdminToken("fault-test"));
    reviews = new ReviewLoad(caller, admin);
    export = new ExportLoad(caller, admin);
    Map<Device, String> issuedTokens = new ConcurrentHashMap<>();
    tokens =
        device ->
            issuedTokens.computeIfAbsent(
                device, _ -> issuer.createDeviceToken(device.user(), device.id()));
  }

  /**
   * Records to {@code historyFile}. {@code phase} must return within the duration of {@code
   * options}.
   */
  public static void recordHistory(
      Options options, TokenIssuer issuer, Path historyFile, LoadPhase phase)
      throws IOException, InterruptedException {
    RunClock clock = new RunClock();
    long deadlineMicros =
        clock.getMicros() + options.duration.plus(options.recoveryTimeout).toMillis() * 1000;
    try (HistoryFile history = new HistoryFile(historyFile);
        Connector connector = new Connector("fault-test", 2, options.authorityFile, clock);
        ClusterCaller caller =
            new ClusterCaller(options.urls, connector, clock, history, deadlineMicros);
        TabletClients clients = new TabletClients()) {
      connector.trackArrivals(HistoryRecorder::mayRemoveData);
      new HistoryRecorder(options, connector, caller, issuer).runLoad(clients, phase);
    }
  }

  private void runLoad(TabletClients clients, LoadPhase phase)
      throws IOException, InterruptedException {
    List<ClientLoad> clientLoads =
        clients.openClients(options, population.listUsers(), tokens).entrySet().stream()
            .map(client -> new ClientLoad(caller, client.getKey(), client.getValue()))
            .toList();
    populateCluster();
    long loadStart = caller.getMicros();
    long loadEnd;
    IntStream.range(0, population.getTabletCount()).forEach(this::startTablet);
    Population.TEAMS.forEach(this::startProbes);
    clientLoads.forEach(load -> startLoop(CLIENT_INTERVAL_MILLIS, load::writeAndSync));
    startAdministrators();
    try {
      phase.awaitEnd();
      loadEnd = caller.getMicros();
    } finally {
      isLoadOver = true;
      tasks.forEach(CompletableFuture::join);
    }
    pulls.forEach(pull -> tasks.add(caller.startTask(pull::finishCatchUp)));
    clientLoads.forEach(load -> tasks.add(caller.startTask(load::syncClient)));
    tasks.add(caller.startTask(export::catchUp));
    tasks.add(caller.startTask(admin::recordFinalListings));
    listPatients()
        .forEach(
            patient -> tasks.add(caller.startTask(() -> reviews.reviewDiscardedWrites(patient))));
    tasks.add(
        caller.startTask(
            () -> {
              listPatients().forEach(admin::readPatient);
              Population.TEAMS.forEach(team -> admin.readPatient(Population.PROBE_PREFIX + team));
              caller.recordEntry(new Completion(loadStart, loadEnd, admin.listHeldKeys()));
            }));
    tasks.forEach(CompletableFuture::join);
  }

  /** Nobody pulls as the user whom the probe of revokes changes. */
  private static boolean mayRemoveData(Request request) {
    return request.path().startsWith("/v1/admin/")
        && !request.method().equals(HttpMethod.GET)
        && !request.path().contains("/members/" + Population.PROBE_PREFIX);
  }

  private void populateCluster() throws IOException {
    if (!admin.isClusterEmpty()) {
      throw new IOException(
          "the cluster has teams; the test truncates every feed, so it needs an empty cluster");
    }
    Tasks.runAll(
        Population.TEAMS,
        team -> {
          admin.createTeam(team);
          admin.assignPatient(Population.PROBE_PREFIX + team, List.of(team));
          admin.setMembership(getProbeDevice(team).user(), team, true);
        });
    Tasks.runAll(listPatients(), admin::reassignPatient);
    Tasks.runAll(
        population.listUsers(),
        user -> Population.TEAMS.forEach(team -> admin.setMembership(user, team, drawInt(2) == 0)));
  }

  private List<String> listPatients() {
    return IntStream.range(0, Population.PATIENT_COUNT).mapToObj(population::getPatient).toList();
  }

  private static Device getProbeDevice(String team) {
    return new Device("writer-" + team, "tablet-" + team);
  }

  private void startTablet(int tablet) {
    PushLoad pushes = new PushLoad(caller, population, reviews, tokens);
    startLoop(PUSH_INTERVAL_MILLIS, () -> pushes.pushRandomMutations(population.getDevice(tablet)));
    for (String team : Population.TEAMS) {
      PullLoad pull =
          new PullLoad(caller, connector, tokens, () -> population.getDevice(tablet), team);
      pulls.add(pull);
      startLoop(1, pull::runSession);
    }
  }

  private void startProbes(String team) {
    PushLoad pushes = new PushLoad(caller, population, reviews, tokens);
    startLoop(WRITE_PROBE_INTERVAL_MILLIS, () -> pushes.pushProbe(getProbeDevice(team), team));
    startLoop(
        REVOKE_PROBE_INTERVAL_MILLIS,
        () -> {
          admin.setMembership(Population.PROBE_PREFIX + team, team, true);
          admin.setMembership(Population.PROBE_PREFIX + team, team, false);
        });
  }

  private void startAdministrators() {
    List<String> users = population.listUsers();
    for (int thread = 0; thread < ACCESS_THREAD_COUNT; thread++) {
      List<Integer> patientSlots = listOwnedIndexes(thread, Population.PATIENT_COUNT);
      List<Integer> userIndexes = listOwnedIndexes(thread, users.size());
      startLoop(
          ACCESS_INTERVAL_MILLIS,
          () -> admin.reassignPatient(population.getPatient(drawElement(patientSlots))));
      startLoop(
          ACCESS_INTERVAL_MILLIS,
          () ->
              admin.setMembership(
                  users.get(drawElement(userIndexes)),
                  drawElement(Population.TEAMS),
                  drawInt(2) == 0));
    }
    startLoop(ACCESS_INTERVAL_MILLIS, admin::purgeData);
    startLoop(ACCESS_INTERVAL_MILLIS, admin::revokeDevice);
    startLoop(READ_INTERVAL_MILLIS, () -> admin.readPatient(drawElement(listPatients())));
    startLoop(
        READ_INTERVAL_MILLIS,
        () -> reviews.reviewRandomDiscardedWrite(drawElement(listPatients())));
    startLoop(TRUNCATION_INTERVAL_MILLIS, () -> admin.truncateFeeds(export.getCurrentSince()));
    startLoop(EXPORT_INTERVAL_MILLIS, export::catchUp);
    startLoop((int) options.sweepInterval.toMillis(), admin::startErasureSweep);
  }

  private static List<Integer> listOwnedIndexes(int thread, int count) {
    return IntStream.range(0, count)
        .filter(index -> index % ACCESS_THREAD_COUNT == thread)
        .boxed()
        .toList();
  }

  private void startLoop(int meanIntervalMillis, Runnable step) {
    tasks.add(
        caller.startTask(
            () -> {
              while (!isLoadOver) {
                step.run();
                for (int millis = drawInt(2 * meanIntervalMillis);
                    millis > 0 && !isLoadOver;
                    millis -= STOP_POLL_MILLIS) {
                  caller.sleepMillis(Math.min(millis, STOP_POLL_MILLIS));
                }
              }
            }));
  }
}
