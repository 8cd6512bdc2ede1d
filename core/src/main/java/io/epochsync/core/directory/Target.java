package io.epochsync.core.directory;

/** A patient or a user, whose access operations run one at a time in its directory. */
public record Target(Kind kind, String id) {
  /** The order of the constants is part of the storage format. */
  public enum Kind {
    PATIENT,
    USER
  }

  public static Target ofPatient(String patient) {
    return new Target(Kind.PATIENT, patient);
  }

  public static Target ofUser(String user) {
    return new Target(Kind.USER, user);
  }
}
