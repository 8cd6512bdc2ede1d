package io.epochsync.core.command;

import io.epochsync.core.message.OutboxPosition;
import io.epochsync.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What applying a {@link Command} returns to its proposer. */
public sealed interface CommandResult {
  /** The command has no result. */
  @Tag(0x97A2)
  record Done() implements CommandResult {}

  /**
   * One outcome for each mutation. No caller may see them before {@code dependencies} are
   * delivered, because only then does the feed of every assigned team hold the changes.
   */
  @Tag(0xB8F7)
  record Written(List<WriteOutcome> outcomes, List<OutboxPosition> dependencies)
      implements CommandResult {}

  /** The last sequence number that the destination has applied from the source. */
  @Tag(0x8064)
  record Delivered(long sequence) implements CommandResult {}

  /** The index of the chunk that the recipient needs next, or null if it has all chunks. */
  @Tag(0x8946)
  record Staged(@Nullable Integer nextIndex) implements CommandResult {}

  /** The first fingerprint and the first value that were recorded for an idempotency key. */
  @Tag(0x9D4E)
  record CallRecorded(long fingerprint, @Nullable Long value) implements CommandResult {}
}
