package io.epochsync.core.cursor;

/** A secret that authenticates cursors. A cursor names the {@code id} of its key. */
@SuppressWarnings("ArrayRecordComponent") // Keys are compared by ID.
public record CursorKey(int id, byte[] secret) {}
