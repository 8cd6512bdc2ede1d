package io.epochsync.client.wire;

import io.epochsync.protocol.MutationResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the response to a status call.
 *
 * @param result null if the server does not know the key
 * @param purgedRecords those of the requested records that are purged
 * @param mayHaveExpired whether the server may have applied the unknown key and then forgotten it
 */
public record WriteStatus(
    @Nullable MutationResult result, List<String> purgedRecords, boolean mayHaveExpired) {
  /** Returns whether the server has not decided this entry in time. */
  public boolean needsRetry() {
    return result != null && result.status() == MutationResult.Status.RETRY;
  }
}
