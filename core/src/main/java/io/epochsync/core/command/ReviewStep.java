package io.epochsync.core.command;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;

/** What a review does to one held write. */
public sealed interface ReviewStep {
  String key();

  /**
   * Applies {@code operations} as a write of {@code author}. A copy gets a new key, and discards
   * the held write, which stays readable from feature level 4 on.
   */
  @Tag(0xBFE7)
  record Release(String key, Author author, Operations operations, boolean isCopy)
      implements ReviewStep {}

  /**
   * A {@link Release} that takes its operations from the held write, because those of a large
   * release do not fit a log entry.
   *
   * @param recreations a bit for each update that becomes a create
   */
  @Tag(0x066A)
  record ReleaseStored(String key, boolean isCopy, byte[] recreations) implements ReviewStep {}

  /** The write stays readable. */
  @Tag(0xA07E)
  record Discard(String key) implements ReviewStep {}

  /** Remembers that the call {@code callId} was refused. */
  @Tag(0xCC34)
  record Refuse(String key, long callId) implements ReviewStep {}
}
