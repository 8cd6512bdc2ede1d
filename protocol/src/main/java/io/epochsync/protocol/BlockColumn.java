package io.epochsync.protocol;

/** The columns of a block. The order of the constants is part of the binary format. */
enum BlockColumn {
  /** Skipped offsets and versions, which are 0 unless the block is filtered. */
  GAPS,
  COMMIT_TIMES,
  FIRST_VERSIONS,
  /** Operation counts, operation headers and counts of unset fields. */
  HEADERS,
  VALUE_TAGS,
  PATIENT_REFERENCES,
  USER_REFERENCES,
  RECORD_REFERENCES,
  FIELD_REFERENCES,
  PATIENT_NAMES,
  USER_NAMES,
  RECORD_NAMES,
  FIELD_NAMES,
  /** Mostly numbers, times and codes, whose byte frequencies differ from those of text. */
  SHORT_VALUES,
  LONG_VALUES;

  static final int COUNT = values().length;
  private static final int MAX_SHORT_VALUE_BYTES = 32;

  static BlockColumn selectValueColumn(int valueLength) {
    return valueLength <= MAX_SHORT_VALUE_BYTES ? SHORT_VALUES : LONG_VALUES;
  }
}
