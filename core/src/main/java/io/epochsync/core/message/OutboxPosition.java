package io.epochsync.core.message;

/** The fragments to partition {@code destination} up to and including {@code sequence}. */
public record OutboxPosition(int destination, long sequence) {}
