package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Invariants;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.ScratchArray;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The decoded content of a patient copy. The write path avoids it through {@link PatientIndex};
 * states, purges and folds load it. Not thread-safe.
 *
 * <p>The encoding is a format version, the patient version, the {@link RecordSet} and the {@link
 * HomeLedger}. A large patient also has {@link ContentPage}s, which lookups load on demand. On the
 * state thread such a lookup can miss, and elsewhere it can throw {@link OutdatedImageException}.
 */
public final class PatientImage {
  private static final int FORMAT_VERSION = 3;

  /** That of an image whose ledger is followed by its {@link HeldPages}. */
  private static final int HELD_PAGES_FORMAT_VERSION = 4;

  /** That of release 0.2.0, whose ledger has no bases and no commit log. */
  private static final int PREVIOUS_FORMAT_VERSION = 2;

  private static final ScratchArray OUTPUT = new ScratchArray();

  private final Scope scope;
  private final Hashes hashes;
  private final ContentSizes sizes;
  private final ContentPage.RowReader rows;
  private RecordSet records;
  private HomeLedger ledger = new HomeLedger();
  private long version;
  private long decodedBytes;

  /** The number of the last journal entry that the image includes. */
  long entryCount;

  /** The number of entries that the image row includes. */
  long foldedEntryCount;

  /** Loads pages, or else replaces the content by {@link #adoptContent}. */
  Consumer<List<? extends ContentPage>> pageLoader;

  /** How much of an image is decoded or encoded. */
  public enum Scope {
    RECORDS,
    RECORDS_AND_LEDGER,

    /** The records and the held writes, of whose bases only the guards are valid. */
    RECORDS_AND_WRITES,

    /** What answers a repeated key. The records of such an image must not be read. */
    LEDGER,

    /** What a {@link PatientIndex} is built from. Such an image takes no entries. */
    INDEX;

    boolean hasValues() {
      return this != INDEX;
    }

    boolean hasLedger() {
      return this != RECORDS;
    }
  }

  /**
   * Decodes the rest of {@code reader}, which includes {@code entryCount} entries and whose pages
   * are in {@code rows}.
   */
  PatientImage(
      ByteReader reader,
      long entryCount,
      Scope scope,
      Hashes hashes,
      ContentSizes sizes,
      ContentPage.RowReader rows) {
    this.entryCount = entryCount;
    foldedEntryCount = entryCount;
    this.scope = scope;
    this.hashes = hashes;
    this.sizes = sizes;
    this.rows = rows;
    pageLoader = pages -> pages.forEach(page -> page.createLoad().apply(rows).run());
    records = new RecordSet(scope, hashes, sizes, rows);
    int byteCount = reader.getRemaining();
    int formatVersion = reader.getArray()[reader.getPosition()];
    if (formatVersion < PREVIOUS_FORMAT_VERSION) {
      LegacyImage legacy = LegacyImage.decode(reader.readRaw(byteCount));
      version = legacy.version();
      legacy.copyTo(records, ledger, scope, hashes);
    } else {
      version = readVersion(reader);
      records.read(reader);
      byteCount = scope == Scope.LEDGER ? reader.getRemaining() : byteCount;
      if (scope.hasLedger()) {
        ledger.read(reader, formatVersion == PREVIOUS_FORMAT_VERSION, scope);
        if (formatVersion == HELD_PAGES_FORMAT_VERSION && scope.hasValues()) {
          ledger.pages.read(reader);
        }
      }
    }
    if (formatVersion < FORMAT_VERSION) {
      ledger.getCommits().restartAfter(version);
    }
    decodedBytes =
        2L * byteCount
            + PatientContent.DECODED_HELD_WRITE_BYTES * ledger.getHeldMutations().size()
            + (records.findPage("").isLoaded() ? 2 * records.getBytesBound() : 0);
  }

  /** Returns the image of a new patient that has {@code creations}. It has no pages. */
  public static byte[] encodeNewPatient(Operations creations) {
    RecordRange range = new RecordRange();
    range.addCreations(creations);
    ByteWriter output = startEncoding(FORMAT_VERSION, 0);
    RecordSet.writeUnpaged(range.records.values(), output);
    new HomeLedger().write(output);
    return output.toByteArray();
  }

