package io.epochsync.bench.extreme;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs shapes one at a time, while probes write to one unrelated team in each partition. */
public final class ExtremeRun {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
  private static final int WARMUP_WRITE_COUNT = 20;

  private final ApiClient api;
  private final long seed;
  private final double factor;
  private final List<ShapeContext> probes;

  /** {@code failure} describes a wrong or missing answer, and is null if there was none. */
  public record Result(Duration duration, Duration slowestProbeWrite, @Nullable String failure) {}

  /** Creates the probes. The cluster must be empty, so that each gets a partition of its own. */
  public ExtremeRun(ApiClient api, int partitionCount, long seed, double factor) {
    this.api = api;
    this.seed = seed;
    this.factor = factor;
    probes =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new ShapeContext(api, "probe-" + index, seed, factor))
            .toList();
    for (ShapeContext probe : probes) {
      probe.createTeam();
      for (int value = 0; value < WARMUP_WRITE_COUNT; value++) {
        probe.writeField("chart", "value", value, "applied");
      }
    }
    long probedCount =
        api.listItems("teams?limit=10000", "teams").stream()
            .map(team -> team.path("partition").asInt())
            .distinct()
            .count();
    ApiClient.checkEqual("the number of probed partitions", (int) probedCount, partitionCount);
  }

  /** Runs {@code shape}, which must not have run on this cluster before. */
  public Result runShape(Shape shape) {
    long startNanos = System.nanoTime();
    LongAccumulator slowestNanos = new LongAccumulator(Math::max, 0);
    CompletableFuture<?> generation = startTask(() -> generateShape(shape));
    Stream<CompletableFuture<?>> probeTasks =
        probes.stream().map(probe -> startTask(() -> runProbe(probe, generation, slowestNanos)));
    String failure = null;
    try {
      CompletableFuture.allOf(
              Stream.concat(Stream.of(generation), probeTasks).toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException error) {
      failure = error.getMessage();
    }
    return new Result(
        Duration.ofNanos(System.nanoTime() - startNanos),
        Duration.ofNanos(slowestNanos.get()),
        failure);
  }

  private void generateShape(Shape shape) {
    ShapeContext context = new ShapeContext(api, shape.toString(), seed, factor);
    context.createTeam();
    ApiClient.checkEqual("the number of initial states", context.pullEvents("state").size(), 1);
    shape.getGenerator().accept(context);
  }

  private static void runProbe(
      ShapeContext probe, CompletableFuture<?> generation, LongAccumulator slowestNanos) {
    for (int value = 0; !generation.isDone(); value++) {
      long startNanos = System.nanoTime();
      try {
        probe.writeField("chart", "value", value, "applied");
      } finally {
        slowestNanos.accumulate(System.nanoTime() - startNanos);
      }
      LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
    }
  }

  /** Uses a platform thread, which is not delayed by another task that parses a long response. */
  private static CompletableFuture<?> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
  }
}
