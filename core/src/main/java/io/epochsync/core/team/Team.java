package io.epochsync.core.team;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.EncodedChange;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientStorage;
import io.epochsync.core.patient.ReceivedPatient;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A team's members, patient copies, feed and access log. Each admission and each removal takes the
 * next access epoch. Owned by the state thread.
 */
public final class Team extends Persistent {
  /** After a restore of a backup, this access epoch stands for all removals of the lost history. */
  public static final long RESTORE_EPOCH = 1;

  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);
  private static final RecordCodec<Member> MEMBER_CODEC = RecordCodec.of(Member.class);

  private final String name;
  private final ChangeTracker changes;
  private final AccessLog accessLog;
  private final Feed feed;
  private final StoredBundles bundles;
  private final DeviceRegistry deviceRegistry;
  private final RevokedDevices revokedSharedDevices;
  private final Map<String, Member> members = new HashMap<>();
  private final NavigableSet<String> sortedUsers = new TreeSet<>();
  private final Roster roster;
  private final LongSupplier appliedIndex;
  private long patientCount;
  private boolean acceptsLateNotes;
  private long readEpoch;
  private long accessEpoch;
  private long membershipEpoch;
  private int restoreCount;
  private long restoreEpoch;

  /** No member has changed after this log index. It is local to this replica. */
  private long memberChangeIndex;

  private record Row(
      String name,
      long accessEpoch,
      long membershipEpoch,
      @Nullable Long patientCount,
      @Nullable Boolean acceptsLateNotes,
      @Nullable Integer restoreCount,
      @Nullable Long restoreEpoch,
      StoredBundles.@Nullable Summary bundles) {}

  public Team(
      String name, PatientStorage storage, BuildCache cache, RevokedDevices revokedSharedDevices) {
    this.revokedSharedDevices = revokedSharedDevices;
    roster = new Roster(name, storage);
    this.name = name;
    appliedIndex = storage.appliedIndex;
    memberChangeIndex = appliedIndex.getAsLong();
    changes = storage.store.changes;
    accessLog = new AccessLog(name, storage.store);
    feed = new Feed(name, accessLog, storage.segments.getSegment(name), changes, cache);
    bundles = new StoredBundles(this, changes, storage.sizes.getMinPatientsToReplay());
    deviceRegistry = new DeviceRegistry(name, storage.store);
  }

  /** Loads the rows of every team into the object that {@code teams} returns for its name. */
  public static void loadTeams(Store store, ChangeTracker changes, Function<String, Team> teams) {
    Table.TEAM.loadRows(
        store,
        ROW_CODEC,
        row -> {
          Team team = teams.apply(row.name);
          team.accessEpoch = row.accessEpoch;
          team.membershipEpoch = row.membershipEpoch;
          team.patientCount = Objects.requireNonNullElse(row.patientCount, 0L);
          team.acceptsLateNotes = Objects.requireNonNullElse(row.acceptsLateNotes, false);
          team.restoreCount = Objects.requireNonNullElse(row.restoreCount, 0);
          team.restoreEpoch = Objects.requireNonNullElse(row.restoreEpoch, 0L);
          team.bundles.setSummary(row.bundles);
        });
    Table.MEMBER.loadRows(
        store, MEMBER_CODEC, member -> teams.apply(member.team()).indexMember(member));
    PagedMap.loadBoundaries(store, Table.PATIENT_HEADER, owner -> teams.apply(owner).roster.copies);
    PagedMap.loadBoundaries(store, Table.ADMISSION, owner -> teams.apply(owner).roster.admissions);
    Feed.loadFeeds(store, teamName -> teams.apply(teamName).feed);
    AccessLog.loadLogs(store, changes, teams);
    DeviceRegistry.loadRegistries(store, changes, teamName -> teams.apply(teamName).deviceRegistry);
  }

  public String getName() {
    return name;
  }

  public Feed getFeed() {
    return feed;
  }

  public AccessLog getAccessLog() {
    return accessLog;
  }

  public DeviceRegistry getDeviceRegistry() {
    return deviceRegistry;
  }

  /** Returns the merges of blocks that suit the cursors of the team's devices. It can miss. */
  public List<SealedBlocks.Merge> planBlockMerges() {
    return feed.getSealedBlocks().planMerges(deviceRegistry.sampleSyncTimesMillis());
  }

  /** Updates {@link SealedBlocks#listUnreadBlocks} with the devices' last pulls. It can miss. */
  public SealedBlocks updateUnreadBlocks() {
    feed.getSealedBlocks().countReaders(deviceRegistry.sampleSyncTimesMillis());
    return feed.getSealedBlocks();
  }

  /** Returns the members whose user IDs follow {@code user}, in ID order. */
  public Stream<Member> streamMembersAfter(String user) {
    return sortedUsers.tailSet(user, false).stream().map(members::get);
  }

  public int getMemberCount() {
    return members.size();
  }

  public long getPatientCount() {
    return patientCount;
  }

  public long getAccessEpoch() {
    return accessEpoch;
  }

  /** Returns the epoch of the last grant. */
  public long getMembershipEpoch() {
    return membershipEpoch;
  }

  public boolean acceptsLateNotes() {
    return acceptsLateNotes;
  }

  /** Returns whether that is a change. */
  public boolean setAcceptsLateNotes(boolean isEnabled) {
    boolean isChange = acceptsLateNotes != isEnabled;
    acceptsLateNotes = isEnabled;
    changes.markDirty(this);
    return isChange;
  }

  public @Nullable Member findMember(String user) {
    return members.get(user);
  }

  /** Returns why {@code author} may not use the team, or null if they may. */
  public Event.@Nullable RemoveReason findDenial(Author author) {
    Member member = members.get(author.user());
    if (member == null) {
      return Event.RemoveReason.MEMBERSHIP_REVOKED;
    }
    return (member.revokedDevices().contains(author.device())
            || revokedSharedDevices.containsDevice(author.device()))
        ? Event.RemoveReason.DEVICE_REVOKED
        : null;
  }

  /** Returns whether {@link #findDenial} denies any device of the member {@code user}. */
  public boolean hasRevokedDevice(String user) {
    return !revokedSharedDevices.isEmpty()
        || !Objects.requireNonNull(members.get(user)).revokedDevices().isEmpty();
  }

  /** Makes the pushes that were decided earlier check their authors again. */
  public void recordMemberChange() {
    memberChangeIndex = appliedIndex.getAsLong();
  }

  /** Returns false only if every member is as it was after the log entry {@code index}. */
  public boolean mayHaveOtherMembersThanAt(long index) {
    return memberChangeIndex > index;
  }

  /** Returns the copy or null. Every lookup of a copy can miss; see {@link PagedMap}. */
  public @Nullable PatientCopy findCopy(String patient) {
    return roster.findCopy(patient);
  }

  /** As {@link #findCopy}, for the patient of each mutation. */
  public @Nullable PatientCopy[] findCopies(List<Mutation> mutations) {
    return roster.findCopies(mutations);
  }

  /**
   * Returns each copy that is in memory and has the given hash of its ID and content ID, or null.
   */
  public @Nullable PatientCopy[] findLoadedCopies(long[] patientHashes, long[] contentIds) {
    return roster.findLoadedCopies(patientHashes, contentIds);
  }

  /** Returns whether the lookup of a copy can miss. */
  public boolean hasUnloadedCopies() {
    return roster.copies.hasUnloadedPages();
  }

  /** Returns the copies whose patient IDs follow {@code patient}, in ID order. */
  public Stream<PatientCopy> streamCopiesAfter(String patient) {
    return roster.copies.streamValuesAfter(patient);
  }

  /** Returns the copies that were admitted after {@code epoch}, in order of admission. */
  public Stream<PatientCopy> streamCopiesAdmittedAfter(long epoch) {
    return roster.streamAdmittedAfter(epoch);
  }

  /** See {@link PatientCopy#discardView}. */
  public void discardViews() {
    roster.discardViews();
  }

  /** Returns the newest admissions that are in memory, newest first. */
  public Stream<PatientCopy> streamLoadedAdmissions() {
    return roster.streamLoadedAdmissions();
  }

  /** Counts up to {@code limit} of the current copies that were admitted after {@code epoch}. */
  public long countAdmissionsAfter(long epoch, int limit) {
    return roster.admissions.streamValuesAfter(PagedMap.formatKey(epoch)).limit(limit).count();
  }

  /** Returns true only if no admission or reassignment followed {@code epoch}. */
  public boolean hasOnlyPurgesAfter(long epoch) {
    return epoch == accessEpoch
        || (accessLog.getLastEpoch() == accessEpoch && accessLog.hasOnlyPurgesAfter(epoch));
  }

  /** Returns whether a current copy was admitted at {@code epoch}. */
  public boolean hasAdmission(long epoch) {
    return roster.admissions.find(PagedMap.formatKey(epoch)) != null;
  }

  /** Adds an admitted copy, or one that is migrated from store format 1. */
  public void addCopy(PatientCopy copy) {
    roster.addCopy(copy);
    patientCount++;
    changes.markDirty(this);
  }

  public StoredBundles getBundles() {
    return bundles;
  }

  /** As {@link Feed#startScrub}, and the next checkpoint also deletes the stored bundles. */
  public FeedScrub startScrub() {
    bundles.deleteBundles();
    return feed.startScrub();
  }

  /**
   * Ignores a confirmed removal that a grant has overtaken, as the store may have a new copy, and a
   * pull that a confirmed removal has overtaken. Returns what {@link DeviceRegistry#recordSync}
   * does.
   */
  public List<DeviceSync> recordSync(DeviceSync sync, int featureLevel) {
    boolean isDenied = findDenial(sync.reader()) != null;
    boolean checksOrder = featureLevel >= FeatureLevel.ATOMIC_CALLS;
    boolean isOutdated =
        switch (sync.kind()) {
          case REMOVAL_CONFIRMED ->
              !isDenied || (checksOrder && sync.accessEpoch() != membershipEpoch);
          case CONFIRMED -> checksOrder && isDenied && getDeviceRegistry().hasErasedSince(sync);
          default -> false;
        };
    return isOutdated ? List.of() : getDeviceRegistry().recordSync(sync, featureLevel);
  }

  /** Makes every later cursor confirm {@link #RESTORE_EPOCH}, also in a team without patients. */
  public void finishRestore() {
    accessEpoch = Math.max(accessEpoch, RESTORE_EPOCH);
    changes.markDirty(this);
  }

  /**
   * Takes an access epoch for the cluster's restore number {@code newRestoreCount}, once. A store
   * that confirms this epoch has no patient that only the lost history gave to this team.
   */
  public void recordRestore(int newRestoreCount) {
    if (newRestoreCount > restoreCount) {
      restoreCount = newRestoreCount;
      restoreEpoch = ++accessEpoch;
      changes.markDirty(this);
    }
  }

  public boolean hasRecordedRestore(int count) {
    return restoreCount >= count;
  }

  /** Returns the epoch of the last {@link #recordRestore}, or 0. */
  public long getRestoreEpoch() {
    return restoreEpoch;
  }

  public void grantMembership(String user, List<String> revokedDevices) {
    putMember(
        new Member(
            name, user, ++membershipEpoch, feed.getHeadOffset(), List.copyOf(revokedDevices)));
    changes.markDirty(this);
  }

  public void revokeMembership(String user) {
    recordMemberChange();
    members.remove(user);
    sortedUsers.remove(user);
    changes.getNextCheckpoint().deleteRow(createMemberKey(user));
  }

  public void setRevokedDevices(String user, List<String> revokedDevices) {
    Member member = Objects.requireNonNull(members.get(user));
    putMember(new Member(name, user, member.epoch(), member.joinOffset(), revokedDevices));
  }

  public PatientCopy admitPatient(
      String patient, PatientStorage storage, ReceivedPatient received) {
    PatientCopy copy =
        new PatientCopy(
            storage,
            new PatientCopy.Admission(name, patient, ++accessEpoch, feed.getHeadOffset()),
            received);
    addCopy(copy);
    changes.getDigest().add(accessEpoch, copy.getVersion());
    return copy;
  }

  /** Removes {@code copy}, whose content the caller deletes or hands off. */
  public Removal evictPatient(PatientCopy copy, boolean isPurge) {
    roster.removeCopy(copy);
    patientCount--;
    copy.unload();
    return logRemoval(copy, null, isPurge);
  }

  /** Erases {@code record}, which takes the next patient version as a change without operations. */
  public Removal purgeRecord(PatientCopy copy, String record, String actor, long timeMillis) {
    Removal removal = logRemoval(copy, record, true);
    appendChange(
        copy,
        JournalEntry.ofAction(
            JournalEntry.Kind.RECORD_PURGED, record, copy.getVersion() + 1, actor, timeMillis),
        actor,
        timeMillis);
    return removal;
  }

  /**
   * Returns a removal that stops the running reviews and export reads of {@code patient}. It
   * concerns no tablet, so it is counted and not added to the access log.
   */
  public Removal invalidateReads(String patient) {
    readEpoch++;
    return createReadRemoval(patient);
  }

  /** As {@link #invalidateReads}, only for the responses that have entered the send gate. */
  public Removal createReadRemoval(String patient) {
    return new Removal(getName(), getAccessEpoch(), patient, "", true, 0, 0, null);
  }

  /** Returns the number of {@link #invalidateReads} calls since this team was loaded. */
  public long getReadEpoch() {
    return readEpoch;
  }

  /** Appends {@code entry} to the journal of {@code copy}, and its change to the feed. */
  public void appendChange(
      PatientCopy copy, JournalEntry entry, String user, long committedAtMillis) {
    long offset = feed.getHeadOffset();
    changes.getDigest().add(offset, entry.version());
    copy.recordGap(bundles.getLastJoinOffset(), offset);
    copy.appendChange(
        entry,
        new Event.Change(
            copy.getPatient(),
            entry.version(),
            user,
            committedAtMillis,
            entry.operations(),
            offset));
    feed.sealFullTail();
  }

  /** Appends {@code change} to the journal of the home {@code copy}, and to the feed. */
  public void appendChange(PatientCopy copy, EncodedChange change) {
    long offset = feed.getHeadOffset();
    changes.getDigest().add(offset, change.getVersion());
    copy.recordGap(bundles.getLastJoinOffset(), offset);
    copy.appendChange(change, offset);
    feed.sealFullTail();
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    checkpoint.putRow(
        Table.TEAM.createKey(name),
        ROW_CODEC,
        new Row(
            name,
            accessEpoch,
            membershipEpoch,
            patientCount,
            acceptsLateNotes,
            restoreCount,
            restoreEpoch,
            bundles.findSummary()));
  }

  /** Appends a new removal, or one that is migrated from store format 1. */
  void addRemoval(Removal removal) {
    accessLog.addRemoval(removal, feed.getFirstStoredOffset());
  }

  private Removal logRemoval(PatientCopy copy, @Nullable String record, boolean isPurge) {
    Removal removal =
        new Removal(
            name,
            ++accessEpoch,
            copy.getPatient(),
            record,
            isPurge,
            copy.getAdmission().offset(),
            copy.getChangeEndOffset(),
            record == null
                ? new Removal.EvictedCopy(copy.getAdmission().epoch(), copy.getVersion())
                : null);
    addRemoval(removal);
    changes.getDigest().add(accessEpoch, feed.getHeadOffset());
    changes.markDirty(this);
    return removal;
  }

  private void putMember(Member member) {
    changes.getDigest().add(member.epoch(), member.revokedDevices().size());
    indexMember(member);
    changes.getNextCheckpoint().putRow(createMemberKey(member.user()), MEMBER_CODEC, member);
  }

  private void indexMember(Member member) {
    recordMemberChange();
    members.put(member.user(), member);
    sortedUsers.add(member.user());
    bundles.recordMember(member);
  }

  private byte[] createMemberKey(String user) {
    return Table.MEMBER.startKey().writeString(name).writeString(user).toByteArray();
  }
}
