package io.epochsync.client.store;

import org.jspecify.annotations.Nullable;

/**
 * The user and the device that a token names, and to which a store belongs.
 *
 * @param device null for an owner that the application has named, until its first token
 */
public record Identity(String user, @Nullable String device) {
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
