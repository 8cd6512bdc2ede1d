package io.epochsync.cluster.api;

import io.epochsync.cluster.api.AdminService.Listing;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.MutationResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calls of administrators on held writes. Any thread may call them, with identifiers that are
 * already validated. Futures complete on the event loop and fail only with {@link ApiException}.
 */
public interface HeldWriteService {
  /** A held mutation without its operations. */
  record HeldSummary(
      String patient,
      String key,
      String user,
      String device,
      MutationResult.Reason reason,
      long heldAtMillis) {}

  CompletableFuture<Listing<HeldSummary>> listHeldWrites(
      @Nullable String team, @Nullable String patient, @Nullable String after, int limit);

  /** Sends a {@link GatedResponse.HeldWrite} to {@code channel}, or fails it. */
  void readHeldWrite(String patient, String key, ResponseChannel channel);

  /** Releases or discards a held mutation, and returns the mutation's new outcome. */
  CompletableFuture<MutationResult> resolveHeldWrite(
      String actor, String patient, String key, boolean release);
}
