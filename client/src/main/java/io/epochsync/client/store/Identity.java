package io.epochsync.client.store;

import io.epochsync.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The user and the device that a token names, and to which a store belongs.
 *
 * @param device null until a token names a device ID that the server can accept
 */
public record Identity(String user, @Nullable String device) {
  public Identity {
    // Release 0.3.0 stored the empty string for a token without the claim.
    device = device != null && Identifiers.isValidIdentity(device) ? device : null;
  }

  /** Returns whether a token of {@code other} is a token of this owner. */
  public boolean matches(@Nullable Identity other) {
    return other != null
        && user.equals(other.user)
        && (device == null || device.equals(other.device));
  }

  @Override
  public String toString() {
    return "user \"" + user + (device == null ? "\"" : "\" on device \"" + device + "\"");
  }
}
