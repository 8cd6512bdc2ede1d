package io.epochsync.bench.report;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** Named counters and histograms, and the violations. Thread-safe; merges across processes. */
public final class Tally {
  private static final int MAX_EXAMPLES_PER_KIND = 5;
  private static final String VIOLATION_PREFIX = "violations.";

  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, Histogram> histograms = new HashMap<>();
  private final Map<Violation, List<String>> examples = new TreeMap<>();

  public static Histogram createHistogram() {
    return new Histogram(3);
  }

  public void addCount(String name, long amount) {
    counters.computeIfAbsent(name, key -> new LongAdder()).add(amount);
  }

  public long getCount(String name) {
    LongAdder counter = counters.get(name);
    return counter == null ? 0 : counter.sum();
  }

  /** Returns the counters whose names start with {@code prefix}, by the rest of their names. */
  public Map<String, Long> getCounts(String prefix) {
    Map<String, Long> counts = new TreeMap<>();
    counters.forEach(
        (name, counter) -> {
          if (name.startsWith(prefix)) {
            counts.put(name.substring(prefix.length()), counter.sum());
          }
        });
    return counts;
  }

  public synchronized void recordValue(String name, long value) {
    getHistogram(name).recordValue(Math.max(0, value));
  }

  public synchronized void addHistogram(String name, Histogram values) {
    getHistogram(name).add(values);
  }

  /** Returns the live histogram, which must not be read while values are still recorded. */
  public synchronized Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, key -> createHistogram());
  }

  /** Returns the rest of each histogram name that starts with {@code prefix}. */
  public synchronized List<String> listHistograms(String prefix) {
    return histograms.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  public void recordViolation(Violation kind, String detail) {
    addCount(VIOLATION_PREFIX + kind.getWireName(), 1);
    addExample(kind, detail);
  }

  public Map<String, Long> getViolationCounts() {
    return getCounts(VIOLATION_PREFIX);
  }

  public synchronized List<String> getViolationExamples() {
    return examples.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().stream()
                    .map(detail -> entry.getKey().getWireName() + ": " + detail))
        .toList();
  }

  public synchronized byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeList(
        getCounts("").entrySet(),
        (entry, output) -> output.writeString(entry.getKey()).writeVarint(entry.getValue()));
    writer.writeList(
        histograms.entrySet(),
        (entry, output) -> {
          ByteBuffer buffer = ByteBuffer.allocate(entry.getValue().getNeededByteBufferCapacity());
          output
              .writeString(entry.getKey())
              .writeBytes(
                  Arrays.copyOf(buffer.array(), entry.getValue().encodeIntoByteBuffer(buffer)));
        });
    return writer
        .writeList(
            examples.entrySet(),
            (entry, output) -> output.writeEnum(entry.getKey()).writeStrings(entry.getValue()))
        .toByteArray();
  }

  /** Adds the tally that {@link #encode} returned in another process. */
  public void mergeEncoded(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    for (int count = reader.readCount(); count > 0; count--) {
      addCount(reader.readString(), reader.readVarint());
    }
    for (int count = reader.readCount(); count > 0; count--) {
      addHistogram(
          reader.readString(),
          Histogram.decodeFromByteBuffer(ByteBuffer.wrap(reader.readBytes()), 0));
    }
    for (int count = reader.readCount(); count > 0; count--) {
      Violation kind = reader.readEnum(Violation.values());
      reader.readStrings().forEach(detail -> addExample(kind, detail));
    }
  }

  private synchronized void addExample(Violation kind, String detail) {
    List<String> details = examples.computeIfAbsent(kind, key -> new ArrayList<>());
    if (details.size() < MAX_EXAMPLES_PER_KIND) {
      details.add(detail);
    }
  }
}
