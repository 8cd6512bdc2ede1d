package io.epochsync.core.cursor;

/** A secret that authenticates cursors. A cursor names the {@code id} of its key. */
public record CursorKey(int id, byte[] secret) {}
