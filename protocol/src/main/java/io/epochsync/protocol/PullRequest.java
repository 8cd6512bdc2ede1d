package io.epochsync.protocol;

import org.jspecify.annotations.Nullable;

/** The parameters of a pull. */
public record PullRequest(
    String team,
    @Nullable String cursor,
    boolean fromHead,
    int maxBytes,
    int waitSeconds,
    boolean follow) {
  public static PullRequest of(String team, @Nullable String cursor) {
    return new PullRequest(team, cursor, false, Limits.DEFAULT_PAGE_BYTES, 0, false);
  }
}
