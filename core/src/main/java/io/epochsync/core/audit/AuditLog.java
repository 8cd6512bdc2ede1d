package io.epochsync.core.audit;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.directory.Target;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private final ChangeTracker changes;
  private final List<Entry> unstoredEntries = new ArrayList<>();
  private long storedCount;
  private long lastOrderMillis;
  private Consumer<AuditEvent> listener = _ -> {};

  /**
   * An event and its position.
   *
   * @param orderMillis the highest event time so far, which orders the log although clocks go back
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

  private record Head(long entryCount, long lastOrderMillis) {}

  public AuditLog(ChangeTracker changes) {
    this.changes = changes;
  }

  public void load(Store store) {
    Table.AUDIT_HEAD.loadRows(
        store,
        HEAD_CODEC,
        head -> {
          storedCount = head.entryCount;
          lastOrderMillis = head.lastOrderMillis;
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
    lastOrderMillis = Math.max(lastOrderMillis, event.timeMillis());
    unstoredEntries.add(new Entry(lastOrderMillis, getEntryCount(), event));
    changes.markDirty(this);
  }

  /** Returns work for any thread that answers {@code query} from the entries that exist now. */
  public Function<Store, Stream<Entry>> createSearch(Query query) {
    long count = storedCount;
    List<Entry> unstored = List.copyOf(unstoredEntries);
    return store ->
        Stream.concat(
                findStoredSequences(store, count, query)
                    .mapToObj(sequence -> readEntry(store, sequence)),
                unstored.stream()
                    .filter(
                        entry -> query.target == null || query.target.equals(entry.event.target())))
            .filter(entry -> !query.startsAfter(entry))
            .limit(query.limit);
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    List<Entry> entries = List.copyOf(unstoredEntries);
    checkpoint.putRow(
        Table.AUDIT_HEAD.getPrefix(),
        HEAD_CODEC,
        new Head(storedCount + entries.size(), lastOrderMillis));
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

  /** Reads the index of the query's target, or finds the first entry by binary search. */
  private static LongStream findStoredSequences(Store store, long count, Query query) {
    if (query.target != null) {
      byte[] prefix = startIndexKey(query.target).toByteArray();
      LongStream.Builder sequences = LongStream.builder();
      store.scanPrefix(
          prefix,
          (key, _) -> sequences.add(new ByteReader(key, prefix.length, Long.BYTES).readLong()));
      return sequences.build().filter(sequence -> sequence < count);
    }
    long low = 0;
    long high = count;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (query.startsAfter(readEntry(store, middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return LongStream.range(low, count);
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
