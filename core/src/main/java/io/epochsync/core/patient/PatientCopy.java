package io.epochsync.core.patient;

import io.epochsync.core.model.Invariants;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.PagedValue;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One team's copy of a patient, from its admission to its eviction. Owned by the state thread.
 *
 * <p>Roles change as follows. A copy is admitted as {@code MIRROR}, {@code PENDING_HOME} or, for a
 * new or moved patient, {@code HOME}. A {@code MIRROR} becomes {@code PENDING_HOME} when the old
 * home hands over its ledger, and a {@code PENDING_HOME} becomes {@code HOME} when the directory
 * activates it. A {@code HOME} is also {@code PENDING_HOME} during its {@link Handoff}.
 */
public final class PatientCopy extends PagedValue<PatientCopy.Row> {
  public static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final PatientStorage storage;
  private final String patient;

  /** With the segment's team, these are the {@link Admission}, which would be another object. */
  private final long admissionEpoch;

  private final long admissionOffset;

  final TeamSegment segment;
  PatientContent content;
  @Nullable WriteView view;

  /**
   * False only if the view has no pending entry and no image, so that an append need not read it.
   */
  boolean isViewInUse;

  private Role role;
  private Assignment assignment;
  private List<TeamRef> mirrors;
  private long version;
  private long changeEndOffset;
  private long purgeEndOffset;

  /** A range of the feed, without its end, in which the copy has no change. It is not stored. */
  private long gapStartOffset;

  private long gapEndOffset;

  /** The components of the {@link ImageStamp}. */
  private long imageVersion;

  private long imageEndOffset;

  private long keyHorizonMillis;
  private HeldTotals held = HeldTotals.NONE;
  private @Nullable Set<String> purgedRecords;
  private long purgedRecordBytes;
  private @Nullable CachedImage image;
  private @Nullable Object identity;

  /** Decisions that were made before this log index are void. */
  private long cancellationIndex;

  private boolean isEvicted;
  private boolean isFlushDue;

  /** The order of the constants is part of the storage format. */
  public enum Role {
    @Tag(0)
    MIRROR,
    @Tag(1)
    PENDING_HOME,
    @Tag(2)
    HOME
  }

  /** The team's access {@code epoch} and feed head {@code offset} when it gained the patient. */
  public record Admission(String team, String patient, long epoch, long offset) {}

  /** What a team receives when it gains a patient or becomes its home. */
  public record Transfer(Role role, Assignment assignment, long keyHorizonMillis, byte[] image) {}

