package io.epochsync.core.patient;

import io.epochsync.core.model.Invariants;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One team's copy of a patient, from its admission to its eviction. Owned by the state thread.
 *
 * <p>Roles change as follows. A copy is admitted as {@code MIRROR}, {@code PENDING_HOME} or, for a
 * new patient, {@code HOME}. A {@code MIRROR} becomes {@code PENDING_HOME} when the old home hands
 * over its ledger, and a {@code PENDING_HOME} becomes {@code HOME} when the directory activates it.
 */
public final class PatientCopy extends Persistent {
  public static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final PatientStorage storage;
  private final Admission admission;

  /** That of {@link #admission}, which a lookup then need not load. */
  private final String patient;

  private PatientContent content;
  private Role role;
  private Assignment assignment;
  private List<TeamRef> mirrors;
  private long version;
  private long changeEndOffset;
  private long purgeEndOffset;
  private long keyHorizonMillis;
  private @Nullable NavigableSet<HeldWrite> heldWrites;
  private long heldBytes;
  private @Nullable Set<String> purgedRecords;
  private @Nullable PatientIndex index;
  private @Nullable PatientImage image;
  private boolean wasIndexUsed;
  private boolean isEvicted;

  /** The order of the constants is part of the storage format. */
  public enum Role {
    MIRROR,
    PENDING_HOME,
    HOME
  }

  /** The team's access {@code epoch} and feed head {@code offset} when it gained the patient. */
  public record Admission(String team, String patient, long epoch, long offset) {}

  /** What a team receives when it gains a patient or becomes its home. */
  public record Transfer(Role role, Assignment assignment, long keyHorizonMillis, byte[] image) {}

  /** The stored form of a copy without its content. */
  public record Row(
      Admission admission,
      PatientContent.Header content,
      Role role,
      Assignment assignment,
      long version,
      long changeEndOffset,
      long purgeEndOffset,
      long keyHorizonMillis,
      List<HeldWrite> heldWrites,
      List<String> purgedRecords) {}

  public PatientCopy(PatientStorage storage, Row row) {
    this.storage = storage;
    admission = row.admission;
    patient = admission.patient;
    content = new PatientContent(row.content);
    updateAssignment(row.role, row.assignment);
    version = row.version;
    changeEndOffset = row.changeEndOffset;
    purgeEndOffset = row.purgeEndOffset;
    keyHorizonMillis = row.keyHorizonMillis;
    setHeldWrites(row.heldWrites);
    row.purgedRecords.forEach(this::addPurgedRecord);
  }

  public PatientCopy(
      PatientStorage storage, Admission admission, long contentId, Transfer transfer) {
    this.storage = storage;
    this.admission = admission;
    patient = admission.patient;
    updateAssignment(transfer.role, transfer.assignment);
    content = receiveContent(contentId, transfer);
  }

  public String getPatient() {
    return patient;
  }

  public Admission getAdmission() {
    return admission;
  }

  public Role getRole() {
    return role;
  }

  public Assignment getAssignment() {
    return assignment;
  }

  public List<TeamRef> getMirrors() {
    return mirrors;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the offset after the copy's last change in the feed, or 0 if it has none. */
  public long getChangeEndOffset() {
    return changeEndOffset;
  }

  /** Returns the offset after the change of the copy's last record purge, or 0 if it has none. */
  public long getPurgeEndOffset() {
    return purgeEndOffset;
  }

  /** Returns the time before which feature level 1 expired the keys of every author. */
  public long getKeyHorizonMillis() {
    return keyHorizonMillis;
  }

  public long getRecordBytesBound() {
    return content.getRecordBytesBound();
  }

  /** Returns a number that grows with every journal entry. */
  public long getEntryCount() {
    return content.getEntryCount();
  }

  /** Returns the held writes in the order of their arrival. */
  public NavigableSet<HeldWrite> getHeldWrites() {
    return heldWrites == null ? Collections.emptyNavigableSet() : heldWrites;
  }

  /** Returns the purged records. A mirror lacks those that were purged before its admission. */
  public Set<String> getPurgedRecords() {
    return purgedRecords == null ? Set.of() : purgedRecords;
  }

  /** Returns the purged records that {@code operations} name, in their order. */
  public Set<String> findPurgedRecords(Operations operations) {
    if (purgedRecords == null) {
      return Set.of();
    }
    Set<String> found = new LinkedHashSet<>();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      if (purgedRecords.contains(scanner.getRecord())) {
        found.add(scanner.getRecord());
      }
    }
    return found;
  }

