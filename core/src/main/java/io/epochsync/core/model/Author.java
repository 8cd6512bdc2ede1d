package io.epochsync.core.model;

/** The user and the device that made a write. An administrator's device is the empty string. */
public record Author(String user, String device) {
  public boolean isAdministrator() {
    return device.isEmpty();
  }
}
