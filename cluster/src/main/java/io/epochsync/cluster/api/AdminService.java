package io.epochsync.cluster.api;

import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.LegalHold;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls of administrators on teams and patients. Any thread may call them, with identifiers
 * that are already validated. Futures complete on the event loop when the call is complete,
 * including its fence, and fail only with {@link ApiException}.
 */
public interface AdminService {

  /**
   * A patient to import.
   *
   * @param records one {@code CREATE} operation for each record
   */
  record ImportedPatient(String patient, List<String> teams, Operations records) {}

  /** What an import did with one patient. */
  enum ImportOutcome {
    CREATED,
    /** The patient existed and had never had a record. */
    FILLED,
    EXISTING,
    PURGED,
    UNKNOWN_TEAM,
    TOO_LARGE
  }

  /**
   * What to purge.
   *
   * @param records the records to purge, or an empty list for the whole patient
   */
  record PurgeRequest(String patient, List<String> records, @Nullable String reference) {}

  /** Whether the device was not revoked before, and whether it has ever pulled a team. */
  record DeviceRevocation(boolean isChanged, boolean wasSeen) {}

  /**
   * A purge, the nodes that have not erased it, and the devices that have not confirmed it.
   *
   * @param backupExpiryMillis when the last backup that can have its data expires, or null
   */
  record PurgeStatus(
      Purge purge,
      List<Integer> pendingReplicas,
      List<DeviceSync> pendingDevices,
      @Nullable Long backupExpiryMillis,
      @Nullable Long attachmentDeletionMillis) {}

  /**
   * Part of a list. {@code next} is the {@code after} of the next part, or null at the end. {@code
   * total} is the size of the whole list, if it is known. {@code unavailablePartitions} is null
   * unless the caller has allowed a partial result, which lacks the items of those.
   */
  record Listing<T>(
      List<T> items,
      @Nullable String next,
      @Nullable Long total,
      @Nullable List<Integer> unavailablePartitions) {
    public Listing(List<T> items, @Nullable String next) {
      this(items, next, null, null);
    }

    public Listing<T> withTotal(long count) {
      return new Listing<>(items, next, count, unavailablePartitions);
    }

    public Listing<T> withUnavailablePartitions(List<Integer> partitions) {
      return new Listing<>(items, next, total, partitions);
    }

    /** Returns the first {@code limit} of {@code sorted}, which has more if the list goes on. */
    public static <T> Listing<T> createPage(
        List<T> sorted, int limit, Function<T, String> position) {
      return sorted.size() <= limit
          ? new Listing<>(sorted, null)
          : new Listing<>(sorted.subList(0, limit), position.apply(sorted.get(limit - 1)));
    }
  }

  /** Fails if the key of {@code call} was used with another request. It precedes every change. */
  CompletableFuture<Void> reserveKey(AdminCall call);

  /** Returns whether the team is new. */
  CompletableFuture<Boolean> createTeam(AdminCall call, String team);

  /** Sets whether {@code team} accepts late notes, and returns whether that is a change. */
  CompletableFuture<Boolean> setLateNotes(AdminCall call, String team, boolean isEnabled);

  CompletableFuture<Boolean> readLateNotes(String team);

  /**
   * Makes all cursors and reviews from before the last declared restore count as lost. Does nothing
   * once the cluster is open.
   */
  CompletableFuture<Void> resetTimelines(AdminCall call);

  CompletableFuture<AccessResult> setMembership(
      AdminCall call, String team, String user, boolean isMember, @Nullable Long sourceVersion);

  /** Revokes {@code device} for {@code user}, or for all users if that is null. */
  CompletableFuture<DeviceRevocation> revokeDevice(
      AdminCall call, @Nullable String user, String device);

  CompletableFuture<AccessResult> setSuspension(AdminCall call, String user, boolean isSuspended);

  /** Fails with {@code FORBIDDEN} if {@code user}, an administrator or a reviewer, is suspended. */
  CompletableFuture<Void> authorizeUser(String user);

  /**
   * As {@link #authorizeUser}. If the user's directory does not answer within {@code
   * timeoutMillis}, it fails only if a reachable replica of any partition has the suspension. With
   * {@code needsController}, they are asked only after the controller has answered. A node that is
   * cut off could otherwise accept a change, and commit it later.
   */
  CompletableFuture<Void> authorizeOperator(
      String user, long timeoutMillis, boolean needsController);

  /**
   * Makes each repeat of {@code call}, which changes {@code target}, fail with {@code CONFLICT}.
   * Returns false instead if the call already has a result.
   */
  CompletableFuture<Boolean> recordRefusal(AdminCall call, Target target);

  CompletableFuture<AccessResult> setLegalHold(
      AdminCall call, String patient, boolean isActive, @Nullable String reference);

  /** Fails with {@code CONFLICT} if the patient has a hold that was placed at another time. */
  CompletableFuture<AccessResult> releaseLegalHold(
      AdminCall call, String patient, long placedAtMillis);

  /** A purged patient can get no hold. */
  record LegalHoldStatus(@Nullable LegalHold hold, boolean isPurged) {}

  CompletableFuture<LegalHoldStatus> readLegalHold(String patient);

  CompletableFuture<AccessResult> assignPatient(
      AdminCall call, String patient, List<String> teams, @Nullable Long sourceVersion);

  /** Returns one outcome for each patient, in order. */
  CompletableFuture<List<ImportOutcome>> importPatients(
      AdminCall call, List<ImportedPatient> patients);

  /** Sends a {@link GatedResponse.Patient} to {@code channel}, or fails it. */
  void readPatient(String patient, ResponseChannel channel);

  /** Returns what {@link #importPatients} would, but with {@code EXISTING} for {@code FILLED}. */
  CompletableFuture<List<ImportOutcome>> previewImport(
      String actor, List<ImportedPatient> patients);

  /** Returns what {@link #purge} would, or fails as it would. */
  CompletableFuture<AccessResult> previewPurge(PurgeRequest request);

  /** Completes when the purge is fenced. */
  CompletableFuture<AccessResult> purge(AdminCall call, PurgeRequest request);

  CompletableFuture<PurgeStatus> getPurge(String purge);

  /** Starts a sweep that survives crashes, and returns the number of purges that it will erase. */
  CompletableFuture<Long> startErasureSweep(AdminCall call);

  /** Returns whether a change was dropped. */
  CompletableFuture<Boolean> truncateFeeds(AdminCall call, long beforeMillis);

  /** Returns the partition that coordinates the access changes of {@code target}. */
  int getDirectoryPartition(Target target);
}