  public long getHeldBytes() {
    return heldBytes;
  }

  public ContentSnapshot createSnapshot() {
    return content.createSnapshot(storage);
  }

  /** Reads the objects that a write needs, and returns a number without meaning. */
  public long prefetchMembers() {
    return content.getEntryCount() + (index == null ? 0 : index.getMemoryBytes());
  }

  /** Reads the index entries of the hashes, and returns a number without meaning. */
  public long prefetchEntries(long keyHash, HashedOperations operations) {
    return index == null ? 0 : index.prefetchEntries(keyHash, operations);
  }

  /** Returns the index of a home, reading the store if it is not in memory. */
  public PatientIndex getIndex() {
    wasIndexUsed = true;
    if (index == null) {
      index = new PatientIndex(getImage(), storage.hashes, storage.indexArena);
    }
    return index;
  }

  /** Returns the memory of the index, or 0 if it is not loaded. */
  public long getIndexBytes() {
    return index == null ? 0 : index.getMemoryBytes();
  }

  /**
   * Accepts an index, with an arena of its own, that was built from a snapshot with {@code
   * entryCount} entries.
   */
  public void offerIndex(PatientIndex loaded, ContentSnapshot source, long entryCount) {
    if (index == null
        && !isEvicted
        && source.contentId() == content.getId()
        && entryCount == content.getEntryCount()) {
      loaded.moveToArena(storage.indexArena);
      index = loaded;
    }
  }

  /** Drops the index unless it was used since the previous call. */
  public void releaseIdleIndex() {
    if (!wasIndexUsed) {
      releaseIndex();
    }
    wasIndexUsed = false;
  }

  /** Returns the current content, reading the store unless it was used recently. */
  public PatientImage getImage() {
    if (image == null) {
      storage.registerImage(this);
      image =
          Objects.requireNonNull(
              createSnapshot().loadImage(storage.store, PatientImage.Scope.RECORDS_AND_LEDGER),
              () -> "the store lacks the image of " + admission);
    }
    return image;
  }

  /** Returns the outcome of {@code key}, or null if the key is unknown or forgotten. */
  public @Nullable KeyOutcome findOutcome(String key, long keyHash) {
    if (!getIndex().mayContainKey(keyHash)) {
      return null;
    }
    KeyOutcome outcome =
        image == null && !isBeforeKeyHorizon(IdempotencyKeys.getTimestamp(key))
            ? content.findBufferedOutcome(key, storage)
            : null;
    return outcome == null ? getImage().getLedger().findOutcome(key, keyHorizonMillis) : outcome;
  }

  /** Returns whether an unknown key with the timestamp {@code keyMillis} may have been applied. */
  public boolean mayHaveExpired(long keyMillis, long authorHash) {
    return keyMillis < keyHorizonMillis
        || (isBeforeKeyHorizon(keyMillis)
            && getImage().getLedger().getKeyTable().mayHaveExpired(keyMillis, authorHash));
  }

  /** Returns what a team with {@code newRole} receives. */
  public Transfer createTransfer(Role newRole, Assignment newAssignment) {
    PatientImage.Scope scope =
        newRole == Role.MIRROR ? PatientImage.Scope.RECORDS : PatientImage.Scope.RECORDS_AND_LEDGER;
    return new Transfer(
        newRole,
        newAssignment,
        keyHorizonMillis,
        getImage().encodeForTransfer(scope, keyHorizonMillis));
  }

  /** Turns a mirror into the pending home by replacing its content with that of the old home. */
  public void takeOver(long contentId, Transfer transfer) {
    long mirrorVersion = version;
    deleteContent();
    setAssignment(transfer.role, transfer.assignment);
    content = receiveContent(contentId, transfer);
    Invariants.checkEqual(mirrorVersion, version, "version", admission);
  }

  public void setAssignment(Role newRole, Assignment newAssignment) {
    updateAssignment(newRole, newAssignment);
    storage.changes.markDirty(this);
  }

  public void advanceKeyHorizon(long timeMillis) {
    keyHorizonMillis = Math.max(keyHorizonMillis, timeMillis);
  }

