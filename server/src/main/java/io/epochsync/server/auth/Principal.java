package io.epochsync.server.auth;

import io.epochsync.cluster.api.Caller;
import java.util.Set;

/**
 * The claims of a token whose signature is valid. It may have expired.
 *
 * @param keySetVersion the {@link VerificationKeys#getVersion} under which it was verified
 */
public record Principal(Caller caller, Set<Permission> permissions, long keySetVersion) {
  public boolean isExpired() {
    return System.currentTimeMillis() >= caller.expiresAtMillis();
  }

  /** Returns whether the token has no administrator scope, so that per-device limits apply. */
  public boolean isDeviceOnly() {
    return permissions.size() == 1 && permissions.contains(Permission.DEVICE);
  }
}
