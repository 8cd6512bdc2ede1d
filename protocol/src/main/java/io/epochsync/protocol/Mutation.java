package io.epochsync.protocol;

import org.jspecify.annotations.Nullable;

/**
 * An atomic change to the records of one patient.
 *
 * @param baseVersion the patient version that the author had seen, or {@link #NO_BASE_VERSION}
 * @param team a routing hint, and the team of a patient that {@code createPatient} creates
 */
public record Mutation(
    String key,
    String patient,
    Operations operations,
    long baseVersion,
    @Nullable String team,
    boolean holdOnConflict,
    boolean createPatient) {
  public static final long NO_BASE_VERSION = -1;

  /**
   * The base version that the server gives an admission whose author has never received the
   * patient. It differs from version 0, which can have imported records.
   */
  public static final long UNSEEN_PATIENT = Long.MAX_VALUE;

  public static Mutation of(String key, String patient, Operations operations) {
    return new Mutation(key, patient, operations, NO_BASE_VERSION, null, false, false);
  }
}