  /** Returns the size of the records in a result of {@link #encodeNewPatient}. */
  static long readRecordBytes(byte[] image) {
    ByteReader reader = new ByteReader(image);
    readVersion(reader);
    return RecordSet.readUnpagedBytes(reader);
  }

  /** Returns the records of {@code image}, or null if it has pages or is a {@link LegacyImage}. */
  static @Nullable StoredRecords findStoredRecords(ByteReader image) {
    if (image.getArray()[image.getPosition()] < PREVIOUS_FORMAT_VERSION) {
      return null;
    }
    long imageVersion = readVersion(image);
    ByteReader range = RecordSet.findUnpagedRange(image);
    return range == null ? null : new StoredRecords(imageVersion, RecordRange.skipHistories(range));
  }

  public long getVersion() {
    return version;
  }

  /** Returns the number of the last journal entry that the image includes. */
  public long getEntryCount() {
    return entryCount;
  }

  public ContentSizes getSizes() {
    return sizes;
  }

  /** Returns about the memory of the decoded content, without the pages that were loaded later. */
  public long estimateBytes() {
    return 1024 + decodedBytes;
  }

  /** The result is valid until the next lookup. */
  public RecordSet getRecords() {
    return records;
  }

  /** The result is valid until the next lookup. */
  public HomeLedger getLedger() {
    return ledger;
  }

  public RecordStatus getStatus(String record) {
    return findRecord(record, false).status;
  }

  /**
   * Returns those {@code recordIds} whose purge may have a version above {@code seenVersion}. A
   * purge leaves no version in its record, so it can have any version that no known write has.
   */
  public List<String> listPossibleUnseenPurges(List<String> recordIds, long seenVersion) {
    if (seenVersion >= version) {
      return List.of();
    }
    List<String> purgedRecords =
        recordIds.stream().filter(record -> getStatus(record) == RecordStatus.PURGED).toList();
    return purgedRecords.isEmpty() || countKnownWritesAfter(seenVersion) == version - seenVersion
        ? List.of()
        : purgedRecords;
  }

  /** Counts the versions above {@code seenVersion} of the applied keys that are not archived. */
  private long countKnownWritesAfter(long seenVersion) {
    KeyTable keys = ledger.getKeyTable();
    return Stream.concat(keys.getAppliedOutcomes().stream(), keys.getHeldOutcomes().stream())
        .filter(outcome -> outcome.refusal() == null)
        .mapToLong(KeyOutcome::version)
        .filter(writeVersion -> writeVersion > seenVersion && writeVersion <= version)
        .distinct()
        .count();
  }

  /** Returns a {@code CREATE} operation for each live record among {@code recordIds}. */
  public Operations encodeRecords(Collection<String> recordIds) {
    loadRecords(recordIds);
    return RecordRange.encodeCreations(recordIds.stream().map(this::getRecord).toList());
  }

  /**
   * Returns the outcome of {@code key}, or null if it is unknown or has expired. Feature level 1
   * expired the keys before {@code initialHorizonMillis}.
   */
  public @Nullable KeyOutcome findOutcome(String key, long initialHorizonMillis) {
    PackedKey packed = PackedKey.of(key);
    loadPages(() -> ledger.getKeyTable().findUnloadedPages(packed));
    return ledger.findOutcome(packed, initialHorizonMillis);
  }

  /** As {@link WriteView#mayHaveExpired}, for a {@code key} that {@link #findOutcome} lacks. */
  public boolean mayHaveExpired(String key, Author author, long initialHorizonMillis) {
    long keyMillis = IdempotencyKeys.getTimestamp(key);
    return keyMillis < initialHorizonMillis
        || ledger.getKeyTable().mayHaveExpired(keyMillis, hashes.hashAuthor(author));
  }

  /**
   * Returns the version of {@code key} if it was applied above feature level 1 and has not expired,
   * and otherwise 0. The result does not depend on when a replica has folded its journal.
   */
  public long findAppliedVersion(String key) {
    KeyOutcome outcome = findOutcome(key, 0);
    return outcome != null
            && outcome.refusal() == null
            && (outcome.wasHeld() || outcome.timeMillis() != 0)
            && outcome.getExpiryMillis() >= ledger.getKeyTable().getHorizonMillis()
        ? outcome.version()
        : 0;
  }

