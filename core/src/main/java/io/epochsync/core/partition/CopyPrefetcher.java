package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.OperationScanner;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the CPU cache what a list of mutations will read. Applied alone, a write misses the
 * cache about 15 times in sequence; in these short loops, the misses of different writes overlap.
 */
final class CopyPrefetcher {
  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  /** The hashes of a mutation's patient, key, first record and first field. */
  private record Probe(long patient, long key, long record, long field) {}

  void prefetch(Team team, List<Mutation> mutations, Hashes hashes) {
    if (mutations.size() == 1) {
      return;
    }
    Probe[] probes = new Probe[mutations.size()];
    Arrays.setAll(probes, index -> createProbe(mutations.get(index), hashes));
    @Nullable PatientCopy[] copies = new PatientCopy[probes.length];
    for (int index = 0; index < probes.length; index++) {
      copies[index] = team.findCandidateCopy(probes[index].patient);
    }
    for (PatientCopy copy : copies) {
      sink += copy == null ? 0 : copy.prefetchMembers();
    }
    for (int index = 0; index < probes.length; index++) {
      PatientCopy copy = copies[index];
      sink +=
          copy == null
              ? 0
              : copy.prefetchEntries(probes[index].key, probes[index].record, probes[index].field);
    }
  }

  private static Probe createProbe(Mutation mutation, Hashes hashes) {
    OperationScanner scanner = mutation.operations().scan();
    boolean hasField = scanner.nextOperation() && scanner.nextField();
    long record = hasField ? PatientIndex.hashRecord(hashes, mutation.operations(), scanner) : 0;
    long field =
        hasField ? PatientIndex.hashField(hashes, record, mutation.operations(), scanner) : 0;
    return new Probe(
        hashes.hashText(mutation.patient()), hashes.hashText(mutation.key()), record, field);
  }
}
