package io.epochsync.core.partition;

import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a tablet may know of a write without pushing it again.
 *
 * @param result the current outcome of the key, or null if the key is unknown or has expired
 */
public record WriteStatus(@Nullable MutationResult result, List<String> purgedRecords) {
  /**
   * Reads the status of {@code key} and {@code records} from the image of a home, whose {@code
   * keyHorizonMillis} is given.
   */
  public static WriteStatus read(
      PatientImage image, long keyHorizonMillis, String key, List<String> records) {
    KeyOutcome outcome = image.findOutcome(key, keyHorizonMillis);
    image.loadStatuses(records);
    return new WriteStatus(
        outcome == null ? null : outcome.toResult(Operations.EMPTY),
        records.stream()
            .distinct()
            .filter(record -> image.getStatus(record) == RecordStatus.PURGED)
            .toList());
  }
}
