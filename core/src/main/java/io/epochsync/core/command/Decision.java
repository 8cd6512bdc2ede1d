package io.epochsync.core.command;

import io.epochsync.core.patient.Basis;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Tag;

/** What a leader has decided for one mutation. */
public sealed interface Decision {
  /** Returns the number of journal entries that the patient's copy must have for it to hold. */
  long entryCount();

  /** Returns the version of the applied write that the mutation repeats, or 0. */
  default long getDuplicateVersion() {
    return switch (this) {
      case Respond respond -> respond.result().version();
      case RepeatConflicts repeat -> repeat.version();
      default -> 0;
    };
  }

  default boolean isHold() {
    return this instanceof HoldWithBasis || this instanceof Hold;
  }

  /** The mutation takes the next version. {@code conflicts} has the bits of what it overwrites. */
  @Tag(0x934E)
  record Apply(long entryCount, byte[] conflicts) implements Decision {}

  /** The mutation is held, without its operations on purged records. */
  @Tag(0x00F9)
  record HoldWithBasis(long entryCount, MutationResult.Reason reason, Basis basis)
      implements Decision {}

  /** As {@link HoldWithBasis}, before feature level 3. */
  @Tag(0x68DF)
  record Hold(long entryCount, MutationResult.Reason reason) implements Decision {}

  /** Nothing is stored, because the mutation is a duplicate or is rejected. */
  @Tag(0x9875)
  record Respond(long entryCount, MutationResult result) implements Decision {}

  /**
   * As {@link Respond} for the duplicate of {@code version}, whose {@code conflicts} are bits,
   * because their names can exceed a log entry.
   */
  @Tag(0x1766)
  record RepeatConflicts(long entryCount, long version, byte[] conflicts) implements Decision {}

  /** The leader could not decide, so the mutation is forwarded or routed again. */
  @Tag(0x599F)
  record Skip() implements Decision {
    @Override
    public long entryCount() {
      return -1;
    }
  }
}
