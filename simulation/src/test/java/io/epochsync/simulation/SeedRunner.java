package io.epochsync.simulation;

import io.epochsync.simulation.check.Statistics;
import io.epochsync.simulation.cluster.SimulationLog;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final int PROGRESS_INTERVAL = 5_000;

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

  @Option(names = "--drill", description = "Run the recovery drill instead of the usual seeds.")
  private boolean isDrill;

  @Option(names = "--verbose", description = "Print faults, calls, log messages and stack traces.")
  private boolean isVerbose;

  private final Statistics statistics = new Statistics();
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong passedCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong traceHashSum = new AtomicLong();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SeedRunner()).execute(arguments));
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
        .forEach((name, count) -> System.out.printf(Locale.ROOT, "%,14d %s%n", count, name));
    System.out.printf(
        Locale.ROOT,
        "%d seeds passed, %d failed, %d CPU-seconds, sum of trace hashes %016x%n",
        passedCount.get(),
        failureCount.get(),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds(),
        traceHashSum.get());
    return passedCount.get() == seedCount ? 0 : 1;
  }

  private void runSeeds() {
    for (long index = startedCount.getAndIncrement();
        index < seedCount && failureCount.get() < maxFailureCount;
        index = startedCount.getAndIncrement()) {
      try {
        long seed = firstSeed + index;
        Simulator.Result result = isDrill ? Simulator.runDrill(seed) : Simulator.runSeed(seed);
        statistics.addCounts(result.statistics());
        traceHashSum.addAndGet(result.traceHash());
        long count = passedCount.incrementAndGet();
        if (count % PROGRESS_INTERVAL == 0) {
          System.out.println(count + " of " + seedCount + " seeds passed so far");
        }
      } catch (AssertionError failure) {
        failureCount.incrementAndGet();
        if (isVerbose) {
          failure.printStackTrace(System.out);
        } else {
          System.out.println(failure.getMessage());
        }
      }
    }
  }
}
