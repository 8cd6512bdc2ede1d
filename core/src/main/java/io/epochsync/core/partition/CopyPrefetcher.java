package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.OperationScanner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the CPU cache what a list of mutations will read. Applied alone, a write misses the
 * cache about 15 times in sequence; in these short loops, the misses of different writes overlap.
 */
final class CopyPrefetcher {
  private static final int HASHES_PER_MUTATION = 3;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  /** Returns the copy of each mutation's patient. */
  @Nullable PatientCopy[] findCopies(Team team, List<Mutation> mutations, Hashes hashes) {
    @Nullable PatientCopy[] copies = new PatientCopy[mutations.size()];
    for (int index = 0; index < copies.length; index++) {
      copies[index] = team.findCopy(mutations.get(index).patient());
    }
    if (copies.length > 1) {
      long[] targets = hashFirstFields(mutations, hashes);
      for (int index = 0, start = 0; index < copies.length; index++, start += HASHES_PER_MUTATION) {
        PatientCopy copy = copies[index];
        sink +=
            copy == null
                ? 0
                : copy.prefetch(targets[start], targets[start + 1], targets[start + 2]);
      }
    }
    return copies;
  }

  private static long[] hashFirstFields(List<Mutation> mutations, Hashes hashes) {
    long[] targets = new long[mutations.size() * HASHES_PER_MUTATION];
    int start = 0;
    for (Mutation mutation : mutations) {
      targets[start] = hashes.hashText(mutation.key());
      OperationScanner scanner = mutation.operations().scan();
      if (scanner.nextOperation() && scanner.nextField()) {
        targets[start + 1] = PatientIndex.hashRecord(hashes, mutation.operations(), scanner);
        targets[start + 2] =
            PatientIndex.hashField(hashes, targets[start + 1], mutation.operations(), scanner);
      }
      start += HASHES_PER_MUTATION;
    }
    return targets;
  }
}
