package io.epochsync.cluster.api;

import io.epochsync.cluster.api.AdminService.Listing;
import io.epochsync.core.command.Command;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.MutationResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calls of administrators on held writes. Any thread may call them, with identifiers that are
 * already validated. Futures complete on the event loop and fail only with {@link ApiException}.
 */
public interface HeldWriteService {
  /**
   * A held or discarded mutation without its operations.
   *
   * @param admissionTeam the team to which a release admits the patient, or null if it does not
   */
  record HeldSummary(
      String patient,
      String key,
      String user,
      String device,
      MutationResult.Reason reason,
      long heldAtMillis,
      @Nullable String admissionTeam) {}

  /** What to release. {@link Command.ReleaseGroups} defines the components. */
  record Release(List<String> keys, @Nullable Long overwrittenVersion, boolean isCopy) {}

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

  /** Lists the held or the discarded writes by patient, and then in order of arrival. */
  CompletableFuture<Listing<HeldSummary>> listHeldWrites(
      @Nullable String team,
      @Nullable String patient,
      boolean isDiscarded,
      @Nullable String after,
      int limit);

  /** Sends a {@link GatedResponse.HeldWrite} to {@code channel}, or fails it. */
  void readHeldWrite(String patient, String key, ResponseChannel channel);

  /** Releases all of the writes or none, and admits a patient that awaits admission. */
  CompletableFuture<ReleaseResult> releaseHeldWrites(
      AdminCall call, String patient, Release release);

  /** Discards all of the writes or none, and returns their new outcomes. */
  CompletableFuture<List<MutationResult>> discardHeldWrites(
      AdminCall call, String patient, List<String> keys);
}
