package io.epochsync.server.auth;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.HeldWriteService.Reviewer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a token whose signature is valid. It may have expired.
 *
 * @param reviewTeams the teams of its {@link Permission#REVIEW} scopes
 * @param keySetVersion the {@link VerificationKeys#getVersion} under which it was verified
 */
public record Principal(
    Caller caller,
    Set<Permission> permissions,
    List<String> reviewTeams,
    DeviceRoles roles,
    long keySetVersion) {
  /** Returns null if {@code permission} covers all teams. */
  public @Nullable Reviewer findReviewer(Permission permission) {
    return permissions.contains(permission) ? null : new Reviewer(caller.user(), reviewTeams);
  }

  public boolean isExpired() {
    return System.currentTimeMillis() >= caller.expiresAtMillis();
  }

  /** Returns whether the token has no administrator scope, so that per-device limits apply. */
  public boolean isDeviceOnly() {
    return permissions.size() == 1 && permissions.contains(Permission.DEVICE);
  }
}
