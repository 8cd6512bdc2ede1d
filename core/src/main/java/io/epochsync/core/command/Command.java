package io.epochsync.core.command;

import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of the partition state machine. A log entry holds a time and a list of commands. */
public sealed interface Command {
  RecordCodec<Command> CODEC = RecordCodec.of(Command.class);

  /** A leader's first command, with a random ID for the timeline. */
  @Tag(0x9BCE)
  record StartTerm(long timelineId) implements Command {}

  /** Adds every other partition to the {@code UncheckedPeers}, with the end of its outbox. */
  @Tag(0x06A4)
  record StartPeerCheck(boolean hasLostMajority) implements Command {}

  /** Removes {@code peers} from the {@code UncheckedPeers}. */
  @Tag(0xD153)
  record FinishPeerCheck(List<Integer> peers) implements Command {}

  /** Makes every earlier timeline position count as lost, once for each {@code restoreId}. */
  @Tag(0xC690)
  record ResetTimeline(long restoreId) implements Command {}

  /** See {@code Team.recordRestore}. */
  @Tag(0xE0DD)
  record RecordRestore(String team, int restoreCount) implements Command {}

  /** Applies mutations at {@code team}. Its result is {@link CommandResult.Written}. */
  @Tag(0x233A)
  record Push(String team, Author author, Authority authority, List<Mutation> mutations)
      implements Command {}

  /**
   * A push with the decision for each mutation, which the leader made at {@code timeMillis} and its
   * {@code appliedIndex}. Its result is {@link CommandResult.Written}.
   */
  @Tag(0x1928)
  record EncodedPush(
      String team,
      Author author,
      Authority authority,
      DecidedWrites writes,
      long appliedIndex,
      long timeMillis)
      implements Command {}

  /** As {@link EncodedPush}, before feature level 3. */
  @Tag(0x5F16)
  record DecidedPush(Push push, List<Decision> decisions, long appliedIndex, long timeMillis)
      implements Command {
    public EncodedPush encode() {
      DecidedWrites writes =
          DecidedWrites.encode(
              push.mutations,
              new PackedKey[decisions.size()],
              decisions,
              new PatientCopy[decisions.size()]);
      return new EncodedPush(
          push.team, push.author, push.authority, writes, appliedIndex, timeMillis);
    }
  }

  /**
   * Decides the held writes {@code keys}, all or none. Its result is {@link CommandResult.Written},
   * with an outcome for each key. A leader that cannot decide logs it as it is, which reroutes it.
   *
   * @param reviewedVersion the patient version that the actor has seen, or null. A later change of
   *     a record of the groups prevents a release.
   * @param reviewerTeams the teams for which the actor may decide, or null for all
   * @param callId if an attempt of a release is refused, so are the later ones
   */
  @Tag(0xE378)
  record Review(
      String team,
      String patient,
      Action action,
      List<String> keys,
      @Nullable Long reviewedVersion,
      String actor,
      @Nullable List<String> reviewerTeams,
      long callId)
      implements Command {
    /** The order of the constants is part of the storage format. */
    public enum Action {
      /** The keys must be whole groups. With a reviewed version, it overwrites their conflicts. */
      @Tag(0)
      RELEASE,
      /**
       * As a release. The writes that cannot be released, of which there must be one, become the
       * actor's.
       */
      @Tag(1)
      COPY,
      @Tag(2)
      DISCARD,
      /** A discard of the actor's own writes. */
      @Tag(3)
      WITHDRAW,
      /** As {@link #RELEASE}, but a conflict prevents it also with a reviewed version. */
      @Tag(4)
      RELEASE_WITHOUT_CONFLICTS,
      /** As {@link #COPY}, but a conflict prevents it also with a reviewed version. */
      @Tag(5)
      COPY_WITHOUT_CONFLICTS;

      public boolean isCopy() {
        return this == COPY || this == COPY_WITHOUT_CONFLICTS;
      }
    }

    public boolean overwritesConflicts() {
      return reviewedVersion != null && (action == Action.RELEASE || action == Action.COPY);
    }
  }

  /**
   * A review with the leader's decision, which holds only at {@code assignmentEpoch}.
   *
   * @param held the patient's totals after {@code steps}
   */
  @Tag(0x9854)
  record DecidedReview(
      Review review,
      Precondition precondition,
      long assignmentEpoch,
      List<ReviewStep> steps,
      HeldTotals held,
      List<WriteOutcome> outcomes)
      implements Command {}

  /** Before feature level 3, drops a held write or, at level 1, releases it without a check. */
  @Tag(0x9721)
  record ResolveHeld(String team, String patient, String key, boolean release, String actor)
      implements Command {}

  /**
   * At feature level 2, releases the held writes {@code keys} in the order of their arrival.
   *
   * @param reviewedVersion the patient version that the actor has seen. A conflict with a later
   *     change prevents the release, whatever {@code onConflict} says.
   * @param isCopy whether to discard writes with expired keys, and apply their operations as
   *     mutations of the actor. Any other held write then gets the reason for which it is held.
   */
  @Tag(0xB7BC)
  record ReleaseHeld(
      String team,
      String patient,
      List<String> keys,
      OnConflict onConflict,
      @Nullable Long reviewedVersion,
      boolean isCopy,
      String actor,
      @Nullable Long callId)
      implements Command {
    /** The order of the constants is part of the storage format. */
    public enum OnConflict {
      @Tag(0)
      REFUSE,
      @Tag(1)
      KEEP,
      @Tag(2)
      OVERWRITE
    }
  }