  /** Returns which size limit applying {@code operations} would exceed, or null if none. */
  public @Nullable String findExceededLimit(Operations operations) {
    loadRecords(operations.listRecords());
    return runSizeCheck(new SizeCheck(operations, this::getRecord)::findExceededLimit);
  }

  /**
   * Returns the result of {@code check} for the size of the records, which it measures only if
   * their bound fails.
   */
  @Nullable String runSizeCheck(LongFunction<@Nullable String> check) {
    if (check.apply(records.getBytesBound()) == null) {
      return null;
    }
    loadPages(() -> records.listSizeLoads());
    return check.apply(records.getBytesBound());
  }

  /** Loads the pages of {@code keys}, with one miss instead of one for each page. */
  public void loadKeys(Collection<String> keys) {
    loadPages(
        () ->
            keys.stream()
                .flatMap(key -> ledger.getKeyTable().findUnloadedPages(PackedKey.of(key)).stream())
                .distinct()
                .toList());
  }

  /** As {@link #loadKeys}, for records. */
  public void loadRecords(Collection<String> recordIds) {
    loadPages(() -> records.listRecordLoads(recordIds, true));
  }

  /** As {@link #loadRecords}, for {@link #getStatus} only. */
  public void loadStatuses(Collection<String> recordIds) {
    loadPages(() -> records.listRecordLoads(recordIds, false));
  }

  /**
   * Returns the IDs with one of {@code idHashes} among the live, deleted and purged records, by
   * hash. It reads every page.
   */
  public Map<Long, String> findRecordIds(Set<Long> idHashes) {
    loadPages(
        () ->
            records.getPages().stream()
                .filter(page -> page.streamCandidateIds(idHashes) == null)
                .map(page -> new RecordSearch(page, idHashes, hashes))
                .toList());
    return records.getPages().stream()
        .flatMap(page -> Objects.requireNonNull(page.streamCandidateIds(idHashes)))
        .filter(id -> idHashes.contains(hashes.hashText(id)))
        .collect(Collectors.toMap(hashes::hashText, id -> id, (first, _) -> first));
  }

  /**
   * Returns the hashes of the whole records of {@code held} whose IDs it lacks. Release 0.3.0
   * stored only hashes.
   */
  public List<Long> listUnnamedWholeRecords(HeldMutation held) {
    Basis basis = held.basis();
    if (basis == null || basis.policies().wholeRecords().isEmpty() || basis.hasWholeRecordIds()) {
      return List.of();
    }
    Set<Long> namedHashes =
        held.operations().listRecords().stream().map(hashes::hashText).collect(Collectors.toSet());
    return basis.policies().wholeRecords().stream()
        .filter(hash -> !namedHashes.contains(hash))
        .toList();
  }

  public RecordState getRecord(String record) {
    return findRecord(record, true);
  }

  /** Returns those of {@code keys} that are held or discarded, with their operations. */
  public List<HeldMutation> readHeldMutations(List<String> keys) {
    List<String> storedKeys =
        keys.stream().filter(key -> ledger.findHeldMutation(key) != null).toList();
    loadPages(() -> ledger.pages.findUnloadedPages(storedKeys));
    return storedKeys.stream()
        .map(key -> Objects.requireNonNull(ledger.findHeldMutation(key)))
        .map(ledger.pages::resolvePlaceholder)
        .toList();
  }

  /** Returns every held and discarded write in key order, with its operations. */
  List<HeldMutation> readAllHeldMutations() {
    return readHeldMutations(
        ledger.getHeldMutations().stream().map(held -> held.write().key()).toList());
  }

  /**
   * Returns about the size of the pages that have {@code recordIds}, by their first record ID. It
   * loads none.
   */
  public Map<String, Long> measurePages(Stream<String> recordIds) {
    return records.measurePages(recordIds);
  }

  /** Releases the unchanged pages of records and of held writes. The image must not be cached. */
  public void unloadPages() {
    records.getPages().forEach(RecordPage::unloadWithExcerpts);
    unloadHeldPages();
  }

