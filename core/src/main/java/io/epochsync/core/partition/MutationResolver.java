package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the copy and computes the hashes of each mutation of adjacent pushes, and loads into the
 * CPU cache what applying it will read. Applied alone, a write misses the cache about ten times in
 * sequence; in these short loops, the misses overlap. Owned by the state thread.
 */
final class MutationResolver {
  private final Hashes hashes;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  /** A mutation, its hashes, and the team's copy of its patient if there is one. */
  record Resolved(
      Mutation mutation, @Nullable PatientCopy copy, long keyHash, HashedOperations operations) {}

  MutationResolver(Hashes hashes) {
    this.hashes = hashes;
  }

  /** {@code teams} has the team of each mutation. */
  Resolved[] resolveMutations(List<Team> teams, List<Mutation> mutations) {
    @Nullable PatientCopy[] copies = Team.findCopies(teams, mutations);
    for (PatientCopy copy : copies) {
      sink += copy == null ? 0 : copy.prefetchMembers();
    }
    Resolved[] results = new Resolved[copies.length];
    for (int index = 0; index < results.length; index++) {
      Mutation mutation = mutations.get(index);
      results[index] =
          new Resolved(
              mutation,
              copies[index],
              hashes.hashText(mutation.key()),
              new HashedOperations(mutation.operations(), hashes));
    }
    for (Resolved result : results) {
      sink +=
          result.copy == null ? 0 : result.copy.prefetchEntries(result.keyHash, result.operations);
    }
    return results;
  }
}
