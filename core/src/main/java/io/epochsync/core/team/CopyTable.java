package io.epochsync.core.team;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Mutation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A team's loaded patient copies by patient ID, with open addressing. A lookup in a {@code HashMap}
 * follows five pointers in sequence, which was a third of the cost of a write. Owned by the state
 * thread.
 */
final class CopyTable {
  private final Hashes hasher;

  private long[] hashes = new long[8];
  private @Nullable PatientCopy[] copies = new PatientCopy[8];
  private int copyCount;

  /** Keeps the compiler from removing the reads that fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  CopyTable(Hashes hasher) {
    this.hasher = hasher;
  }

  Stream<PatientCopy> streamCopies() {
    return Arrays.stream(copies).flatMap(Stream::ofNullable);
  }

  /** Returns the copy of each mutation's patient. Separate loops let the cache misses overlap. */
  @Nullable PatientCopy[] findAll(List<Mutation> mutations) {
    long[] patientHashes = new long[mutations.size()];
    for (int index = 0; index < patientHashes.length; index++) {
      patientHashes[index] = hasher.hashText(mutations.get(index).patient());
    }
    @Nullable PatientCopy[] results = findCandidates(patientHashes);
    for (PatientCopy candidate : results) {
      sink += candidate == null ? 0 : candidate.prefetchMembers();
    }
    for (int index = 0; index < results.length; index++) {
      PatientCopy candidate = results[index];
      String patient = mutations.get(index).patient();
      if (candidate != null && !candidate.getPatient().equals(patient)) {
        results[index] = find(patient);
      }
    }
    return results;
  }

  /**
   * Returns the copies that have {@code patientHashes} and {@code contentIds}, and null for any
   * other. A content ID identifies a copy, so no patient ID is read.
   */
  @Nullable PatientCopy[] findAll(long[] patientHashes, long[] contentIds) {
    @Nullable PatientCopy[] results = findCandidates(patientHashes);
    for (PatientCopy candidate : results) {
      sink += candidate == null ? 0 : candidate.prefetchForAppend();
    }
    for (int index = 0; index < results.length; index++) {
      PatientCopy candidate = results[index];
      if (candidate != null && candidate.getContentId() != contentIds[index]) {
        results[index] = null;
      }
    }
    return results;
  }

  private @Nullable PatientCopy[] findCandidates(long[] patientHashes) {
    @Nullable PatientCopy[] results = new PatientCopy[patientHashes.length];
    for (int index = 0; index < results.length; index++) {
      results[index] = findCandidate(patientHashes[index]);
    }
    for (PatientCopy candidate : results) {
      sink += candidate == null ? 0 : candidate.prefetchFields();
    }
    return results;
  }

  /** Returns the first copy whose patient ID has {@code hash}, without reading the copy. */
  @Nullable PatientCopy findCandidate(long hash) {
    int index = getFirstIndex(hash);
    while (copies[index] != null && hashes[index] != hash) {
      index = getNextIndex(index);
    }
    return copies[index];
  }

  @Nullable PatientCopy find(String patient) {
    return copies[findIndex(patient, hasher.hashText(patient))];
  }

  void add(PatientCopy copy) {
    if (++copyCount * 2 > copies.length) {
      long[] oldHashes = hashes;
      @Nullable PatientCopy[] oldCopies = copies;
      hashes = new long[oldHashes.length * 2];
      copies = new PatientCopy[oldHashes.length * 2];
      for (int index = 0; index < oldCopies.length; index++) {
        insert(oldHashes[index], oldCopies[index]);
      }
    }
    insert(hasher.hashText(copy.getPatient()), copy);
  }

  /** Removes the copy of {@code patient}, which must be present. */
  void remove(String patient) {
    int index = findIndex(patient, hasher.hashText(patient));
    copies[index] = null;
    copyCount--;
    // The entries that follow may have probed past the emptied one.
    for (index = getNextIndex(index); copies[index] != null; index = getNextIndex(index)) {
      PatientCopy displaced = copies[index];
      copies[index] = null;
      insert(hashes[index], displaced);
    }
  }

  private void insert(long hash, @Nullable PatientCopy copy) {
    if (copy != null) {
      int index = getFirstIndex(hash);
      while (copies[index] != null) {
        index = getNextIndex(index);
      }
      hashes[index] = hash;
      copies[index] = copy;
    }
  }

  private int findIndex(String patient, long hash) {
    for (int index = getFirstIndex(hash); ; index = getNextIndex(index)) {
      PatientCopy copy = copies[index];
      if (copy == null || (hashes[index] == hash && copy.getPatient().equals(patient))) {
        return index;
      }
    }
  }

  private int getFirstIndex(long hash) {
    return (int) hash & (copies.length - 1);
  }

  private int getNextIndex(int index) {
    return (index + 1) & (copies.length - 1);
  }
}
