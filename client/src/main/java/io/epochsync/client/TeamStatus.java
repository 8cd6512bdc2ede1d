package io.epochsync.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How fresh the device's copy of a team is, and how far its catch-up has come.
 *
 * @param syncedAt the device has every write that was acknowledged before this time on its own
 *     clock. It is null until the first sync or a resync of the team ends, and while it is hidden.
 * @param isCurrent whether the latest page was the last one, and nothing has failed since
 * @param patientCount the team's patients, or null until a response has named them
 * @param storedPatientCount the patients of which the device has this team's copy
 * @param remainingChangeCount an upper bound of the changes that the catch-up lacked at its latest
 *     request and has not received since, or null until a response has named them
 */
public record TeamStatus(
    @Nullable Instant syncedAt,
    boolean isCurrent,
    @Nullable Long patientCount,
    long storedPatientCount,
    @Nullable Long remainingChangeCount) {}
