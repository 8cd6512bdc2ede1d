package io.epochsync.core.directory;

import io.epochsync.core.model.TeamRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The permanent record of a purge. It holds no record data.
 *
 * @param records the purged records, or an empty list for the whole patient
 * @param teams the current and former teams of the patient at the time of the purge
 */
public record Purge(
    String id,
    String patient,
    List<String> records,
    String actor,
    @Nullable String reference,
    long fencedAtMillis,
    List<TeamRef> teams) {}
