package io.epochsync.core.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.epochsync.core.access.Target;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The audit events of one partition, with dense sequence numbers from 0. It is replicated state and
 * is never truncated. Memory holds only the events that no checkpoint has written yet. Owned by the
 * state thread.
 */
public final class AuditLog extends Persistent {
  private static final RecordCodec<Entry> ENTRY_CODEC = RecordCodec.of(Entry.class);
  private static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);

  /** A clock that goes back further was wrong, and must not hold back the order of later events. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  /** The memory of an event and its rows. A purge or a write is charged for its record IDs. */
  private static final int BUFFERED_BYTES_PER_EVENT = 400;

  private final ChangeTracker changes;
  private final IntSupplier featureLevel;
  private final List<Entry> unstoredEntries = new ArrayList<>();
  private long storedCount;
  private long lastOrderMillis;

  /** The sequence at which each run starts. Within a run, {@code orderMillis} never decreases. */
  private List<Long> runStarts = List.of(0L);

  private Consumer<AuditEvent> listener = _ -> {};

  /**
   * An event and its position.
   *
   * @param orderMillis the highest event time of its run so far, which orders the log although
   *     clocks differ
   */
  public record Entry(long orderMillis, long sequence, AuditEvent event) {}

  /**
   * Selects the first {@code limit} entries whose pair of {@code orderMillis} and {@code sequence}
   * is at least the given pair, and which concern {@code target} unless that is null.
   */
  public record Query(long fromOrderMillis, long fromSequence, @Nullable Target target, int limit) {
    private boolean startsAfter(Entry entry) {
      return entry.orderMillis == fromOrderMillis
          ? entry.sequence < fromSequence
          : entry.orderMillis < fromOrderMillis;
    }
  }

  private record Head(long entryCount, long lastOrderMillis, @Nullable List<Long> runStarts) {}

  public AuditLog(ChangeTracker changes, IntSupplier featureLevel) {
    this.featureLevel = featureLevel;
    this.changes = changes;
  }

  public void load(Store store) {
    Table.AUDIT_HEAD.loadRows(
        store,
        HEAD_CODEC,
        head -> {
          storedCount = head.entryCount;
          lastOrderMillis = head.lastOrderMillis;
          runStarts = requireNonNullElse(head.runStarts, runStarts);
        });
  }

  public void setListener(Consumer<AuditEvent> eventListener) {
    listener = eventListener;
  }

  public long getEntryCount() {
    return storedCount + unstoredEntries.size();
  }

  public void append(AuditEvent event) {
    listener.accept(event);
    changes.addBufferedBytes(BUFFERED_BYTES_PER_EVENT);
    if (featureLevel.getAsInt() >= FeatureLevel.ATOMIC_CALLS
        && event.timeMillis() < lastOrderMillis - MAX_CLOCK_SKEW_MILLIS) {
      runStarts = Lists.append(runStarts, getEntryCount());
      lastOrderMillis = 0;
    }
    lastOrderMillis = Math.max(lastOrderMillis, event.timeMillis());
    unstoredEntries.add(new Entry(lastOrderMillis, getEntryCount(), event));
    changes.markDirty(this);
  }

  /** Returns work for any thread that answers {@code query} from the entries that exist now. */
  public Function<Store, Stream<Entry>> createSearch(Query query) {
    Function<Store, LongFunction<Entry>> readerFactory = captureEntries();
    List<Long> bounds = Lists.append(runStarts, getEntryCount());
    long count = storedCount;
    long[] unstoredMatches =
        unstoredEntries.stream()
            .filter(entry -> entry.event.target().equals(query.target))
            .mapToLong(Entry::sequence)
            .toArray();
    return store -> {
      LongFunction<Entry> reader = readerFactory.apply(store);
      long[] matches =
          query.target == null
              ? null
              : LongStream.concat(
                      readIndex(store, query.target).filter(sequence -> sequence < count),
                      Arrays.stream(unstoredMatches))
                  .toArray();
      List<Iterator<Entry>> runs = new ArrayList<>();
      for (int index = 1; index < bounds.size(); index++) {
        long end = bounds.get(index);
        long start = findFirstSequence(reader, bounds.get(index - 1), end, query);
        LongStream sequences =
            matches == null
                ? LongStream.range(start, end)
                : Arrays.stream(matches).filter(sequence -> sequence >= start && sequence < end);
        runs.add(sequences.mapToObj(reader).iterator());
      }
      return mergeRuns(runs).limit(query.limit);
    };
  }

  /**
   * Returns work for any thread that reads the entries from {@code start} to before {@code end}.
   */
  public Function<Store, Stream<Entry>> createRangeReader(long start, long end) {
    long existingEnd = Math.min(end, getEntryCount());
    return captureEntries()
        .andThen(reader -> LongStream.range(start, existingEnd).mapToObj(reader));
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    List<Entry> entries = List.copyOf(unstoredEntries);
    checkpoint.putRow(
        Table.AUDIT_HEAD.getPrefix(),
        HEAD_CODEC,
        new Head(storedCount + entries.size(), lastOrderMillis, runStarts));
    checkpoint.addStep(
        (_, batch) -> {
          for (Entry entry : entries) {
            batch.put(Table.AUDIT_ENTRY.createKey(entry.sequence), ENTRY_CODEC.encode(entry));
            batch.put(
                startIndexKey(entry.event.target()).writeLong(entry.sequence).toByteArray(),
                new byte[0]);
          }
        });
    checkpoint.addCompletion(
        () -> {
          unstoredEntries.subList(0, entries.size()).clear();
          storedCount += entries.size();
        });
  }

  /** Returns a lookup by sequence of the entries that exist now. */
  private Function<Store, LongFunction<Entry>> captureEntries() {
    long count = storedCount;
    List<Entry> unstored = List.copyOf(unstoredEntries);
    return store ->
        sequence ->
            sequence < count ? readEntry(store, sequence) : unstored.get((int) (sequence - count));
  }

  private static LongStream readIndex(Store store, Target target) {
    byte[] prefix = startIndexKey(target).toByteArray();
    LongStream.Builder sequences = LongStream.builder();
    store.scanPrefix(
        prefix,
        (key, _) -> sequences.add(new ByteReader(key, prefix.length, Long.BYTES).readLong()));
    return sequences.build();
  }

  /** Finds the first entry of {@code query} in the run from {@code start} to before {@code end}. */
  private static long findFirstSequence(
      LongFunction<Entry> reader, long start, long end, Query query) {
    long low = start;
    long high = end;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (query.startsAfter(reader.apply(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Merges lazily, because one entry can have 10,000 record IDs. */
  private static Stream<Entry> mergeRuns(List<Iterator<Entry>> runs) {
    NavigableMap<Entry, Iterator<Entry>> runsByHead =
        new TreeMap<>(
            Comparator.comparingLong(Entry::orderMillis).thenComparingLong(Entry::sequence));
    runs.stream().filter(Iterator::hasNext).forEach(run -> runsByHead.put(run.next(), run));
    return Stream.generate(runsByHead::pollFirstEntry)
        .takeWhile(Objects::nonNull)
        .map(
            first -> {
              if (first.getValue().hasNext()) {
                runsByHead.put(first.getValue().next(), first.getValue());
              }
              return first.getKey();
            });
  }

  private static Entry readEntry(Store store, long sequence) {
    return ENTRY_CODEC.decode(
        requireNonNull(
            store.get(Table.AUDIT_ENTRY.createKey(sequence)),
            () -> "the store lacks audit entry " + sequence));
  }

  private static ByteWriter startIndexKey(Target target) {
    return Table.AUDIT_INDEX.startKey().writeEnum(target.kind()).writeString(target.id());
  }
}
