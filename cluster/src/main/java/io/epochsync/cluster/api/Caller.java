package io.epochsync.cluster.api;

/**
 * The authenticated sender of a request.
 *
 * @param device the token's device, or the empty string if it has none
 * @param isAdministrator whether the caller may write to any patient
 * @param expiresAtMillis the token's expiry on the wall clock. A pull with an expired token is
 *     answered only if it removes the team, and an open stream ends at this time.
 */
public record Caller(String user, String device, boolean isAdministrator, long expiresAtMillis) {}
