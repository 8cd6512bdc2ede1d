package io.epochsync.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * The authenticated sender of a request.
 *
 * @param device the token's device, or the empty string if it has none
 * @param isAdministrator whether the caller may write to any patient
 * @param expiresAtMillis the token's expiry on the wall clock. A pull with an expired token is
 *     answered only with removals, and an open stream ends at this time.
 * @param client the name and version of the client library, which only a pull has
 */
public record Caller(
    String user,
    String device,
    boolean isAdministrator,
    long expiresAtMillis,
    @Nullable String client) {
  /** The expiry of a caller who has sent no token, and whose cursor must prove the user. */
  public static final long NO_TOKEN = Long.MIN_VALUE / 2;

  public Caller(String user, String device, boolean isAdministrator, long expiresAtMillis) {
    this(user, device, isAdministrator, expiresAtMillis, null);
  }

  public boolean hasToken() {
    return expiresAtMillis != NO_TOKEN;
  }

  public Caller withClient(@Nullable String name) {
    return new Caller(user, device, isAdministrator, expiresAtMillis, name);
  }
}
