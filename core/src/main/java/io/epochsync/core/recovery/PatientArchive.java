package io.epochsync.core.recovery;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.directory.LegalHold;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.DetachedPatient;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a backup has of one patient, and the rules that rebuild its content. Streams are
 * archived up to different times, so its entries can have gaps. Not thread-safe.
 */
final class PatientArchive {

  static final String ACTOR = "restore";

  private static final int MAX_DRAFT_ENTRY_BYTES = 32 << 20;

  private final Hashes hashes;
  private final List<DetachedPatient> bases = new ArrayList<>(1);
  private final NavigableMap<Long, Supplier<ExportRecord>> entries = new TreeMap<>();
  private final Set<String> purgedRecords = new TreeSet<>();

  /** The writes whose copies follow a gap. */
  private final Set<String> lostCopyKeys = new TreeSet<>();

  private @Nullable PatientEntry directoryEntry;
  private List<String> lastTeams = List.of();
  private @Nullable Assignment archivedAssignment;
  private @Nullable String purgeId;
  private @Nullable LegalHold legalHold;
  private boolean isRedacted;
  private long lastTimeMillis;
  private long lastHeldMillis;

  /**
   * The rebuilt home.
   *
   * @param lostWriteCount the writes that are held because a change before them is missing
   */
  record Content(
      List<ContentChunk> chunks,
      long version,
      long keyHorizonMillis,
      HeldTotals held,
      List<String> purgedRecords,
      int lostWriteCount) {}

  PatientArchive(Hashes hashes) {
    this.hashes = hashes;
  }

  /**
   * Takes the next record. Those of one stream must be in their order.
   *
   * @param source returns the record again, because no limit bounds a patient's entries
   */
  void addRecord(ExportRecord record, Supplier<ExportRecord> source) {
    lastTimeMillis = Math.max(lastTimeMillis, record.timeMillis());
    switch (record.event()) {
      case ExportEvent.State state -> {
        bases.add(state.content());
        purgedRecords.addAll(state.content().purgedRecords());
        if (archivedAssignment == null || archivedAssignment.epoch() < state.assignment().epoch()) {
          archivedAssignment = state.assignment();
        }
      }
      case ExportEvent.Creation creation -> {
        bases.add(DetachedPatient.ofImage(creation.image(), hashes));
        purgedRecords.addAll(creation.purgedRecords());
        // A state of the same epoch can precede the admission of the mirrors.
        if (archivedAssignment == null
            || archivedAssignment.epoch() <= creation.assignment().epoch()) {
          archivedAssignment = creation.assignment();
        }
      }
      case ExportEvent.Entry event -> {
        entries.put(event.sequence(), source);
        purgedRecords.addAll(event.purgedRecords());
        if (event.entry().kind() == JournalEntry.Kind.RECORD_PURGED) {
          purgedRecords.add(event.entry().key());
        }
      }
      case ExportEvent.Redacted _ -> isRedacted = true;
      case ExportEvent.PatientAccess access -> {
        directoryEntry = access.entry();
        lastTeams = access.lastTeams();
        legalHold = access.legalHold();
        purgeId = access.entry().isPurged() ? access.entry().purge() : purgeId;
      }
      case ExportEvent.FencedPurge(Purge purge) -> {
        purgedRecords.addAll(purge.records());
        purgeId = purgeId == null && purge.records().isEmpty() ? purge.id() : purgeId;
      }
      case ExportEvent.UserAccess _,
          ExportEvent.Audit _,
          ExportEvent.DeviceStore _,
          ExportEvent.TeamSettings _,
          ExportEvent.BackupReport _ ->
          throw new IllegalArgumentException(record.event() + " is not an event of a patient");
    }
  }

  /** Returns the ID of the purge of the whole patient, or null if the archive has none. */
  @Nullable String findPurgeId() {
    return purgeId;
  }

  /** Returns whether a purge has removed the patient, even if only a team's stream shows that. */
  boolean isPurged() {
    return purgeId != null || isRedacted;
  }

  @Nullable LegalHold findLegalHold() {
    return legalHold;
  }

  List<String> getLastTeams() {
    return lastTeams;
  }

  long getLastTimeMillis() {
    return lastTimeMillis;
  }

