package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a patient in ID order. Up to {@link ContentSizes#recordPageBytes} they are part of
 * the image row, which otherwise lists their pages. Not thread-safe, except for encoding chunks.
 */
public final class RecordSet {
  /** By first record ID, which is empty for the first page. */
  private final NavigableMap<String, RecordPage> pages = new TreeMap<>();

  private final PatientImage.Scope scope;
  private final Hashes hashes;
  private final ContentPage.RowReader rows;
  private final long maxLoadedBytes;

  /** Consecutive records, as {@code CREATE} operations, and the ID after which more follow. */
  public record Chunk(Operations records, @Nullable String resumeAfter) {}

  RecordSet(
      PatientImage.Scope scope, Hashes hashes, ContentSizes sizes, ContentPage.RowReader rows) {
    maxLoadedBytes = sizes.getMaxLoadedPageBytes();
    this.scope = scope;
    this.hashes = hashes;
    this.rows = rows;
  }

  /** Writes {@code records} as part of the image row. */
  static void writeUnpaged(Collection<RecordState> records, ByteWriter writer) {
    RecordPage.Header.describeRecords(0, records).write(writer.writeVarint(0));
    writer.writeBytes(RecordRange.encode(records));
  }

  /** Returns the size of the live records that {@link #writeUnpaged} wrote. */
  static long readUnpagedBytes(ByteReader reader) {
    reader.readBoundedInt(0);
    return RecordPage.Header.read(reader).byteCount();
  }

  /** Returns the encoded range that {@link #writeUnpaged} wrote, or null if the set has pages. */
  static @Nullable ByteReader findUnpagedRange(ByteReader reader) {
    if (reader.readCount() > 0) {
      return null;
    }
    RecordPage.Header.read(reader);
    int length = reader.readCount();
    return new ByteReader(reader.getArray(), reader.skip(length), length);
  }

  void read(ByteReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      putPage(reader.readString(), RecordPage.Header.read(reader));
    }
    if (pages.isEmpty()) {
      RecordPage.Header header = RecordPage.Header.read(reader);
      int length = reader.readCount();
      int offset = reader.skip(length);
      if (scope == PatientImage.Scope.LEDGER) {
        setUnpaged(new RecordRange());
        return;
      }
      RecordRange range =
          RecordRange.decode(new ByteReader(reader.getArray(), offset, length), scope);
      range.byteCount = header.byteCount();
      range.largestRecordBytes = header.largestRecordBytes();
      setUnpaged(range);
    }
  }

  void setUnpaged(RecordRange range) {
    pages.put("", new RecordPage(null, range, scope, hashes));
  }

  /** Rewrites the changed pages one at a time, and writes the set's part of the image row. */
  void foldPages(PageChanges changes, ByteWriter writer) {
    if (!findPage("").isStored()) {
      Collection<RecordState> records = findPage("").getRange().records.values();
      if (splitRecords(records, changes).size() <= 1) {
        writeUnpaged(records, writer);
        return;
      }
    }
    NavigableMap<String, RecordPage> oldPages = new TreeMap<>(pages);
    pages.clear();
    List<RecordState> unwritten = new ArrayList<>();
    oldPages.forEach(
        (firstRecord, page) -> {
          // Without the ledger, even an unchanged page must lose its histories.
          if (!page.hasChanged() && scope.hasLedger()) {
            addPages(unwritten, changes);
            putPage(firstRecord, page.getHeader());
            changes.keptIds.add(page.getHeader().id());
            return;
          }
          if (page.isStored()) {
            changes.removedIds.add(page.getHeader().id());
          }
          unwritten.addAll(page.readRange(rows).records.values());
          if (unwritten.stream().mapToLong(RecordState::estimateBytes).sum()
              > changes.sizes.recordPageBytes() / 4) {
            addPages(unwritten, changes);
          }
        });
    addPages(unwritten, changes);
    if (pages.isEmpty()) {
      setUnpaged(new RecordRange());
      writeUnpaged(List.of(), writer);
    } else {
      writer.writeVarint(pages.size());
      pages.forEach((firstRecord, page) -> page.getHeader().write(writer.writeString(firstRecord)));
    }
  }

  /** Returns the size of the live records, or an upper bound while a changed page is not loaded. */
  long getBytesBound() {
    long byteCount = 0;
    for (RecordPage page : pages.values()) {
      byteCount += page.getBytesBound();
    }
    return byteCount;
  }

  long getLargestRecordBound() {
    long byteCount = 0;
    for (RecordPage page : pages.values()) {
      byteCount = Math.max(byteCount, page.getLargestRecordBound());
    }
    return byteCount;
  }

  Collection<RecordPage> getPages() {
    return pages.values();
  }

  /** Returns the size of the pages that have {@code recordIds}, by their first record ID. */
  Map<String, Long> measurePages(Stream<String> recordIds) {
    Map<String, Long> byteCounts = new HashMap<>();
    recordIds.forEach(
        record ->
            byteCounts.computeIfAbsent(
                pages.floorKey(record), first -> findPage(first).getBytesBound()));
    return byteCounts;
  }

  RecordPage findPage(String record) {
    return Objects.requireNonNull(pages.floorEntry(record)).getValue();
  }

  /**
   * Returns what must be loaded for {@link RecordPage#findRecord} to find all {@code recordIds}.
   */
  List<? extends ContentPage> listRecordLoads(Collection<String> recordIds, boolean needsValues) {
    Map<RecordPage, List<String>> idsByPage = new LinkedHashMap<>();
    for (String record : recordIds) {
      RecordPage page = findPage(record);
      if (!page.isLoaded() && page.findRecord(record, needsValues) == null) {
        idsByPage.computeIfAbsent(page, _ -> new ArrayList<>()).add(record);
      }
    }
    return selectLoads(idsByPage, needsValues);
  }

  /** Returns what must be loaded for {@link #getBytesBound} to be exact. */
  List<? extends ContentPage> listSizeLoads() {
    Map<RecordPage, List<String>> idsByPage = new LinkedHashMap<>();
    pages.values().stream()
        .filter(page -> !page.isMeasured())
        .forEach(page -> idsByPage.put(page, List.of()));
    return selectLoads(idsByPage, false);
  }

  /**
   * Returns every record, or null if the stored pages have more than {@code maxItemCount} items.
   */
  @Nullable List<RecordState> readRecords(int maxItemCount) {
    long itemCount = 0;
    for (RecordPage page : pages.values()) {
      itemCount += page.isStored() ? page.getHeader().itemCount() : 0;
    }
    if (itemCount > maxItemCount) {
      return null;
    }
    List<RecordState> records = new ArrayList<>();
    pages.values().forEach(page -> records.addAll(page.readRange(rows).records.values()));
    return records;
  }

  void applyEntry(JournalEntry entry) {
    if (pages.size() == 1 || entry.kind() == JournalEntry.Kind.RECORD_PURGED) {
      findPage(pages.size() == 1 ? "" : entry.key()).applyEntry(entry);
      return;
    }
    for (Operations operation : entry.operations().split()) {
      OperationScanner scanner = operation.scan();
      scanner.nextOperation();
      findPage(scanner.getRecord()).applyEntry(entry.withOperations(operation));
    }
  }

  /** It can throw {@link OutdatedImageException}, and must not run on the state thread. */
  public Operations encodeAll() {
    return encodeChunk("", Long.MAX_VALUE).records();
  }

  /** As {@link #encodeAll}, in chunks, so that it needs little more memory than its result. */
  public List<Operations> encodeChunks() {
    List<Operations> chunks = new ArrayList<>();
    for (String after = ""; after != null; ) {
      Chunk chunk = encodeChunk(after, Limits.DEFAULT_PAGE_BYTES);
      chunks.add(chunk.records);
      after = chunk.resumeAfter;
    }
    return chunks;
  }

  /**
   * Returns at least one of the records after ID {@code after}, and more up to {@code maxBytes}.
   * See {@link #encodeAll}.
   */
  public Chunk encodeChunk(String after, long maxBytes) {
    List<RecordContent> contents = new ArrayList<>();
    long chunkBytes = 0;
    for (RecordPage page : pages.tailMap(pages.floorKey(after)).values()) {
      if (page.getBytesBound() == 0) {
        continue;
      }
      for (RecordState record : page.readRange(rows).records.tailMap(after, false).values()) {
        if (record.content != null) {
          chunkBytes += record.getByteCount();
          if (chunkBytes > maxBytes && !contents.isEmpty()) {
            return new Chunk(
                RecordContent.encodeCreations(contents), contents.getLast().getRecord());
          }
          contents.add(record.content);
        }
      }
    }
    return new Chunk(RecordContent.encodeCreations(contents), null);
  }

  /** Returns the pages, or their excerpts if the loaded pages would exceed their limit. */
  private List<? extends ContentPage> selectLoads(
      Map<RecordPage, List<String>> idsByPage, boolean needsValues) {
    if (idsByPage.isEmpty()
        || pages.size() == 1
        || pages.values().stream()
                .filter(page -> page.isLoaded() || idsByPage.containsKey(page))
                .mapToLong(RecordPage::estimateBytes)
                .sum()
            <= maxLoadedBytes) {
      return List.copyOf(idsByPage.keySet());
    }
    List<RecordExcerpt> excerpts = new ArrayList<>();
    idsByPage.forEach(
        (page, ids) ->
            excerpts.add(page.createExcerpt(ids.stream().distinct().toList(), needsValues)));
    return excerpts;
  }

  private static List<List<RecordState>> splitRecords(
      Collection<RecordState> records, PageChanges changes) {
    return ContentPage.splitEvenly(
        records, RecordState::estimateBytes, changes.sizes.recordPageBytes());
  }

  /** Moves {@code records} into new pages. */
  private void addPages(List<RecordState> records, PageChanges changes) {
    for (List<RecordState> part : splitRecords(records, changes)) {
      String firstRecord = part.getFirst().id;
      long id = changes.addPage("records from " + firstRecord, RecordRange.encode(part));
      putPage(firstRecord, RecordPage.Header.describeRecords(id, part));
    }
    records.clear();
  }

  /** Adds the next page in ID order. */
  private void putPage(String firstRecord, RecordPage.Header header) {
    pages.put(pages.isEmpty() ? "" : firstRecord, new RecordPage(header, null, scope, hashes));
  }
}
