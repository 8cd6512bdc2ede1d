package io.epochsync.cli.warmup;

import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.server.Node;
import io.epochsync.server.config.NodeConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a few storms against a {@link PrivateCluster} in the background. They start only after the
 * real node has been ready and calm for a while, and a storm ends when it no longer is. Nothing in
 * the node waits for them. See journal/jit-warm-up.md. Thread-safe.
 */
public final class JitWarmUp implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JitWarmUp.class);
  private static final int ROUND_COUNT = 4;

  /** A node that is busy so often has compiled its code anyway, and each attempt leaves garbage. */
  private static final int MAX_INTERRUPTION_COUNT = 3;

  private static final long POLL_MILLIS = 250;
  private static final Duration CALM_DURATION = Duration.ofSeconds(3);
  private static final Duration ROUND_TIMEOUT = Duration.ofMinutes(10);

  /** The reference workload has about 350 during its reassignment wave, and 800 in its storm. */
  private static final int MAX_CPU_PRESSURE_PERMILLE = 500;

  /** A storm on many cores, or one that the link limits, can stay below that pressure. */
  private static final int MAX_CATCH_UP_COUNT = 50;

  private final Node node;
  private final NodeConfig config;
  private final List<Path> scratchParents = ScratchDirectory.listDefaultParents();
  private final Thread thread;
  private volatile boolean isStopRequested;
  private int roundIndex;
  private int tabletCount;

  /** The real node needs its resources, or stops. */
  private static final class NodeBusyException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Starts the warm-up if {@code config} enables it. {@code node} was started with it. */
  public JitWarmUp(Node node, NodeConfig config) {
    this.node = node;
    this.config = config;
    thread = WarmUpThreads.startThread(config.isWarmUpEnabled() ? this::runWarmUp : () -> {});
  }

  /** Returns at once. */
  public void requestStop() {
    isStopRequested = true;
  }

  /** Waits until the private nodes have stopped and their files are deleted. */
  @Override
  public void close() {
    requestStop();
    try {
      thread.join();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWarmUp() {
    long startNanos = System.nanoTime();
    try {
      ScratchDirectory.deleteRemainders(scratchParents, getNodeName());
      for (int count = 0; count < MAX_INTERRUPTION_COUNT && awaitCalm(); count++) {
        try {
          runRounds();
          LOGGER.info(
              "the warm-up has ended after {} s and {} simulated tablets",
              TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
              tabletCount);
          return;
        } catch (NodeBusyException _) {
          LOGGER.info("the warm-up is interrupted, because the node is busy or not ready");
        } finally {
          trimNativeHeap();
        }
      }
    } catch (IOException | GeneralSecurityException | JMException | RuntimeException error) {
      Throwable cause = error instanceof CompletionException ? error.getCause() : error;
      LOGGER.warn(
          "the warm-up has failed, so the first storm is slower: {}", String.valueOf(cause));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } finally {
      node.recordWarmUpEnd();
    }
  }

  /** The C library otherwise keeps the memory of the private stores and of the compilers. */
  private static void trimNativeHeap() throws JMException {
    ManagementFactory.getPlatformMBeanServer()
        .invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"),
            "systemTrimNativeHeap",
            null,
            null);
  }

  /** Returns false if a stop was requested. */
  private boolean awaitCalm() throws InterruptedException {
    for (long calmMillis = 0; calmMillis < CALM_DURATION.toMillis() && !isStopRequested; ) {
      Thread.sleep(POLL_MILLIS);
      calmMillis = isNodeBusy() ? 0 : calmMillis + POLL_MILLIS;
    }
    return !isStopRequested;
  }

  private boolean isNodeBusy() {
    return isStopRequested
        || !node.isReady()
        || node.getCatchUpCount() > MAX_CATCH_UP_COUNT
        || node.getCpuPressurePermille() > MAX_CPU_PRESSURE_PERMILLE;
  }

  private void runRounds()
      throws IOException, GeneralSecurityException, InterruptedException, NodeBusyException {
    Headroom.measure(node.getMemoryPool()).requireForStart();
    try (ScratchDirectory scratch = ScratchDirectory.select(scratchParents, getNodeName());
        GeneratorProcess generator = new GeneratorProcess(scratch)) {
      scratch.create();
      for (; roundIndex < ROUND_COUNT; roundIndex++) {
        runRound(scratch.path().resolve("" + roundIndex), generator);
      }
    }
  }

  private void runRound(Path directory, GeneratorProcess generator)
      throws IOException, GeneralSecurityException, InterruptedException, NodeBusyException {
    CompletableFuture<Void> failure = new CompletableFuture<>();
    try (PrivateCluster cluster = new PrivateCluster(directory, config)) {
      cluster.startNodes(failure::completeExceptionally);
      waitUntil(cluster::isReady, failure);
      CompletableFuture<Integer> round = generator.runRound(roundIndex, cluster.getUrls());
      try {
        waitUntil(round::isDone, failure);
      } finally {
        // The load ends before the nodes do, which takes longer.
        if (!round.isDone()) {
          generator.close();
        }
      }
      tabletCount += round.join();
    }
  }

  private void waitUntil(BooleanSupplier condition, CompletableFuture<Void> failure)
      throws IOException, InterruptedException, NodeBusyException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      failure.getNow(null);
      if (isNodeBusy()) {
        throw new NodeBusyException();
      }
      Headroom.measure(node.getMemoryPool()).requireForContinuation();
      if (System.nanoTime() - startNanos > ROUND_TIMEOUT.toNanos()) {
        throw new IOException("a round has not ended in " + ROUND_TIMEOUT.toMinutes() + " minutes");
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private String getNodeName() {
    return config.peer().getReachableAddress() + " " + config.dataDirectory();
  }
}
