package io.epochsync.core.directory;

import org.jspecify.annotations.Nullable;

/** Who has blocked the purges of a patient, when, and for which matter. */
public record LegalHold(String actor, long placedAtMillis, @Nullable String reference) {}
