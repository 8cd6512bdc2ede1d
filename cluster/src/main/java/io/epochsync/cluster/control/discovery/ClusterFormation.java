package io.epochsync.cluster.control.discovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the empty {@link StateCache} of a node from its seeds, or creates the cluster. Runs on the
 * event loop.
 *
 * <p>Only the seed with the lowest node ID creates a cluster, only if its operator permits it, and
 * only if every seed answers that it has a new data directory. Each round asks two seeds, and only
 * a node that may be the creator asks all of them, so formation takes a linear number of requests.
 * It asks a few at a time and keeps their answers, so one lost request does not repeat the others.
 */
public final class ClusterFormation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFormation.class);
  private static final long MIN_POLL_MILLIS = 100;

  /** Bounds the rate of requests at the seed that every node asks. */
  private static final long POLL_MILLIS_PER_SEED = 10;

  /** The delay grows to this fraction of the time that the node has waited. */
  private static final int WAIT_TIME_DIVISOR = 8;

  private static final long MAX_POLL_MILLIS = 5_000;

  /** Each request costs a TLS handshake, and a longer queue of them would time out. */
  private static final int MAX_CONCURRENT_PROBES = 64;

  /** The creator uses the answers to its requests for this long, counted from the first one. */
  private static final long ANSWER_LIFETIME_MILLIS_PER_SEED = 150;

  /** The answer of the seed at {@code address}, or null with the reason in {@code failure}. */
  private record Probe(String address, @Nullable Announcement answer, String failure) {}

  private final ClusterNodeConfig config;
  private final EventLoop loop;
  private final Discovery discovery;
  private final StateCache cache;
  private final Consumer<String> waitListener;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final long startMillis;
  private final Map<String, Announcement> foundersByAddress = new HashMap<>();
  private long foundersExpiryMillis = Long.MIN_VALUE;
  private boolean mayCreateCluster;
  private String preferredSeed;
  private int lowestSeedId = Integer.MAX_VALUE;

  /** Creates a formation that tells {@code waitListener} what each failed round waits for. */
  public ClusterFormation(
      ClusterNodeConfig config,
      EventLoop loop,
      Discovery discovery,
      StateCache cache,
      Consumer<String> waitListener) {
    this.config = config;
    this.loop = loop;
    this.discovery = discovery;
    this.cache = cache;
    this.waitListener = waitListener;
    preferredSeed = config.seeds().getFirst();
    startMillis = loop.getMonotonicMillis();
  }

  /** Completes when the cache durably holds a cluster with this node. Cancel it to stop. */
  public CompletableFuture<Void> joinCluster(boolean createCluster) {
    if (!cache.getState().isEmpty()) {
      return completedFuture(null);
    }
    mayCreateCluster = createCluster;
    startRound();
    return completion;
  }

  private void startRound() {
    probeSeeds(
        Stream.of(preferredSeed, discovery.getNextSeed()).distinct().toList(),
        probes -> {
          if (!mayCreateCluster) {
            scheduleRound(
                "no seed that answered belongs to a cluster; to create one, start the seeds with --create-cluster"
                    + describeFailures(probes));
          } else if (probes.getFirst().answer() == null || lowestSeedId < config.nodeId()) {
            scheduleRound(describeCreator() + describeFailures(probes));
          } else {
            collectFounders();
          }
        });
  }

  private void collectFounders() {
    if (loop.getMonotonicMillis() >= foundersExpiryMillis) {
      foundersByAddress.clear();
      foundersExpiryMillis =
          loop.getMonotonicMillis() + ANSWER_LIFETIME_MILLIS_PER_SEED * config.seeds().size();
    }
    probeFounders(
        config.seeds().stream().filter(seed -> !foundersByAddress.containsKey(seed)).toList(),
        new ArrayList<>());
  }

  /** Asks {@code addresses}, adds to {@code probes}, and then tries to create the cluster. */
  private void probeFounders(List<String> addresses, List<Probe> probes) {
    int count = Math.min(MAX_CONCURRENT_PROBES, addresses.size());
    probeSeeds(
        addresses.subList(0, count),
        newProbes -> {
          for (Probe probe : newProbes) {
            probes.add(probe);
            if (probe.answer() != null) {
              foundersByAddress.put(probe.address(), probe.answer());
            }
          }
          if (count < addresses.size()) {
            probeFounders(addresses.subList(count, addresses.size()), probes);
          } else {
            tryCreateCluster(probes);
          }
        });
  }

  /** Joins the cluster of one of {@code addresses}, or else calls {@code noClusterHandler}. */
  private void probeSeeds(List<String> addresses, Consumer<List<Probe>> noClusterHandler) {
    List<CompletableFuture<Probe>> futures = addresses.stream().map(this::probeSeed).toList();
    CompletableFuture<Void> round =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    futures.forEach(
        future ->
            future.thenAccept(
                probe -> {
                  if (probe.answer() != null && probe.answer().isMember()) {
                    preferredSeed = probe.address();
                    round.complete(null);
                  }
                }));
    Futures.continueOnLoop(
        loop,
        round,
        _ -> {
          List<Probe> probes =
              futures.stream()
                  .filter(CompletableFuture::isDone)
                  .map(CompletableFuture::join)
                  .toList();
          if (!completion.isDone()) {
            getResponses(probes).stream()
                .filter(Announcement::isMember)
                .findFirst()
                .ifPresentOrElse(this::adoptState, () -> noClusterHandler.accept(probes));
          }
        },
        loop::halt);
  }

  private CompletableFuture<Probe> probeSeed(String address) {
    return discovery
        .exchangeAnnouncements(address)
        .handle(
            (answer, failure) -> {
              if (failure != null) {
                return new Probe(
                    address, null, String.valueOf(Failures.unwrap(failure).getMessage()));
              }
              if (answer.descriptor().id() < lowestSeedId) {
                lowestSeedId = answer.descriptor().id();
                preferredSeed = address;
              }
              return new Probe(address, answer, "");
            });
  }

  private void adoptState(Announcement member) {
    if (!member.restoreNames().containsName(config.restoreName())) {
      scheduleRound(
          "this node does not join the seed at "
              + member.descriptor().peerAddress()
              + ": "
              + discovery.getRestoreNames().describeMismatch(member.restoreNames()));
      return;
    }
    ClusterState state = new ClusterState();
    state.applyChanges(member.changes());
    state.requireSupportedLevel(cache.getSupportedLevels());
    NodeRecord record = state.findNode(config.nodeId());
    String mismatch = state.getSettings().findMismatch(config);
    if (mismatch != null) {
      loop.halt(new IllegalStateException(mismatch));
    } else if (record == null) {
      scheduleRound("waiting for the controller to register this node");
    } else if (!record.descriptor().peerAddress().equals(config.peerAddress())) {
      scheduleRound(
          "nodeId "
              + config.nodeId()
              + " belongs to the node at "
              + record.descriptor().peerAddress()
              + "; give the node at "
              + config.peerAddress()
              + " an unused nodeId");
    } else {
      LOGGER.info(
          "Node {} joins the cluster of node {}", config.nodeId(), member.descriptor().id());
      saveState(state);
    }
  }

  private void tryCreateCluster(List<Probe> probes) {
    if (getResponses(probes).size() < probes.size() || lowestSeedId != config.nodeId()) {
      scheduleRound(describeCreator() + describeFailures(probes));
      return;
    }
    List<Announcement> founders = config.seeds().stream().map(foundersByAddress::get).toList();
    // The operator corrects an error by restarting a seed, whose answer then changes.
    foundersExpiryMillis = Long.MIN_VALUE;
    InitialState.findConfigurationError(config, founders)
        .ifPresentOrElse(
            this::scheduleRound,
            () -> {
              LOGGER.info(
                  "Node {} creates a cluster of {} nodes with {} partitions of {} replicas",
                  config.nodeId(),
                  founders.size(),
                  config.partitionCount(),
                  config.replicationFactor());
              saveState(InitialState.createState(config, founders, loop.getRandom()));
            });
  }

  private void saveState(ClusterState state) {
    Futures.continueOnLoop(
        loop,
        cache.getClusterIdFile().checkId(state.getSettings().clusterId()),
        _ -> {
          cache.applyChanges(state.encodeChanges(0));
          cache.saveFile().thenRun(() -> completion.complete(null));
        },
        loop::halt);
  }

  private void scheduleRound(String waitReason) {
    waitListener.accept(waitReason);
    boolean isCreator = mayCreateCluster && lowestSeedId == config.nodeId();
    long minDelayMillis =
        isCreator
            ? MIN_POLL_MILLIS
            : Math.max(
                MIN_POLL_MILLIS, discovery.addJitter(POLL_MILLIS_PER_SEED * config.seeds().size()));
    long pollMillis =
        Math.min(MAX_POLL_MILLIS, (loop.getMonotonicMillis() - startMillis) / WAIT_TIME_DIVISOR);
    loop.schedule(Math.max(minDelayMillis, discovery.addJitter(pollMillis)), this::startRound);
  }

  private static List<Announcement> getResponses(List<Probe> probes) {
    return probes.stream().flatMap(probe -> Stream.ofNullable(probe.answer())).toList();
  }

  private static String describeCreator() {
    return "waiting for the seed with the lowest nodeId to create the cluster, for which it needs --create-cluster and an answer from every seed";
  }

  private static String describeFailures(List<Probe> probes) {
    return probes.stream()
        .filter(probe -> probe.answer() == null)
        .limit(3)
        .map(probe -> "; seed " + probe.address() + " did not answer (" + probe.failure() + ")")
        .collect(Collectors.joining());
  }
}
