package io.epochsync.client;

/** One version of a collection, whose {@code content} is JSON text. */
public record ReferenceData(long version, String content) {}