  /**
   * Appends an entry that takes the next version and has the feed position {@code offset}. A home
   * must have applied a write to its index; a mirror has none.
   */
  public void appendChange(JournalEntry entry, long offset) {
    Invariants.checkEqual(version + 1, entry.version(), "next version", admission);
    version++;
    changeEndOffset = offset + 1;
    appendEntry(entry);
    if (entry.kind() == JournalEntry.Kind.RECORD_PURGED) {
      purgeEndOffset = changeEndOffset;
      addPurgedRecord(entry.key());
      releaseIndex();
    }
  }

  /** Drops the held writes that purges have emptied. Call it after the last record of a purge. */
  public void dropPurgedHeldWrites() {
    if (heldWrites != null) {
      setHeldWrites(getImage().getLedger().listHeldWrites());
    }
  }

  /** Appends {@code entry} to the journal, and lists its held write if it has one. */
  public void appendEntry(JournalEntry entry) {
    storage.changes.addBufferedBytes(content.append(entry, storage.journal));
    storage.changes.markDirty(this);
    if (image != null) {
      image.apply(entry, storage.hashes);
    }
    if (entry.held() != null) {
      addHeldWrite(entry.held());
    }
  }

  /** Removes a released or discarded write from the held writes. */
  public void removeHeldWrite(HeldWrite write) {
    Objects.requireNonNull(heldWrites).remove(write);
    heldBytes -= write.byteCount();
  }

  /** Ends the copy's life. The next checkpoint deletes its rows. */
  public void evict() {
    isEvicted = true;
    deleteContent();
  }

  void releaseImage() {
    image = null;
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    if (!isEvicted) {
      PatientContent.Header header = content.captureRows(checkpoint, keyHorizonMillis, storage);
      checkpoint.putRow(
          Table.PATIENT_HEADER.createKey(header.id()),
          ROW_CODEC,
          new Row(
              admission,
              header,
              role,
              assignment,
              version,
              changeEndOffset,
              purgeEndOffset,
              keyHorizonMillis,
              List.copyOf(getHeldWrites()),
              List.copyOf(getPurgedRecords())));
    }
  }

  private PatientContent receiveContent(long contentId, Transfer transfer) {
    PatientImage received =
        PatientImage.decode(transfer.image, PatientImage.Scope.RECORDS_AND_LEDGER);
    version = received.getVersion();
    keyHorizonMillis = transfer.keyHorizonMillis;
    index =
        transfer.role == Role.MIRROR
            ? null
            : new PatientIndex(received, storage.hashes, storage.indexArena);
    setHeldWrites(received.getLedger().listHeldWrites());
    received.getLedger().listPurgedRecords().forEach(this::addPurgedRecord);
    storage.changes.addBufferedBytes(transfer.image.length);
    storage.changes.markDirty(this);
    return new PatientContent(contentId, transfer.image, received.getRecords().getByteCount());
  }

  private void updateAssignment(Role newRole, Assignment newAssignment) {
    role = newRole;
    assignment = storage.assignments.internAssignment(newAssignment);
    mirrors = assignment.getMirrors();
  }

  private boolean isBeforeKeyHorizon(long keyMillis) {
    return keyMillis < Math.max(keyHorizonMillis, getIndex().getKeyHorizonMillis());
  }

  public void releaseIndex() {
    if (index != null) {
      index.releaseWords();
      index = null;
    }
  }

  private void deleteContent() {
    Checkpoint checkpoint = storage.changes.getNextCheckpoint();
    content.captureDeletion(checkpoint);
    checkpoint.deleteRow(Table.PATIENT_HEADER.createKey(content.getId()));
    image = null;
    releaseIndex();
  }

  private void setHeldWrites(List<HeldWrite> writes) {
    heldWrites = null;
    heldBytes = 0;
    writes.forEach(this::addHeldWrite);
  }

  private void addHeldWrite(HeldWrite write) {
    if (heldWrites == null) {
      heldWrites = new TreeSet<>(HeldWrite.ARRIVAL_ORDER);
    }
    heldWrites.add(write);
    heldBytes += write.byteCount();
  }

  private void addPurgedRecord(String record) {
    if (purgedRecords == null) {
      purgedRecords = new TreeSet<>();
    }
    purgedRecords.add(record);
  }
}
