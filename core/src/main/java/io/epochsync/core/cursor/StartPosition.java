package io.epochsync.core.cursor;

import org.jspecify.annotations.Nullable;

/** Where a pull asks to start. */
public sealed interface StartPosition {
  /** The request has no cursor. */
  record Beginning() implements StartPosition {}

  /** The request asks for the present without state. */
  record Head() implements StartPosition {}

  /**
   * The request has text that is not known to be issued for the team and the user.
   *
   * @param unverified the content of text that names a newer key than the cluster has. A restore
   *     may have lost that key. It only selects the reason of the resync.
   */
  record Invalid(@Nullable Cursor unverified) implements StartPosition {
    public Invalid() {
      this(null);
    }
  }

  /** The request has an authentic cursor. */
  record At(Cursor cursor) implements StartPosition {}

  /** Returns whether the request has a cursor, authentic or not. */
  default boolean hasCursor() {
    return this instanceof At || this instanceof Invalid;
  }
}
