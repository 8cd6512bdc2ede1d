package io.epochsync.core.message;

/** Identifies what handoff {@code id} of partition {@code source} sends to {@code team}. */
public record HandoffKey(int source, long id, String team) {}
