package io.epochsync.consensus.mitigation;

import io.epochsync.consensus.log.Entry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * M4. MicroRaft 0.9 keeps applied entries in its heap, and forcing a snapshot to drop them corrupts
 * its ring buffer. Its entries therefore hold this handle, which is emptied when the write-ahead
 * log takes the payload. Erasure and compaction then need nothing from the library.
 */
public final class PayloadHandle {
  private final Entry.Kind kind;
  private byte @Nullable [] payload;

  public PayloadHandle(Entry.Kind kind, byte @Nullable [] payload) {
    this.kind = kind;
    this.payload = payload;
  }

  /** Returns the entry, and leaves the handle empty. */
  public Entry takeEntry(int term) {
    Entry entry =
        new Entry(term, kind, Objects.requireNonNull(payload, "the payload was already taken"));
    payload = null;
    return entry;
  }
}
