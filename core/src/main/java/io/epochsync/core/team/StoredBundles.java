package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.SharedBuild.Retention;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of a team at one offset of its feed, as one row for each {@link BundleGroup}. A resync
 * sends these rows, and then replays the feed from that offset. This class selects a resync's
 * offset, and decides when a {@link BundlePass} is due. Rows and state are local to a replica.
 * Owned by the state thread.
 */
public final class StoredBundles {
  /** Until the first pass, the images of imported patients are the states at offset 0. */
  private static final Summary NO_PASS = new Summary(0, 0, 0);

  private static final int MAX_SHARED_CHANGES_PER_PATIENT = 4;

  /** The build of even an empty patient costs as much as that of this many bytes of records. */
  private static final int PATIENT_OVERHEAD_BYTES = 4 << 10;

  /** What stands for the team in a cache key, which must not keep it in memory. */
  final Object identity = new Object();

  private final Team team;
  private final ChangeTracker changes;
  private final int minPatientCount;
  private Summary summary = NO_PASS;
  private @Nullable BundlePass runningPass;
  private long lastJoinOffset;

  /** The offset at which a recent resync or pass started. */
  private long recentOffset = -1;

  /** The last complete pass started at {@code offset} and {@code accessEpoch}. */
  record Summary(long offset, long accessEpoch, long meanRecordBytes) {}

  /** How far the team has moved on since its last pass. */
  public enum Staleness {
    /** A pass is worth spare CPU time. */
    MODERATE(1 / 12.0, 1 / 4.0),
    /** A pass is worth its time also under load, because it is soon needed. */
    SEVERE(1 / 4.0, 1 / 8.0),
    /** Resyncs build their states. */
    UNUSABLE(1 / 2.0, 1 / 16.0);

    /** The raw size of the later changes exceeds this part of the size of the patients. */
    private final double replayFraction;

    /** Or less than this part of the feed precedes the pass. A scan restarts behind the horizon. */
    private final double marginFraction;

    Staleness(double replayFraction, double marginFraction) {
      this.replayFraction = replayFraction;
      this.marginFraction = marginFraction;
    }
  }

  /** A team below {@code minPatientCount} has no pass, and its resyncs replay no change. */
  StoredBundles(Team team, ChangeTracker changes, int minPatientCount) {
    this.team = team;
    this.changes = changes;
    this.minPatientCount = minPatientCount;
  }

  /**
   * Returns the offset from which the feed continues after a resync of {@code member}. An earlier
   * offset saves builds, and a later one saves changes. None precedes the membership.
   */
  public long selectScanOffset(Member member, boolean acceptsBundles) {
    Feed feed = team.getFeed();
    long head = feed.getHeadOffset();
    if (isTeamSmall()) {
      return head;
    }
    if ((acceptsBundles || summary.equals(NO_PASS))
        && !isFarAfterPass(member.joinOffset())
        && !hasStaleness(Staleness.UNUSABLE)) {
      if (member.joinOffset() <= summary.offset) {
        return summary.offset;
      }
      // The members who joined after the pass share their builds.
      return isFarAfterPass(lastJoinOffset) ? member.joinOffset() : lastJoinOffset;
    }
    // Bundles are cached with this offset, so each later one causes another build.
    if (recentOffset < Math.max(feed.getHorizon(), member.joinOffset())
        || head - recentOffset > MAX_SHARED_CHANGES_PER_PATIENT * team.getPatientCount()) {
      recentOffset = head;
    }
    return recentOffset;
  }

  /**
   * Returns {@code resumeOffset}, which another replica has selected for a scan of {@code member},
   * or an earlier one if the bundles of this replica need that. The states that the reader has then
   * only include more of the replayed changes.
   */
  public long adjustScanOffset(Member member, long resumeOffset) {
    if (!hasFinishedPass() || hasBundlesFor(resumeOffset)) {
      return resumeOffset;
    }
    long ownOffset = selectScanOffset(member, true);
    return hasBundlesFor(ownOffset) ? ownOffset : resumeOffset;
  }

  /**
   * Returns whether a scan that continues at {@code resumeOffset} bundles the state of {@code
   * copy}. One that arrived after the pass would alter the stored bundle, and has a stored image.
   */
  public boolean isBundled(PatientCopy copy, long resumeOffset) {
    return copy.isSmall()
        && (copy.getAdmission().epoch() <= summary.accessEpoch
            || isTeamSmall()
            || isFarAfterPass(resumeOffset)
            || copy.getImageEndOffset() < copy.getRequiredStateOffset(resumeOffset));
  }

