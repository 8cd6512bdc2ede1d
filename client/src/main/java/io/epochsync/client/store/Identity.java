package io.epochsync.client.store;

/** The user and the device that a token names, and to which a store belongs. */
public record Identity(String user, String device) {
  @Override
  public String toString() {
    return "user \"" + user + "\" on device \"" + device + "\"";
  }
}
