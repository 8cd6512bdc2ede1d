package io.epochsync.core.patient;

/**
 * When a journal is folded into its image. The system property {@code epochsync.fold} selects it.
 */
enum FoldPolicy {
  /** When the journal has grown. */
  DEFERRED,
  /** At every checkpoint. */
  CHECKPOINT,
  /** On every write, into an image that stays in memory and that every checkpoint stores. */
  WRITE_RESIDENT,
  /** On every write, into an image that is decoded and encoded again. */
  WRITE_ENCODED;

  static final FoldPolicy CURRENT = valueOf(System.getProperty("epochsync.fold", "DEFERRED"));
}