  public boolean hasFinishedPass() {
    return !summary.equals(NO_PASS);
  }

  /** Returns whether a scan that continues at {@code resumeOffset} builds few states. */
  public boolean hasBundlesFor(long resumeOffset) {
    return hasFinishedPass() && !isFarAfterPass(resumeOffset);
  }

  /** Returns the build of {@code copies}, which belong to {@code group}. */
  public SharedBuild<Payload> createBuild(
      BundleGroup group, List<PatientCopy> copies, long resumeOffset) {
    return new BundleBuild(
        identity,
        copies,
        isTeamSmall() ? null : createRowKey(group.getLastPatient()),
        resumeOffset,
        Retention.SPARE);
  }

  /** Returns the build of gained {@code copies}, which are in the order of their admission. */
  public SharedBuild<Payload> createGainBuild(List<PatientCopy> copies, long resumeOffset) {
    // No change precedes an admission, so all readers from before it share one stamp.
    return new BundleBuild(
        identity,
        copies,
        null,
        Math.max(resumeOffset, copies.getFirst().getAdmission().offset()),
        Retention.LONG);
  }

  /**
   * Returns whether the bundles have reached {@code staleness}, where being too old for a new
   * member, who is going to need a resync, is {@link Staleness#SEVERE}, and many access changes are
   * {@link Staleness#MODERATE}.
   */
  public boolean isPassDue(Staleness staleness) {
    return !isTeamSmall()
        && team.getPatientCount() > 0
        && (hasStaleness(staleness)
            || (staleness != Staleness.UNUSABLE && isFarAfterPass(lastJoinOffset))
            || (staleness == Staleness.MODERATE
                && team.getAccessEpoch() - summary.accessEpoch > team.getPatientCount() / 8));
  }

  /** Returns whether every member's resync can use the bundles, or the imported images. */
  public boolean isUsableByAllMembers() {
    return !isFarAfterPass(lastJoinOffset) && !hasStaleness(Staleness.UNUSABLE);
  }

  /** Deletes the bundles of the last pass. Resyncs can use the new ones before the pass ends. */
  public BundlePass startPass() {
    deleteBundles();
    recentOffset = team.getFeed().getHeadOffset();
    runningPass = new BundlePass(team, this);
    return runningPass;
  }

  /** Cancels the running pass, and makes the next checkpoint delete all rows. */
  public void deleteBundles() {
    runningPass = null;
    setSummary(null);
    changes.markDirty(team);
    byte[] prefix = Table.STATE_BUNDLE.createKey(team.getName());
    changes.getNextCheckpoint().addStep((_, batch) -> batch.deletePrefix(prefix));
  }

  @Nullable Summary findSummary() {
    return summary.equals(NO_PASS) ? null : summary;
  }

  void setSummary(@Nullable Summary stored) {
    summary = stored == null ? NO_PASS : stored;
  }

  long getLastJoinOffset() {
    return lastJoinOffset;
  }

  void recordMember(Member member) {
    lastJoinOffset = Math.max(lastJoinOffset, member.joinOffset());
  }

  boolean isRunning(BundlePass pass) {
    return pass.equals(runningPass);
  }

  /** A checkpoint writes the row, so that it never has an entry that the other rows lack. */
  void putRow(String groupKey, BundleBuild.Row row) {
    changes.getNextCheckpoint().putRow(createRowKey(groupKey), BundleBuild.ROW_CODEC, row);
    changes.addBufferedBytes(row.payload().length);
  }

  void finishPass(Summary result) {
    runningPass = null;
    summary = result;
    changes.markDirty(team);
  }

  private byte[] createRowKey(String groupKey) {
    return Table.STATE_BUNDLE
        .startKey()
        .writeString(team.getName())
        .writeString(groupKey)
        .toByteArray();
  }

  private boolean isTeamSmall() {
    return team.getPatientCount() < minPatientCount;
  }

  /** After more than one change for each patient, most stored states precede {@code offset}. */
  private boolean isFarAfterPass(long offset) {
    return offset - summary.offset > team.getPatientCount();
  }

  private boolean hasStaleness(Staleness staleness) {
    Feed feed = team.getFeed();
    long horizon = feed.getHorizon();
    double patientBytes =
        team.getPatientCount() * (double) (PATIENT_OVERHEAD_BYTES + summary.meanRecordBytes);
    return (horizon > 0
            && summary.offset - horizon
                < staleness.marginFraction * (feed.getHeadOffset() - horizon))
        || feed.hasMoreRawBytes(summary.offset, (long) (staleness.replayFraction * patientBytes));
  }
}
