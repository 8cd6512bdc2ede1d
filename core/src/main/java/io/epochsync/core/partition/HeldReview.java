package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HomeLedger;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an administrator needs to decide on a held write.
 *
 * @param baseVersion the version that the author stated, or else the version when it was held
 * @param version the patient's current version
 * @param conflicts what a release would meet now
 * @param current a {@code CREATE} operation for each live record that the write names, with the
 *     current values of the fields that it writes, or of all fields if it deletes the record
 */
public record HeldReview(
    long baseVersion, long version, List<MutationResult.Conflict> conflicts, Operations current) {
  /** Reviews {@code held}, which is in the ledger of {@code image}. */
  public static HeldReview create(PatientImage image, HomeLedger.HeldMutation held, Hashes hashes) {
    Map<String, Set<String>> writtenFields = new LinkedHashMap<>();
    Set<String> deletedRecords = new HashSet<>();
    for (OperationScanner scanner = held.operations().scan(); scanner.nextOperation(); ) {
      Set<String> fields = writtenFields.computeIfAbsent(scanner.getRecord(), _ -> new HashSet<>());
      if (scanner.getKind() == Operation.Kind.DELETE) {
        deletedRecords.add(scanner.getRecord());
      }
      while (scanner.nextField()) {
        fields.add(scanner.getFieldName());
      }
    }
    List<Operation> current = image.encodeRecords(writtenFields.keySet()).decode();
    for (Operation record : current) {
      if (!deletedRecords.contains(record.record())) {
        Set<String> fields = Objects.requireNonNull(writtenFields.get(record.record()));
        record.set().removeIf(field -> !fields.contains(field.name()));
      }
    }
    return new HeldReview(
        getBaseVersion(held),
        image.getVersion(),
        findConflicts(image, held, null, hashes),
        Operations.encode(current));
  }

  /**
   * Returns the conflicts of {@code held} with changes after both its base and {@code seenVersion}.
   */
  static List<MutationResult.Conflict> findConflicts(
      PatientImage image, HomeLedger.HeldMutation held, @Nullable Long seenVersion, Hashes hashes) {
    long baseVersion = Math.max(seenVersion == null ? 0 : seenVersion, getBaseVersion(held));
    boolean hasSeenImport = seenVersion != null || held.baseVersion() != Mutation.UNSEEN_PATIENT;
    return new ConflictFinder(image, hashes, baseVersion, hasSeenImport, ConflictFinder.NO_AUTHOR)
        .findReleaseConflicts(held.operations());
  }

  private static long getBaseVersion(HomeLedger.HeldMutation held) {
    return held.baseVersion() == Mutation.UNSEEN_PATIENT ? 0 : held.baseVersion();
  }
}