  /** Returns the entry of the directory, or else one with the archived team, or with none. */
  PatientEntry getDirectoryEntry() {
    TeamRef unassigned = TeamRef.getUnassigned(0);
    return directoryEntry != null
        ? directoryEntry
        : new PatientEntry(
            Objects.requireNonNullElse(
                archivedAssignment, new Assignment(1, unassigned, List.of(unassigned))),
            List.of(),
            null,
            null);
  }

  /** Applies the entries up to the first missing one, holds the later writes, and purges. */
  Content rebuildContent(long restoreId) {
    DetachedPatient.Draft draft = openNewestBase();
    // Without a base, even the imported records of version 0 are missing.
    if (!bases.isEmpty()) {
      draft = applyConsecutiveEntries(draft);
      draft.image.getLedger().recordRestore(restoreId, draft.image.getVersion());
    }
    PatientImage image = draft.image;
    lastHeldMillis = HeldTotals.of(image.getLedger().listHeldWrites()).lastHeldAtMillis();
    int lostWriteCount = 0;
    for (Supplier<ExportRecord> source : entries.tailMap(draft.getEntryCount(), false).values()) {
      ExportEvent.Entry event = readEntry(source);
      JournalEntry entry = convertLaterEntry(restoreRecordIds(event), image);
      if (entry != null) {
        draft.applyEntry(entry);
        lostWriteCount += entry.held() == null ? 0 : 1;
        if (event.entry().kind() == JournalEntry.Kind.RELEASED
            || !entry.key().equals(event.entry().key())) {
          image.getLedger().acceptUpdates(entry.key(), entry.operations(), hashes);
        }
      }
    }
    image.loadStatuses(purgedRecords);
    for (String id : purgedRecords) {
      boolean isRecord = HeldWrite.findPurgedKey(id) == null;
      boolean takesVersion = isRecord && image.getStatus(id) != RecordStatus.PURGED;
      if (takesVersion || !isRecord) {
        draft.applyEntry(
            JournalEntry.ofAction(
                JournalEntry.Kind.RECORD_PURGED,
                id,
                image.getVersion() + (takesVersion ? 1 : 0),
                ACTOR,
                lastTimeMillis));
      }
    }
    long version = image.getVersion();
    HeldTotals held = HeldTotals.of(image.getLedger().listHeldWrites());
    return new Content(
        draft.encodeChunks(),
        version,
        draft.keyHorizonMillis,
        held,
        List.copyOf(purgedRecords),
        lostWriteCount);
  }

  /** A release of which only a part is archived counts as missing, so its writes stay held. */
  private DetachedPatient.Draft applyConsecutiveEntries(DetachedPatient.Draft base) {
    long lastSequence = base.getEntryCount();
    while (entries.containsKey(lastSequence + 1)) {
      lastSequence++;
    }
    TrailingRelease release =
        TrailingRelease.readRelease(this::readJournalEntry, base.getEntryCount(), lastSequence);
    DetachedPatient.Draft draft = applyEntries(base, release.previousSequence());
    return release.hasWholeGroups(draft.image) ? applyEntries(draft, lastSequence) : draft;
  }

  /** A field keeps its whole entry in memory, so the draft is encoded again from time to time. */
  private DetachedPatient.Draft applyEntries(DetachedPatient.Draft base, long lastSequence) {
    DetachedPatient.Draft draft = base;
    long byteCount = 0;
    while (draft.getEntryCount() < lastSequence) {
      JournalEntry entry = readJournalEntry(draft.getEntryCount() + 1);
      draft.applyEntry(entry);
      byteCount += entry.operations().getByteCount();
      if (byteCount > MAX_DRAFT_ENTRY_BYTES) {
        draft =
            DetachedPatient.ofChunks(draft.encodeChunks(), draft.keyHorizonMillis, List.of())
                .openDraft(PatientImage.Scope.RECORDS_AND_LEDGER, hashes);
        byteCount = 0;
      }
    }
    return draft;
  }

  private JournalEntry readJournalEntry(long sequence) {
    return restoreRecordIds(readEntry(requireNonNull(entries.get(sequence))));
  }

  private static ExportEvent.Entry readEntry(Supplier<ExportRecord> source) {
    return (ExportEvent.Entry) source.get().event();
  }

