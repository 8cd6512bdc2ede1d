package io.epochsync.bench.layout;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdDictTrainer;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.PlannedWrite;
import io.epochsync.bench.plan.Shard;
import io.epochsync.bench.workload.WorkloadLoader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.PatientFrames;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares feed layouts by thread CPU time and size. The arguments are a workload file and {@code
 * backlog} or {@code live}, the source of the authors and commit times.
 */
public final class LayoutBenchmark {
  private static final int CHANGE_COUNT = 49_152;
  private static final int READER_COUNT = 20;
  private static final int REPETITION_COUNT = 9;

  private final List<Event.Change> changes;
  private final Set<String> removedPatients;

  private LayoutBenchmark(List<Event.Change> changes) {
    this.changes = changes;
    removedPatients =
        changes.stream()
            .map(Event.Change::patient)
            .distinct()
            .sorted()
            .limit(10)
            .collect(Collectors.toSet());
  }

  public static void main(String[] arguments) throws IOException {
    List<Event.Change> feed =
        planFeed(Files.readString(Path.of(arguments[0])), arguments[1].equals("live"));
    LayoutBenchmark benchmark = new LayoutBenchmark(feed.subList(0, CHANGE_COUNT));
    ZstdDictTrainer trainer = new ZstdDictTrainer(32 << 20, 110 << 10);
    splitFeed(feed.subList(CHANGE_COUNT, 2 * CHANGE_COUNT), 4096)
        .forEach(
            segment ->
                PatientFrames.encodeRaw(segment)
                    .values()
                    .forEach(raw -> trainer.addSample(raw.toByteArray())));
    byte[] dictionary = trainer.trainSamples();
    byte[] none = new byte[0];
    System.out.println(
        "layout size level dictionary | ns per change: seal filter serve decode | bytes");
    for (int level : new int[] {3, 1, 3, 6, 9}) {
      benchmark.measureLayout(true, 2048, level, none);
    }
    for (int size : new int[] {512, 1024, 4096, 8192}) {
      benchmark.measureLayout(true, size, 3, none);
    }
    benchmark.measureLayout(true, 2048, 3, dictionary);
    for (int size : new int[] {4096, 16384}) {
      benchmark.measureLayout(false, size, 3, dictionary);
      benchmark.measureLayout(false, size, 3, none);
    }
    benchmark.measureColumns();
  }

  private static List<Event.Change> planFeed(String yaml, boolean isLive) {
    Plan plan =
        new Plan(
            WorkloadLoader.parse(
                yaml,
                Map.of(
                    "scale",
                    "0.001",
                    "team_size_sigma",
                    "0",
                    "teams_per_patient",
                    "[1]",
                    "reassignments_per_day",
                    "0",
                    "access_events",
                    "[]",
                    "backlog",
                    "[{hours: 84, writes_per_second: 1000}]")),
            Shard.WHOLE);
    List<Event.Change> feed = new ArrayList<>();
    Map<Integer, Integer> versions = new HashMap<>();
    long time = 1_800_000_000_000L;
    SplittableRandom random = new SplittableRandom(1);
    while (feed.size() < 2 * CHANGE_COUNT) {
      time += (long) (random.nextExponential() * (isLive ? 2000 : 100));
      for (PlannedWrite planned :
          isLive
              ? List.of(requireNonNull(plan.planNextLiveWrite(Double.MAX_VALUE)).planned())
              : plan.planNextSlice().batches().stream().flatMap(List::stream).toList()) {
        int patient = planned.write().patient();
        if (planned.team() == 0) {
          feed.add(
              new Event.Change(
                  Names.formatPatient(patient),
                  versions.merge(patient, 1, Integer::sum),
                  Names.formatUser(planned.author()),
                  time,
                  plan.getWriteFactory().createOperations(planned.write()),
                  feed.size()));
        }
      }
    }
    return feed;
  }

  private static List<List<Event.Change>> splitFeed(List<Event.Change> feed, int size) {
    return IntStream.range(0, feed.size() / size)
        .mapToObj(index -> feed.subList(index * size, (index + 1) * size))
        .toList();
  }