  /**
   * The stored form of a copy without its content.
   *
   * @param heldWrites what the releases up to 0.2.0 stored instead of {@code held}
   * @param imageStamp null if it is unknown, or the row is of a release up to 0.4.0
   */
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
      List<String> purgedRecords,
      @Nullable Long cancellationIndex,
      @Nullable HeldTotals held,
      @Nullable ImageStamp imageStamp) {}

  private record ViewLoadKey(PatientCopy copy) {}

  public PatientCopy(PatientStorage storage, Row row) {
    this.storage = storage;
    patient = row.admission.patient;
    admissionEpoch = row.admission.epoch;
    admissionOffset = row.admission.offset;
    segment = storage.segments.getSegment(row.admission.team);
    content = new PatientContent(row.content);
    updateAssignment(row.role, row.assignment);
    version = row.version;
    changeEndOffset = row.changeEndOffset;
    purgeEndOffset = row.purgeEndOffset;
    keyHorizonMillis = row.keyHorizonMillis;
    cancellationIndex = Objects.requireNonNullElse(row.cancellationIndex, 0L);
    held = row.held == null ? HeldTotals.of(row.heldWrites) : row.held;
    row.purgedRecords.forEach(this::addPurgedRecord);
    if (row.imageStamp == null) {
      resetImageStamp();
    } else {
      imageVersion = row.imageStamp.version();
      imageEndOffset = row.imageStamp.endOffset();
    }
  }

  public PatientCopy(PatientStorage storage, Admission admission, ReceivedPatient received) {
    this.storage = storage;
    patient = admission.patient;
    admissionEpoch = admission.epoch;
    admissionOffset = admission.offset;
    segment = storage.segments.getSegment(admission.team);
    updateAssignment(received.summary().role(), received.summary().assignment());
    content = received.content();
    applySummary(received.summary());
  }

  @Override
  public String getKey() {
    return patient;
  }

  public String getPatient() {
    return patient;
  }

  /** Returns what stands for this object in a cache key, which must not keep it in memory. */
  public Object getIdentity() {
    identity = identity == null ? new Object() : identity;
    return identity;
  }

  public Admission getAdmission() {
    return new Admission(segment.team, patient, admissionEpoch, admissionOffset);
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

  /**
   * Returns the offset before which a state must include every change, for a reader whose feed
   * continues at {@code resumeOffset}. No state may have a purged record.
   */
  public long getRequiredStateOffset(long resumeOffset) {
    return Math.max(purgeEndOffset, Math.min(resumeOffset, changeEndOffset));
  }

  /** As {@link #getRequiredStateOffset}, but lower if {@code resumeOffset} is in the known gap. */
  public long getRequiredBundleOffset(long resumeOffset) {
    boolean isInGap = gapStartOffset <= resumeOffset && resumeOffset <= gapEndOffset;
    return getRequiredStateOffset(isInGap ? gapStartOffset : resumeOffset);
  }

  /**
   * Call it before a change takes {@code nextOffset}. If that is the first change from {@code
   * joinOffset} on, it records the gap before it. The resync of the member who has joined there can
   * then still use a state from the gap, which the change would otherwise hide.
   */
  public void recordGap(long joinOffset, long nextOffset) {
    if (changeEndOffset <= joinOffset) {
      gapStartOffset = changeEndOffset;
      gapEndOffset = nextOffset;
    }
  }

  /** Returns the version that the stored image is expected to have. See {@link ImageStamp}. */
  public long getImageVersion() {
    return imageVersion;
  }

  /**
   * Returns the offset of the first change after {@link #getImageVersion}. It is {@link
   * Long#MAX_VALUE} if there is none, and negative if it is unknown.
   */
  public long getImageEndOffset() {
    return imageVersion == version ? Long.MAX_VALUE : imageEndOffset;
  }

  /** Returns whether a fold is cheap, and will probably leave all records in the image row. */
  public boolean isSmall() {
    return getRecordBytesBound() + getHeldBytes() <= storage.sizes.recordPageBytes();
  }

  /** Returns the time before which feature level 1 expired the keys of every author. */
  public long getKeyHorizonMillis() {
    return keyHorizonMillis;
  }

  public long getRecordBytesBound() {
    return content.getRecordBytesBound();
  }

  public long getContentId() {
    return content.getId();
  }

  /** Returns a number that changes when a checkpoint replaces pages of the content. */
  public int getPageGeneration() {
    return content.pageGeneration;
  }

  /** Returns a number that grows with every journal entry. */
  public long getEntryCount() {
    return content.getEntryCount();
  }

  public HeldTotals getHeldTotals() {
    return held;
  }

  /** Returns the held and discarded writes in the order of their arrival. It can miss. */
  public List<HeldWrite> listHeldWrites() {
    return held.isEmpty() ? List.of() : getImage().getLedger().listHeldWrites();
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

  /** Returns the size of the held and discarded writes. */
  public long getHeldBytes() {
    return held.byteCount();
  }

  public ContentSnapshot createSnapshot() {
    return content.createSnapshot(segment, storage);
  }

  /** Loads this object into the CPU cache. The caller must consume the result. */
  public long prefetchFields() {
    return version + cancellationIndex + role.ordinal() + (image == null ? 0 : 1);
  }

  /** As {@link #prefetchFields}, for the other objects that a write reads. */
  public long prefetchMembers() {
    return patient.length()
        + content.getEntryCount()
        + (view == null ? 0 : view.getIndex().prefetchLocation());
  }

  /** As {@link #prefetchMembers}, for what appending a decided write reads. */
  public long prefetchForAppend() {
    return content.getId() + (isViewInUse && view != null && view.hasPendingEntries() ? 1 : 0);
  }

  /** As {@link #prefetchMembers}, for the index entries of {@code write}. */
  public long prefetchEntries(HashedEntry write) {
    return view == null ? 0 : view.getIndex().prefetchEntries(write);
  }

  public boolean hasView() {
    return view != null;
  }

  /** Returns the view of a home. It can miss; see {@link CachedStore}. */
  public WriteView getView() {
    updateView();
    if (view == null) {
      storage.store.handleMiss(createViewLoad());
    }
    Objects.requireNonNull(view).markUsed();
    return view;
  }

  /** Call it before the buffered entries leave memory. */
  void updateView() {
    if (view != null) {
      view.updateIndex();
    }
  }

  /** Drops the view, which must have no pending entry that can still be applied. */
  public void discardView() {
    if (view != null) {
      view.discard();
    }
  }

  /** Returns the applied content. It can miss; see {@link CachedStore}. */
  public PatientImage getImage() {
    image = image == null ? new CachedImage(this, storage, List::of) : image;
    return image.getImage();
  }

  /** Returns the content after the writes that this replica has decided. It can miss. */
  public PatientImage getDecidedImage() {
    return view != null && view.hasPendingEntries() ? view.getImage() : getImage();
  }

  /** Returns the entry count of {@link #getDecidedImage}. */
  public long getDecidedEntryCount() {
    return view == null ? getEntryCount() : view.getEntryCount();
  }

  /** Returns whether the decisions that were made at {@code appliedIndex} have been canceled. */
  public boolean hasCanceledDecisions(long appliedIndex) {
    return appliedIndex < cancellationIndex;
  }

  /** Voids the decisions that are not applied yet, because they assume another state. */
  public void cancelDecisions() {
    cancellationIndex = storage.appliedIndex.getAsLong();
    markDirty();
    if (view != null && view.hasPendingEntries()) {
      discardView();
    }
  }

  /** Returns what a team with {@code newRole} receives at feature level 1. */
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
  public void takeOver(ReceivedPatient received) {
    long mirrorVersion = version;
    deleteContent();
    updateAssignment(received.summary().role(), received.summary().assignment());
    content = received.content();
    applySummary(received.summary());
    Invariants.checkEqual(mirrorVersion, version, "version", getAdmission());
  }

  public void setAssignment(Role newRole, Assignment newAssignment) {
    updateAssignment(newRole, newAssignment);
    markDirty();
  }

  public void advanceKeyHorizon(long timeMillis) {
    keyHorizonMillis = Math.max(keyHorizonMillis, timeMillis);
    markDirty();
  }

  /** Appends {@code entry}, which takes the next version, and its {@code change} to the feed. */
  public void appendChange(JournalEntry entry, Event.Change change) {
    advanceVersion(entry.version(), change.offset());
    appendEntry(entry, change);
    if (entry.kind() == JournalEntry.Kind.RECORD_PURGED) {
      purgeEndOffset = changeEndOffset;
      addPurgedRecord(entry.key());
      markGrown();
    }
  }

  /** As the other form, for a home's {@code change} that takes the feed's {@code offset}. */
  public void appendChange(EncodedChange change, long offset) {
    advanceVersion(change.getVersion(), offset);
    content.countEntry(change.operationBytes);
    publishEntry(segment.appendChange(this, change, offset));
    if (image != null) {
      image.applyEntry(change.decodeEntry());
    }
    if (isViewInUse && view != null) {
      view.followChange(change);
    }
  }

  /** Sets the totals after a review, a purge or a handoff, which only the leader computes. */
  public void setHeldTotals(HeldTotals totals) {
    held = totals;
    markDirty();
  }

  /** Appends {@code entry} to the journal, and lists its held write if it has one. */
  public void appendEntry(JournalEntry entry) {
    appendEntry(entry, null);
  }

  /** Restores what the copy's row lacks of {@code record}. */
  void restoreEntry(SegmentRecord record) {
    if (record.offset() != SegmentRecord.NO_OFFSET && record.entry().version() > version) {
      advanceVersion(record.entry().version(), record.offset());
      content.countEntry(record.entry().operations().getByteCount());
    }
  }

  /** Makes the next checkpoint move the buffered entries to the content's rows. */
  void requestFlush() {
    if (content.hasBufferedEntries()) {
      isFlushDue = true;
      markDirty();
    }
  }

  /** Expects the image to have the current version, unless the store has journal rows. */
  void resetImageStamp() {
    imageVersion = content.hasJournalRows() ? ImageStamp.UNKNOWN : version;
    imageEndOffset = ImageStamp.UNKNOWN;
  }

  private void advanceVersion(long nextVersion, long offset) {
    Invariants.checkEqual(version + 1, nextVersion, "next version", patient);
    if (version == imageVersion) {
      imageEndOffset = offset;
    }
    version++;
    changeEndOffset = offset + 1;
  }

  private void appendEntry(JournalEntry entry, Event.@Nullable Change change) {
    if (entry.kind() == JournalEntry.Kind.RECORD_PURGED) {
      cancelDecisions();
    }
    content.countEntry(entry.operations().getByteCount());
    publishEntry(segment.appendEntry(this, entry, change));

    // restoreEntry repeats all that these two kinds do to the row.
    if (entry.kind() != JournalEntry.Kind.APPLIED && entry.kind() != JournalEntry.Kind.MIRRORED) {
      markDirty();
    }
    if (image != null) {
      image.applyEntry(entry);
    }
    if (view != null) {
      view.followEntry(entry);
    }
    if (entry.held() != null) {
      held = held.addWrite(entry.held());
    }
  }

  /** {@code position} is that of the last entry in the segment. */
  private void publishEntry(long position) {
    if (role != Role.MIRROR && storage.journalListener.isEnabled()) {
      ByteReader record = segment.getRecords().readRecord(position);
      SegmentRecord.readLink(record);
      storage.journalListener.onEntry(content.getEntryCount(), record);
    }
  }

  /** Erases the discarded write that {@code purgeId} stands for. That takes no version. */
  public void purgeDiscardedWrite(String purgeId) {
    appendEntry(
        JournalEntry.of(JournalEntry.Kind.RECORD_PURGED, purgeId, version, Operations.EMPTY));
    addPurgedRecord(purgeId);
    markGrown();
  }

  /** Drops the decoded content, which would otherwise retain the entries that are appended next. */
  public void releaseImage() {
    CachedImage.close(image);
    image = null;
  }

  /** Makes the next checkpoint delete the rows of the content. */
  public void deleteContent() {
    content.captureDeletion(storage.changes.getNextCheckpoint());
    releaseImage();
    discardView();
  }

  /** Releases the cached content of a copy that leaves memory or its team. */
  public void unload() {
    isEvicted = true;
    releaseImage();
    discardView();
  }

  @Override
  protected Row captureRow(Checkpoint checkpoint) {
    boolean mustFlush = isFlushDue || isEvicted;
    isFlushDue = false;
    return new Row(
        getAdmission(),
        content.captureRows(checkpoint, this, mustFlush),
        role,
        assignment,
        version,
        changeEndOffset,
        purgeEndOffset,
        keyHorizonMillis,
        List.of(),
        List.copyOf(getPurgedRecords()),
        cancellationIndex,
        held.isEmpty() ? null : held,
        imageVersion == ImageStamp.UNKNOWN
            ? null
            : new ImageStamp(imageVersion, Math.max(0, imageEndOffset)));
  }

  @Override
  protected long estimateBytes() {
    return 326 + patient.length() + (held.isEmpty() ? 0 : 40) + purgedRecordBytes;
  }

  @Override
  protected boolean hasDeferredChanges() {
    return content.hasBufferedEntries();
  }

  @Override
  protected boolean isPinned() {
    return view != null && view.hasPendingEntries();
  }

  private Prefetch.Load createViewLoad() {
    return createLoad(
        new ViewLoadKey(this),
        estimateLoadBytes(),
        (snapshot, store) -> {
          PatientIndex index = snapshot.loadIndex(store);
          return index == null ? null : () -> installView(index);
        });
  }

  /** Returns about the memory that a load of the image needs, without its pages. */
  public long estimateLoadBytes() {
    return content.estimateLoadBytes(getHeldTotals());
  }

  /**
   * Returns a load that runs {@code reader} on a worker, with a private copy of {@link #getImage}
   * or a later image. {@code consumer} gets the result on the state thread.
   *
   * @param readerBytes the memory that {@code reader} needs besides the image
   */
  public <T> Prefetch.Load createImageRead(
      Object key, long readerBytes, Function<PatientImage, T> reader, Consumer<T> consumer) {
    return createLoad(
        key,
        estimateLoadBytes() + readerBytes,
        (snapshot, store) -> {
          T result = snapshot.readImage(store, PatientImage.Scope.RECORDS_AND_LEDGER, reader);
          return result == null
              ? null
              : () -> {
                consumer.accept(result);
                return null;
              };
        });
  }

  /** Returns a load that runs {@code reader} on a worker. It returns null if the rows are gone. */
  Prefetch.Load createLoad(
      Object key,
      long byteCount,
      BiFunction<ContentSnapshot, Store, Prefetch.@Nullable Installation> reader) {
    ContentSnapshot snapshot = createSnapshot();
    return new Prefetch.Load(
        key,
        byteCount,
        /* isContent= */ true,
        store -> {
          Prefetch.Installation prepared = reader.apply(snapshot, store);
          return () ->
              isEvicted || snapshot.contentId() != content.getId()
                  ? null
                  : Objects.requireNonNull(
                          prepared, () -> "the store lacks the image of " + getAdmission())
                      .install();
        });
  }

  /**
   * Visits the entries that were appended during a load. Returns false if some have left memory.
   */
  boolean catchUp(long loadedEntryCount, Consumer<JournalEntry> visitor) {
    return createSnapshot().visitEntriesAfter(loadedEntryCount, visitor);
  }

  /** As the other form, for the entries that {@code index} lacks. */
  boolean catchUp(PatientIndex index) {
    return index.entryCount == getEntryCount()
        || catchUp(
            index.entryCount,
            entry -> index.applyEntry(entry, HashedEntry.of(entry, storage.hashes)));
  }

  private @Nullable WriteView installView(PatientIndex index) {
    if (view == null && catchUp(index)) {
      view = new WriteView(this, storage, index);
    }
    return view;
  }

  private void applySummary(CopySummary summary) {
    version = summary.version();
    resetImageStamp();
    keyHorizonMillis = summary.keyHorizonMillis();
    cancelDecisions();
    held = HeldTotals.of(summary.heldWrites());
    summary.purgedRecords().forEach(this::addPurgedRecord);
    markDirty();
  }

  private void updateAssignment(Role newRole, Assignment newAssignment) {
    role = newRole;
    assignment = storage.assignments.internAssignment(newAssignment);
    mirrors = assignment.getMirrors();
  }

  private void addPurgedRecord(String record) {
    if (purgedRecords == null) {
      purgedRecords = new TreeSet<>();
    }
    purgedRecordBytes += purgedRecords.add(record) ? 100 + record.length() : 0;
  }
}
