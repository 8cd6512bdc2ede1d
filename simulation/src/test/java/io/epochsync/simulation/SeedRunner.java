package io.epochsync.simulation;

import io.epochsync.simulation.check.Statistics;
import io.epochsync.simulation.cluster.SimulationLog;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code simulation/run}. */
@Command(
    name = "simulation/run",
    mixinStandardHelpOptions = true,
    description = "Runs simulation seeds in parallel. Exits with 1 if any fails.")
public final class SeedRunner implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 250;

  @Parameters(index = "0", paramLabel = "FIRST_SEED")
  private long firstSeed;

  @Parameters(index = "1", paramLabel = "COUNT", defaultValue = "1", description = "Default: 1.")
  private long seedCount;

  @Option(names = "--threads", description = "Default: one for each processor.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      defaultValue = "20",
      description = "Stop after this many failures. Default: 20.")
  private int maxFailureCount;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "300",
      description = "Fail a seed that runs this long, and print its stack. Default: 300.")
  private long timeoutSeconds;

  @Option(names = "--drill", description = "Run the recovery drill instead of the usual seeds.")
  private boolean isDrill;

  @Option(names = "--verbose", description = "Print faults, calls, log messages and stack traces.")
  private boolean isVerbose;

  private final Program program;
  private final PrintStream output;
  private final Statistics statistics = new Statistics();
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong passedCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong traceHashSum = new AtomicLong();

  interface Program {
    Simulator.Result run(long seed, boolean isDrill);
  }

  SeedRunner(Program program, PrintStream output) {
    this.program = program;
    this.output = output;
  }

  public static void main(String[] arguments) {
    Program program =
        (seed, isDrill) -> isDrill ? Simulator.runDrill(seed) : Simulator.runSeed(seed);
    System.exit(new CommandLine(new SeedRunner(program, System.out)).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    if (isVerbose) {
      SimulationLog.enablePrinting();
    }
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().start(this::runSeeds))
            .limit(threadCount)
            .toList();
    for (Thread thread : threads) {
      thread.join();
    }
    statistics
        .getCounts()
        .forEach((name, count) -> output.printf(Locale.ROOT, "%,14d %s%n", count, name));
    output.printf(
        Locale.ROOT,
        "%d seeds passed, %d failed, %d CPU-seconds, sum of trace hashes %016x%n",
        passedCount.get(),
        failureCount.get(),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds(),
        traceHashSum.get());
    return passedCount.get() == seedCount ? 0 : 1;
  }

  /** Ends after a timeout, because nothing can stop that seed's thread. */
  private void runSeeds() {
    AtomicReference<Thread> thread = new AtomicReference<>();
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            task -> thread.updateAndGet(_ -> Thread.ofPlatform().daemon().unstarted(task)));
    for (long index = startedCount.getAndIncrement();
        index < seedCount && failureCount.get() < maxFailureCount;
        index = startedCount.getAndIncrement()) {
      long seed = firstSeed + index;
      try {
        recordResult(
            executor
                .submit(() -> program.run(seed, isDrill))
                .get(timeoutSeconds, TimeUnit.SECONDS));
      } catch (ExecutionException failure) {
        reportFailure(seed, failure.getCause());
      } catch (TimeoutException | InterruptedException _) {
        TimeoutException timeout = new TimeoutException("no result after " + timeoutSeconds + " s");
        timeout.setStackTrace(thread.get().getStackTrace());
        reportFailure(seed, timeout);
        break;
      }
    }
    executor.shutdown();
  }

  private void recordResult(Simulator.Result result) {
    statistics.addCounts(result.statistics());
    traceHashSum.addAndGet(result.traceHash());
    long count = passedCount.incrementAndGet();
    if (count % PROGRESS_INTERVAL == 0) {
      output.println(count + " of " + seedCount + " seeds passed so far");
    }
  }

  private synchronized void reportFailure(long seed, Throwable failure) {
    failureCount.incrementAndGet();
    if (!(failure instanceof AssertionError)) {
      output.println("seed " + seed + " failed: " + failure);
      failure.printStackTrace(output);
    } else if (isVerbose) {
      failure.printStackTrace(output);
    } else {
      output.println(failure.getMessage());
    }
  }
}
