package io.epochsync.core.cursor;

/** Where a pull asks to start. */
public sealed interface StartPosition {
  /** The request has no cursor. */
  record Beginning() implements StartPosition {}

  /** The request asks for the present without state. */
  record Head() implements StartPosition {}

  /** The request has text that this cluster did not issue for the team and the user. */
  record Invalid() implements StartPosition {}

  /** The request has an authentic cursor. */
  record At(Cursor cursor) implements StartPosition {}

  /** Returns whether the request has a cursor, authentic or not. */
  default boolean hasCursor() {
    return this instanceof At || this instanceof Invalid;
  }
}
