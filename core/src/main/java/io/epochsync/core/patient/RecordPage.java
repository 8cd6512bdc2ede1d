package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.OperationScanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A patient's records from one ID up to the first of the next page. Until the page is loaded, it
 * only collects the journal entries that change it. Not thread-safe, except for {@link #readRange}.
 */
final class RecordPage implements ContentPage {
  /** The last completed search. */
  @Nullable RecordSearch search;

  /** Null for the only page of a patient, which is part of the image row. */
  private final @Nullable Header header;

  private final PatientImage.Scope scope;
  private final Hashes hashes;
  private final List<JournalEntry> deferredEntries = new ArrayList<>(0);
  private long deferredBytes;
  private @Nullable RecordRange range;
  private boolean hasChanged;

  /** By record ID, the excerpts with values and those without. */
  private final Map<String, RecordExcerpt> valueExcerpts = new HashMap<>();

  private final Map<String, RecordExcerpt> statusExcerpts = new HashMap<>();

  /** How many deferred entries the last load of an excerpt has measured. */
  private int measuredEntryCount;

  /** What that measurement has removed from the bound of the size. */
  private long excessBytes;

  /**
   * What the image row has of a page.
   *
   * @param itemCount the number of records and field stamps
   */
  record Header(long id, long byteCount, int largestRecordBytes, int itemCount) {
    static Header describeRecords(long id, Collection<RecordState> records) {
      long byteCount = 0;
      int largestRecordBytes = 0;
      int itemCount = 0;
      for (RecordState record : records) {
        byteCount += record.getByteCount();
        largestRecordBytes = Math.max(largestRecordBytes, record.getByteCount());
        itemCount += 1 + record.getStampCount();
      }
      return new Header(id, byteCount, largestRecordBytes, itemCount);
    }

    static Header read(ByteReader reader) {
      return new Header(
          reader.readVarint(),
          reader.readVarint(),
          reader.readVarintAsInt(),
          reader.readVarintAsInt());
    }

    void write(ByteWriter writer) {
      writer
          .writeVarint(id)
          .writeVarint(byteCount)
          .writeVarint(largestRecordBytes)
          .writeVarint(itemCount);
    }
  }

  /** Creates a page that has either a stored row or a decoded {@code range}. */
  RecordPage(
      @Nullable Header header,
      @Nullable RecordRange range,
      PatientImage.Scope scope,
      Hashes hashes) {
    this.header = header;
    this.range = range;
    this.scope = scope;
    this.hashes = hashes;
    hasChanged = header == null;
  }

  boolean isStored() {
    return header != null;
  }

  @Override
  public boolean isLoaded() {
    return range != null;
  }

  /** Returns whether the page differs from its row. */
  boolean hasChanged() {
    return hasChanged;
  }

  Header getHeader() {
    return Objects.requireNonNull(header);
  }

  RecordRange getRange() {
    return Objects.requireNonNull(range, "the record page is not loaded");
  }

  /** Returns the size of the live records. For a changed, unloaded page, it is an upper bound. */
  long getBytesBound() {
    return range == null ? getHeader().byteCount + deferredBytes - excessBytes : range.byteCount;
  }

  /** Returns whether {@link #getBytesBound} is the exact size. */
  boolean isMeasured() {
    return range != null || measuredEntryCount == deferredEntries.size();
  }

  /**
   * Returns the state of {@code record}, or null if it is not in memory. Without {@code
   * needsValues}, only its status is valid.
   */
  @Nullable RecordState findRecord(String record, boolean needsValues) {
    if (range != null) {
      RecordState state = range.records.get(record);
      return state == null ? new RecordState(record) : state;
    }
    RecordExcerpt excerpt = valueExcerpts.get(record);
    excerpt = excerpt == null && !needsValues ? statusExcerpts.get(record) : excerpt;
    return excerpt == null ? null : excerpt.range.getOrCreateRecord(record);
  }

  /**
   * Returns record IDs that include all with one of {@code idHashes}, or null if that needs a
   * search.
   */
  @Nullable Stream<String> streamCandidateIds(Set<Long> idHashes) {
    if (range != null) {
      return range.records.keySet().stream();
    }
    if (search == null || !search.idHashes.containsAll(idHashes)) {
      return null;
    }
    return Stream.concat(
        search.foundIds.stream(),
        deferredEntries.stream()
            .flatMap(
                entry ->
                    entry.kind() == JournalEntry.Kind.RECORD_PURGED
                        ? Stream.of(entry.key())
                        : entry.operations().listRecords().stream()));
  }

  /** Returns an excerpt that is not loaded yet. Each later entry must change only one record. */
  RecordExcerpt createExcerpt(List<String> ids, boolean hasValues) {
    return new RecordExcerpt(this, ids, hasValues, hasValues ? valueExcerpts : statusExcerpts);
  }

  /**
   * Returns a load that measures the page, and passes what {@code selector} keeps of it to {@code
   * installer}, after the entries that have arrived during the load.
   */
  Function<RowReader, Runnable> createPartialLoad(
      UnaryOperator<RecordRange> selector, Consumer<RecordRange> installer) {
    List<JournalEntry> entries = List.copyOf(deferredEntries);
    long bytesBound = getHeader().byteCount + deferredBytes;
    return rows -> {
      RecordRange decoded = decodeRow(rows, entries);
      long byteCount = decoded.byteCount;
      RecordRange selected = selector.apply(decoded);
      return () -> {
        if (range == null) {
          deferredEntries
              .subList(entries.size(), deferredEntries.size())
              .forEach(entry -> applyToRange(entry, selected));
          installer.accept(selected);
          if (entries.size() > measuredEntryCount) {
            measuredEntryCount = entries.size();
            excessBytes = bytesBound - byteCount;
          }
        }
      };
    };
  }

  long getLargestRecordBound() {
    return range == null
        ? getHeader().largestRecordBytes + deferredBytes
        : range.largestRecordBytes;
  }

  /** Applies {@code entry}, all of whose records belong to this page. */
  void applyEntry(JournalEntry entry) {
    hasChanged = true;
    if (range == null) {
      deferredEntries.add(entry);
      deferredBytes += entry.operations().getByteCount();
      applyToExcerpt(entry, valueExcerpts);
      applyToExcerpt(entry, statusExcerpts);
    } else {
      applyToRange(entry, range);
    }
  }

  /** Returns the current records without loading the page. */
  RecordRange readRange(RowReader rows) {
    return range == null ? decodeRow(rows, deferredEntries) : range;
  }

  @Override
  public Function<RowReader, Runnable> createLoad() {
    List<JournalEntry> entries = List.copyOf(deferredEntries);
    return rows -> {
      RecordRange decoded = decodeRow(rows, entries);
      return () -> {
        if (range == null) {
          range = decoded;
          deferredEntries.subList(entries.size(), deferredEntries.size()).forEach(this::applyEntry);
          deferredEntries.clear();
        }
      };
    };
  }

  @Override
  public boolean unload() {
    range = hasChanged ? range : null;
    return !hasChanged;
  }

  /** As {@link #unload}, and also drops the excerpts. The image must not be cached. */
  void unloadWithExcerpts() {
    unload();
    valueExcerpts.clear();
    statusExcerpts.clear();
  }

  @Override
  public long estimateBytes() {
    return 2 * getHeader().byteCount + 200L * getHeader().itemCount;
  }

  private RecordRange decodeRow(RowReader rows, List<JournalEntry> entries) {
    RecordRange decoded = RecordRange.decode(new ByteReader(rows.readRow(getHeader().id)), scope);
    entries.forEach(entry -> applyToRange(entry, decoded));
    return decoded;
  }

  private void applyToExcerpt(JournalEntry entry, Map<String, RecordExcerpt> excerpts) {
    RecordExcerpt excerpt = excerpts.isEmpty() ? null : excerpts.get(getRecordId(entry));
    if (excerpt != null) {
      applyToRange(entry, excerpt.range);
    }
  }

  /** Returns the record of an entry that purges one, or whose first operation changes it. */
  private static String getRecordId(JournalEntry entry) {
    OperationScanner scanner = entry.operations().scan();
    return scanner.nextOperation() ? scanner.getRecord() : entry.key();
  }

  private void applyToRange(JournalEntry entry, RecordRange target) {
    boolean keepsHistory = scope.hasLedger() && entry.kind() != JournalEntry.Kind.MIRRORED;
    target.applyEntry(entry, keepsHistory ? hashes : null);
  }
}