  /** Applies outbox fragments. Its result is {@link CommandResult.Delivered}. */
  @Tag(0xA105)
  record Deliver(int source, long firstSequence, List<byte[]> fragments) implements Command {}

  /**
   * A delivery with the leader's decisions for the record purges that it brings to homes. From
   * feature level 3 on, a delivery ends before a purge without a decision that holds, and its
   * source sends the rest again.
   */
  @Tag(0x6DF0)
  record DecidedDelivery(Deliver deliver, List<PurgeDecision> purges) implements Command {}

  /**
   * Stages a chunk of a handoff whose announcement has been delivered. Its result is {@link
   * CommandResult.Staged}.
   *
   * @param chunk null if the leader has redacted it
   */
  @Tag(0x7A2F)
  record StageChunk(HandoffKey key, @Nullable ContentChunk chunk) implements Command {}

  /** Ends a handoff whose recipients have all chunks. */
  @Tag(0xE26D)
  record FinishHandoff(long id) implements Command {}

  /**
   * Ends a handoff whose new home, if it has one, has all chunks. The mirrors that lack chunks get
   * their copy from a later handoff, after the operations that wait in the patient's directory.
   */
  @Tag(0x9EA6)
  record CancelHandoff(long id) implements Command {}

  /** Drops outbox fragments that their destinations have committed. */
  @Tag(0xE842)
  record Trim(List<OutboxPosition> positions) implements Command {}

  /** Queues an access operation in a directory. */
  @Tag(0x2C38)
  record Submit(Target target, AccessRequest request) implements Command {}

  /** As {@link Submit}, and a repeat gets the original result for {@code retentionMillis}. */
  @Tag(0x3EB6)
  record SubmitCall(Submit submit, long retentionMillis) implements Command {}

  /** Records an idempotency key. Its result is {@link CommandResult.CallRecorded}. */
  @Tag(0xA66F)
  record RecordCall(long id, long fingerprint, @Nullable Long value, long retentionMillis)
      implements Command {}

  /** Finishes an access operation whose fences have been awaited. */
  @Tag(0xDA58)
  record CompleteFence(Directory.PendingFence fence) implements Command {}

  /** Before feature level 4, ends the reads of the suspended {@code users}. It changes no state. */
  @Tag(0x8F65)
  record FenceSuspensions(List<String> users) implements Command {}

  /** Sets whether {@code team} grants {@link Authority.LateNotes}. */
  @Tag(0x0999)
  record SetLateNotes(String team, boolean isEnabled, String actor) implements Command, Setting {}

  /** Moves the tombstone horizon of {@code team} forward to {@code offset}. */
  @Tag(0xB186)
  record Truncate(String team, long offset) implements Command {}

  /** Starts or stops recording the events of the change export. */
  @Tag(0x8A96)
  record SetExport(boolean isEnabled) implements Command, Setting {}

  /** Moves the horizon of the change export forward to {@code offset}. */
  @Tag(0xF4DA)
  record TruncateExport(long offset) implements Command {}

  /** Replaces what the cluster knows of one backup target. */
  @Tag(0x32FD)
  record ReportBackups(BackupCatalog.Report report) implements Command, Setting {}

  /** Writes a part of a backup to an empty cluster. */
  @Tag(0x6A6E)
  record Restore(List<RestoreItem> items) implements Command {}

  /** Moves the directory's first {@code purgeCount} purges to {@code stage}, unless erased. */
  @Tag(0xC02A)
  record AdvancePurges(long purgeCount, Purge.Stage stage) implements Command {}

  /**
   * Records that the attachments of the directory's first {@code purgeCount} purges are deleted.
   */
  @Tag(0xA77D)
  record RecordAttachmentDeletion(long purgeCount) implements Command {}

  /** Replaces the list of nodes whose old disks have brought erased data back. */
  @Tag(0x0EF1)
  record SetOldDisks(List<Integer> nodes) implements Command {}

  /** Replaces the list of nodes that have not recorded the latest sweeps, and need not have. */
  @Tag(0x5EE9)
  record SetSweepExemptions(List<PurgeLedger.Exemption> exemptions) implements Command {}

  /** Records the pulls that a replica has served recently. */
  @Tag(0x70DD)
  record RecordPulls(List<DeviceSync> syncs) implements Command {}

  /** As {@link RecordPulls}, before feature level 3. */
  @Tag(0x8F47)
  record RecordSyncs(List<DeviceSync.Legacy> syncs) implements Command {
    public RecordPulls toPulls() {
      return new RecordPulls(syncs.stream().map(DeviceSync.Legacy::toSync).toList());
    }
  }

  /**
   * Applies {@code setting} unless call {@code id} has a result, and stores whether that was a
   * change. Its result is {@link CommandResult.CallRecorded}, with the value 1 for a change.
   */
  @Tag(0xA78C)
  record RunOnce(long id, long fingerprint, long retentionMillis, Setting setting)
      implements Command {}

  /** A command that replaces a value, so that its repeat could undo a later one. */
  sealed interface Setting {}
}
