package io.epochsync.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit that a client applies in one transaction.
 *
 * @param cursor null exactly if the page removes the team
 */
public record Page(List<Event> events, @Nullable String cursor, boolean hasMore) {}
