package io.epochsync.simulation.check;

import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.command.Decision;
import io.epochsync.core.patient.Basis;
import io.epochsync.protocol.Mutation;
import java.util.List;

/** The patient, key and operations that a log entry has, and the dependencies if it is a hold. */
record LoggedWrite(Mutation mutation, List<Basis.Source> sources) {
  LoggedWrite(Mutation mutation) {
    this(mutation, List.of());
  }

  static LoggedWrite of(DecidedWrites.Write write) {
    return write.decision() instanceof Decision.HoldWithBasis hold
        ? new LoggedWrite(write.mutation(), hold.basis().sources())
        : new LoggedWrite(write.mutation());
  }

  boolean hasUnappliedSource(String key) {
    return sources.stream()
        .anyMatch(
            source -> source.key().equals(key) && source.version() == Basis.Source.NOT_APPLIED);
  }
}
