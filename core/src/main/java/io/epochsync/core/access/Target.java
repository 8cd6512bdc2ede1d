package io.epochsync.core.access;

import io.epochsync.protocol.Tag;

/** A patient, user or device, whose access operations run one at a time in its directory. */
public record Target(Kind kind, String id) {
  /** The order of the constants is part of the storage format. */
  public enum Kind {
    @Tag(0)
    PATIENT,
    @Tag(1)
    USER,
    @Tag(2)
    DEVICE
  }

  public static Target ofPatient(String patient) {
    return new Target(Kind.PATIENT, patient);
  }

  public static Target ofUser(String user) {
    return new Target(Kind.USER, user);
  }

  public static Target ofDevice(String device) {
    return new Target(Kind.DEVICE, device);
  }
}