  private DetachedPatient.Draft openNewestBase() {
    return (bases.isEmpty()
            ? Stream.of(
                DetachedPatient.ofImage(PatientImage.encodeNewPatient(Operations.EMPTY), hashes))
            : bases.stream())
        .map(base -> base.openDraft(PatientImage.Scope.RECORDS_AND_LEDGER, hashes))
        .max(Comparator.comparingLong(DetachedPatient.Draft::getEntryCount))
        .orElseThrow();
  }

  /**
   * Names the redacted records in the entry again. Their purge then erases the hash of its
   * operations, so that a repeat of the original write is a duplicate and not a reused key.
   */
  private static JournalEntry restoreRecordIds(ExportEvent.Entry event) {
    List<Operation> deletions =
        event.purgedRecords().stream()
            .filter(id -> HeldWrite.findPurgedKey(id) == null)
            .map(Operation::delete)
            .toList();
    return deletions.isEmpty()
        ? event.entry()
        : event
            .entry()
            .redact(
                Operations.encode(
                    Stream.concat(event.entry().operations().decode().stream(), deletions.stream())
                        .toList()));
  }

  /** Returns what stands for an {@code entry} after a gap, or null if nothing does. */
  private @Nullable JournalEntry convertLaterEntry(JournalEntry entry, PatientImage image) {
    String key =
        entry.key().startsWith(HeldWrite.COPY_KEY_PREFIX)
            ? entry.key().substring(HeldWrite.COPY_KEY_PREFIX.length())
            : entry.key();
    if (entry.kind() == JournalEntry.Kind.APPLIED && !key.equals(entry.key())) {
      // The purge of the original leaves its copy in the chart, so it must not erase this write.
      if (purgedRecords.contains(HeldWrite.createPurgeId(key))) {
        key = "copy-" + HexFormat.of().toHexDigits(hashes.hashText(key));
      }
      lostCopyKeys.add(key);
    }
    return switch (entry.kind()) {
      // A write that was released or copied after the gap stays held.
      case APPLIED, RELEASED, HELD ->
          image.findOutcome(key, 0) == null ? holdWrite(key, entry, image) : null;
      case DISCARDED -> {
        HeldMutation held = image.getLedger().findHeldMutation(key);
        yield entry.timeMillis() != 0
                && held != null
                && held.discard() == null
                && !lostCopyKeys.contains(key)
            ? JournalEntry.ofAction(
                entry.kind(), key, image.getVersion(), entry.user(), entry.timeMillis())
            : null;
      }
      case MIRRORED, RECORD_PURGED, RELEASE_REFUSED -> null;
    };
  }

  private JournalEntry holdWrite(String key, JournalEntry entry, PatientImage image) {
    long version = image.getVersion();
    HeldWrite original = entry.held();
    Basis basis =
        Objects.requireNonNullElse(
            entry.basis(), new Basis(List.of(), true, false, Basis.Policies.NONE));
    boolean isLost =
        original == null
            || bases.isEmpty()
            || basis.isLost()
            || entry.baseVersion() > version
            || basis.sources().stream().anyMatch(source -> source.version() > version);
    List<Basis.Source> sources =
        basis.sources().stream()
            .map(
                source ->
                    source.version() > version
                        ? new Basis.Source(
                            source.key(), Basis.Source.NOT_APPLIED, source.suppliedHashes())
                        : source)
            .toList();
    // Increasing times keep the order of the writes, also across the clocks of several homes.
    lastHeldMillis = Math.max(lastHeldMillis + 1, entry.timeMillis());
    return new JournalEntry(
        JournalEntry.Kind.HELD,
        PackedKey.of(key),
        version,
        entry.authorHash(),
        JournalEntry.NO_CONFLICTS,
        entry.operations(),
        new HeldWrite(
                key,
                original == null ? new Author(entry.user(), "") : original.author(),
                original == null || isLost ? MutationResult.Reason.BASE_LOST : original.reason(),
                lastHeldMillis,
                entry.operations().getByteCount())
            .withArrival(entry.timeMillis()),
        entry.timeMillis(),
        Math.min(entry.baseVersion(), version),
        "",
        new Basis(sources, basis.isStated(), isLost, basis.policies(), basis.guards()));
  }
}