  /** As {@link #unloadPages}, only for held writes. */
  public void unloadHeldPages() {
    ledger.pages.unloadPages();
  }

  /** Loads what a handoff at feature level 1 reads. */
  public void loadAllPages() {
    readAllHeldMutations();
    loadPages(
        () ->
            Stream.<ContentPage>concat(
                    records.getPages().stream(), ledger.getKeyTable().archive.getPages().stream())
                .filter(page -> !page.isLoaded())
                .toList());
  }

  /** Returns the {@link LegacyImage} that another team receives at feature level 1. */
  byte[] encodeForTransfer(Scope transferScope, long keyHorizonMillis) {
    loadAllPages();
    return LegacyImage.encodeTransfer(this, transferScope, keyHorizonMillis, hashes);
  }

  /**
   * Returns the image row, which is {@link #entryCount} and the encoding, and adds the pages that
   * it replaces to {@code changes}. Afterwards only the sizes of the image can be read. Held writes
   * can make the row very large, so it is their only copy, and the image then drops them.
   */
  byte[] encodeRow(long keyHorizonMillis, PageChanges changes) {
    ledger.foldHeldWrites(rows, changes);
    ByteWriter head =
        startEncoding(ledger.pages.isEmpty() ? FORMAT_VERSION : HELD_PAGES_FORMAT_VERSION, version);
    records.foldPages(changes, head);
    ledger.getKeyTable().foldKeys(keyHorizonMillis, rows, changes);
    ByteWriter row = startRow(entryCount, head.size() + ByteWriter.measureEncoding(ledger::write));
    ledger.write(row.writeRaw(head));
    ledger = new HomeLedger();
    Invariants.checkEqual(row.getArray().length, row.size(), "size", "an image row");
    return row.getArray();
  }

  /** Returns a writer with the start of an image row, and room for exactly {@code imageBytes}. */
  static ByteWriter startRow(long entryCount, int imageBytes) {
    int headerBytes =
        ByteWriter.countVarintBytes(entryCount) + ByteWriter.countVarintBytes(imageBytes);
    return new ByteWriter(headerBytes + imageBytes).writeVarint(entryCount).writeVarint(imageBytes);
  }

  void apply(JournalEntry entry) {
    if (scope.hasLedger()) {
      ledger.recordEntry(entry, version, hashes);
    }
    version = entry.version();
    entryCount++;
    decodedBytes += entry.estimateDecodedBytes();
    if (entry.kind() != JournalEntry.Kind.HELD && scope != Scope.LEDGER) {
      records.applyEntry(entry);
    }
  }

  /** Returns a version that no delete without a recorded version follows. */
  long getUnstampedVersionBound() {
    return Math.min(ledger.lastInitialVersion, version);
  }

  /** Takes the content of {@code reloaded}, which is equal but has the pages of a later fold. */
  void adoptContent(PatientImage reloaded) {
    Invariants.checkEqual(entryCount, reloaded.entryCount, "entry count", "a reloaded image");
    foldedEntryCount = reloaded.foldedEntryCount;
    records = reloaded.records;
    ledger = reloaded.ledger;
    decodedBytes = reloaded.decodedBytes;
  }

  private RecordState findRecord(String record, boolean needsValues) {
    RecordState state = records.findPage(record).findRecord(record, needsValues);
    if (state != null) {
      return state;
    }
    loadPages(() -> records.listRecordLoads(List.of(record), needsValues));
    return Objects.requireNonNull(records.findPage(record).findRecord(record, needsValues));
  }

  private void loadPages(Supplier<List<? extends ContentPage>> unloadedPages) {
    for (var pages = unloadedPages.get(); !pages.isEmpty(); pages = unloadedPages.get()) {
      pageLoader.accept(pages);
    }
  }

  private static ByteWriter startEncoding(int formatVersion, long version) {
    return OUTPUT.acquireWriter(32 << 10).writeByte(formatVersion).writeVarint(version);
  }

  private static long readVersion(ByteReader reader) {
    reader.readFormatVersion(
        "patient image",
        Math.clamp(
            reader.getArray()[reader.getPosition()],
            PREVIOUS_FORMAT_VERSION,
            HELD_PAGES_FORMAT_VERSION));
    return reader.readVarint();
  }
}
