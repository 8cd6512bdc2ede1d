package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.MutationResult;

/** A held mutation without its operations, of which {@code byteCount} is the size on arrival. */
public record HeldWrite(
    String key, Author author, MutationResult.Reason reason, long heldAtMillis, int byteCount) {}
