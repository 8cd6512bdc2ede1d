package io.epochsync.protocol;

/** The limits of the public API. */
public final class Limits {
  public static final int MAX_REQUEST_BYTES = 8 << 20;
  public static final int MAX_PULL_BODY_BYTES = 16 << 10;
  public static final int MAX_PRIORITY_PATIENTS = 64;
  public static final int MAX_UPLOAD_PATIENTS = 32;
  public static final int MAX_MUTATIONS_PER_PUSH = 5000;
  public static final int MAX_MUTATION_BYTES = 1 << 20;
  public static final int MAX_GUARDS_PER_MUTATION = 1000;
  public static final int MAX_RECORD_BYTES = 4 << 20;
  public static final int MAX_PATIENT_BYTES = 64 << 20;
  public static final int MAX_HELD_WRITES_PER_PATIENT = 100_000;

  /** The number and the size of a patient's held and discarded writes together. */
  public static final int MAX_UNAPPLIED_WRITES_PER_PATIENT = 125_000;

  public static final int MAX_UNAPPLIED_BYTES_PER_PATIENT = 80 << 20;

  public static final int MAX_IDENTIFIER_LENGTH = 128;
  public static final int MAX_FIELD_NAME_BYTES = 128;
  public static final int MAX_VALUE_DEPTH = 64;
  public static final int MAX_TEAMS_PER_PATIENT = 64;
  public static final int MIN_PAGE_BYTES = 1 << 10;
  public static final int MAX_PAGE_BYTES = 8 << 20;
  public static final int DEFAULT_PAGE_BYTES = 1 << 20;

  public static final int MAX_REFERENCE_COLLECTIONS = 64;
  public static final int MAX_REFERENCE_BYTES = 64 << 20;

  /** JavaScript represents every integer up to this exactly. */
  public static final long MAX_REFERENCE_VERSION = (1L << 53) - 1;

  /** The largest frame payload, and the largest decompressed section of one. */
  public static final int MAX_FRAME_BYTES = 80 << 20;

  private Limits() {}
}