  private void measureLayout(boolean isBlock, int size, int level, byte[] dictionary) {
    Compression.configureThread(level, dictionary);
    System.out.printf(
        "%s %5d %d %5b |", isBlock ? "blocks" : "frames", size, level, dictionary.length > 0);
    List<byte[]> payloads = isBlock ? buildBlocks(size) : buildFrames(size);
    ByteWriter response = new ByteWriter();
    printMedianTime(
        READER_COUNT,
        () -> {
          for (int reader = 0; reader < READER_COUNT; reader++) {
            response.clear();
            payloads.forEach(response::writeRaw);
          }
          return response;
        });
    List<List<Event.Change>> decoded =
        printMedianTime(
            1,
            () ->
                payloads.stream()
                    .map(
                        payload ->
                            isBlock
                                ? ChangeBlock.decode(payload, 0)
                                : PatientFrames.decode(payload))
                    .toList());
    List<Event.Change> expected =
        changes.stream().filter(change -> !removedPatients.contains(change.patient())).toList();
    if (!decoded.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(Event.Change::offset))
        .toList()
        .equals(expected)) {
      throw new IllegalStateException("the decoded changes differ from the visible changes");
    }
    System.out.printf(" | %.1f%n", (double) response.size() / expected.size());
  }

  private List<byte[]> buildBlocks(int size) {
    ChangeBlock.Filter filter =
        new ChangeBlock.Filter() {
          @Override
          public boolean affectsPatient(String patient) {
            return removedPatients.contains(patient);
          }

          @Override
          public Event.@Nullable Change filterChange(Event.Change change) {
            return null;
          }
        };
    List<byte[]> sealed =
        printMedianTime(
            1, () -> splitFeed(changes, size).stream().map(ChangeBlock::encode).toList());
    return printMedianTime(
        1, () -> sealed.stream().map(block -> ChangeBlock.filter(block, filter)).toList());
  }

  private List<byte[]> buildFrames(int size) {
    List<Map<String, byte[]>> sealed =
        printMedianTime(
            1, () -> splitFeed(changes, size).stream().map(PatientFrames::encode).toList());
    return printMedianTime(
        1,
        () ->
            sealed.stream()
                .flatMap(frames -> frames.entrySet().stream())
                .filter(frame -> !removedPatients.contains(frame.getKey()))
                .map(Map.Entry::getValue)
                .toList());
  }

  /** Prints the size of a block with one section for each column and a table of names. */
  private void measureColumns() {
    Map<String, Integer> sizes = new TreeMap<>();
    for (List<Event.Change> block : splitFeed(changes, 2048)) {
      Map<String, ByteWriter> columns = new HashMap<>();
      Function<String, ByteWriter> column =
          name -> columns.computeIfAbsent(name, _ -> new ByteWriter());
      Map<String, Map<String, Integer>> tables = new HashMap<>();
      BiConsumer<String, String> writeName =
          (kind, name) -> {
            Map<String, Integer> table = tables.computeIfAbsent(kind, _ -> new HashMap<>());
            column
                .apply(kind)
                .writeVarint(
                    table.computeIfAbsent(
                        name,
                        _ -> {
                          column.apply("names").writeString(name);
                          return table.size();
                        }));
          };
      long time = 0;
      for (Event.Change change : block) {
        column.apply("time").writeSignedVarint(change.committedAtMillis() - time);
        time = change.committedAtMillis();
      }
      new TreeMap<>(block.stream().collect(Collectors.groupingBy(Event.Change::patient)))
          .forEach(
              (patient, run) -> {
                column.apply("patient").writeString(patient);
                column.apply("version").writeVarint(run.getFirst().version());
                column.apply("count").writeVarint(run.size());
                long offset = block.getFirst().offset();
                for (Event.Change change : run) {
                  column.apply("offset").writeVarint(change.offset() - offset);
                  offset = change.offset();
                  Operation operation = change.operations().decode().getFirst();
                  writeName.accept("user", change.user());
                  writeName.accept("record", operation.record());
                  column.apply("header").writeVarint(operation.set().size());
                  for (Field field : operation.set()) {
                    writeName.accept("field", field.name());
                    column.apply("length").writeVarint(field.json().length * 2L - 3);
                    column.apply("values").writeRaw(field.json(), 1, field.json().length - 2);
                  }
                }
              });
      columns.forEach(
          (name, raw) -> {
            ByteWriter section = new ByteWriter();
            Compression.writeSection(raw, section);
            sizes.merge(name, section.size(), Integer::sum);
            sizes.merge("all", section.size(), Integer::sum);
          });
    }
    sizes.forEach(
        (name, size) -> System.out.printf("%s %.1f; ", name, (double) size / changes.size()));
    System.out.println();
  }

  private <T> T printMedianTime(int passCount, Supplier<T> work) {
    T result = work.get();
    long[] nanos = new long[REPETITION_COUNT];
    for (int index = 0; index < nanos.length; index++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      result = work.get();
      nanos[index] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(nanos);
    System.out.printf(" %7.1f", (double) nanos[nanos.length / 2] / passCount / changes.size());
    return result;
  }
}
