package io.epochsync.cluster.api;

import io.epochsync.cluster.api.AdminService.Listing;
import io.epochsync.core.command.Command;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.MutationResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calls on held writes. Any thread may call them, with identifiers that are already validated.
 * Futures complete on the event loop and fail only with {@link ApiException}.
 *
 * <p>{@code reviewer} is null for an administrator of all teams.
 */
public interface HeldWriteService {
  /**
   * A caller who finds only the held writes of those {@code teams} of which {@code user} is not a
   * former member.
   */
  record Reviewer(String user, List<String> teams) {}

  /**
   * A held or discarded mutation without its operations.
   *
   * @param heldAtMillis orders the patient's writes
   * @param admissionTeam the team to which a release admits the patient, or null if it does not
   */
  record HeldSummary(
      String patient,
      String key,
      String user,
      String device,
      MutationResult.Reason reason,
      long heldAtMillis,
      long arrivalMillis,
      @Nullable String admissionTeam) {}

  /**
   * What to release. {@link Command.Review} defines the components, except for the {@code history}
   * of the review.
   */
  record Release(
      List<String> keys,
      @Nullable Long reviewedVersion,
      boolean overwritesConflicts,
      @Nullable String history,
      boolean isCopy) {
    public Command.Review.Action toAction() {
      if (overwritesConflicts) {
        return isCopy ? Command.Review.Action.COPY : Command.Review.Action.RELEASE;
      }
      return isCopy
          ? Command.Review.Action.COPY_WITHOUT_CONFLICTS
          : Command.Review.Action.RELEASE_WITHOUT_CONFLICTS;
    }
  }

  /** A conflict of the held write {@code key}. */
  record KeyConflict(String key, MutationResult.Conflict conflict) {}

  /** How a release ended. */
  sealed interface ReleaseResult {
    /** Every write is applied. {@code results} are in the order of the keys. */
    record Released(List<MutationResult> results) implements ReleaseResult {}

    /** Nothing changed, because of {@code conflicts} at the patient's {@code version}. */
    record Conflicting(long version, List<KeyConflict> conflicts) implements ReleaseResult {}

    /** Nothing changed, because the groups also have {@code missingKeys}. */
    record Incomplete(List<String> missingKeys) implements ReleaseResult {}
  }

  /**
   * Selects the held or the discarded writes that match each component that is not null.
   *
   * @param search a part of the patient ID, in any letter case
   */
  record Filter(
      @Nullable String team,
      @Nullable String patient,
      @Nullable String search,
      boolean isDiscarded,
      MutationResult.@Nullable Reason reason,
      @Nullable String user) {}

  /** The number of held writes that {@code team} reviews, and when the oldest arrived. */
  record TeamQueue(String team, long count, long oldestHeldAtMillis) {}

  /**
   * The queues that are not empty, in order of team, and the {@code total} number of writes, each
   * counted once.
   */
  record QueueSummary(List<TeamQueue> queues, long total) {}

  /**
   * What a tablet may know of a held write.
   *
   * @param conflicts null unless the caller is its author. They name only what the write names.
   */
  record AwaitingWrite(HeldSummary summary, @Nullable List<MutationResult.Conflict> conflicts) {}

  /** The oldest held writes of a patient, of which there are {@code count} in all. */
  record AwaitingList(List<AwaitingWrite> writes, int count) {}

  /**
   * Lists writes by patient, and then in order of arrival. With {@code reviewer}, {@code filter}
   * needs one of its teams or a patient.
   */
  CompletableFuture<Listing<HeldSummary>> listHeldWrites(
      Filter filter,
      @Nullable Reviewer reviewer,
      @Nullable String after,
      int limit,
      boolean allowsPartial);

  /** Returns the teams of {@code reviewer} whose held writes it finds now. */
  CompletableFuture<List<String>> listPermittedTeams(Reviewer reviewer);

  CompletableFuture<QueueSummary> countHeldWrites(@Nullable Reviewer reviewer);

  /** Sends a {@link GatedResponse.HeldWrite} to {@code channel}, or fails it. */
  void readHeldWrite(
      String patient, String key, @Nullable Reviewer reviewer, ResponseChannel channel);

  /** Releases all of the writes or none, and admits a patient that awaits admission. */
  CompletableFuture<ReleaseResult> releaseHeldWrites(
      AdminCall call, String patient, Release release, @Nullable Reviewer reviewer);

  /** Discards all of the writes or none, and returns their new outcomes. */
  CompletableFuture<List<MutationResult>> discardHeldWrites(
      AdminCall call, String patient, List<String> keys, @Nullable Reviewer reviewer);

  /** Lists the held writes of {@code patient} for a tablet that has the patient. */
  CompletableFuture<AwaitingList> listAwaitingWrites(Caller caller, String patient);

  /** As {@link #discardHeldWrites}, for the own writes of a user whose tablet has the patient. */
  CompletableFuture<List<MutationResult>> withdrawWrites(
      Caller caller, String patient, List<String> keys);
}
