package io.epochsync.core.partition;

import io.epochsync.core.model.Author;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a tablet may know of a write without pushing it again.
 *
 * @param result the current outcome of the key, or null if the key is unknown or has expired
 * @param mayHaveExpired whether {@code result} is null and the key may have been applied and
 *     expired
 */
public record WriteStatus(
    @Nullable MutationResult result, List<String> purgedRecords, boolean mayHaveExpired) {
  /** A query can name a million records, of which only this many are separate strings at a time. */
  private static final int WINDOW_RECORD_COUNT = 10_000;

  public WriteStatus(@Nullable MutationResult result, List<String> purgedRecords) {
    this(result, purgedRecords, false);
  }

  /**
   * Reads the status of {@code author}'s {@code key} and {@code records} from the image of a home,
   * whose {@code keyHorizonMillis} is given.
   */
  public static WriteStatus read(
      PatientImage image,
      long keyHorizonMillis,
      Author author,
      String key,
      Stream<String> records) {
    KeyOutcome outcome = image.findOutcome(key, keyHorizonMillis);
    Set<String> purgedRecords = new LinkedHashSet<>();
    records
        .gather(Gatherers.windowFixed(WINDOW_RECORD_COUNT))
        .forEach(
            window -> {
              image.loadStatuses(window);
              window.stream()
                  .filter(record -> image.getStatus(record) == RecordStatus.PURGED)
                  .forEach(purgedRecords::add);
            });
    MutationResult result = outcome == null ? null : outcome.toResult(Operations.EMPTY);
    boolean isCopied =
        result != null && result.reason() == MutationResult.Reason.DISCARDED && hasCopy(image, key);
    return new WriteStatus(
        isCopied ? HeldWrite.COPIED_RESULT : result,
        List.copyOf(purgedRecords),
        outcome == null && image.mayHaveExpired(key, author, keyHorizonMillis));
  }

  /** Returns whether a reviewer has copied the discarded write {@code key} into the chart. */
  static boolean hasCopy(PatientImage image, String key) {
    return image.findOutcome(ReviewDecider.createCopyKey(key), 0) != null;
  }
}
