package io.epochsync.core.patient;

import org.jspecify.annotations.Nullable;

/**
 * Who changed a field last, which is enough to find every conflict.
 *
 * @param otherVersion the last version in which a device other than the author changed it, or 0
 */
record FieldStamp(
    long fieldHash, long recordHash, long authorHash, long version, long otherVersion) {
  /** Returns the stamp after a change by {@code author}, which follows {@code last}. */
  static FieldStamp advance(
      @Nullable FieldStamp last, long fieldHash, long recordHash, long author, long version) {
    return new FieldStamp(fieldHash, recordHash, author, version, getForeignVersion(last, author));
  }

  /** Returns 0 if there is no {@code stamp}. */
  static long getForeignVersion(@Nullable FieldStamp stamp, long author) {
    return stamp == null
        ? 0
        : getForeignVersion(author, stamp.authorHash, stamp.version, stamp.otherVersion);
  }

  /** Returns the last version in which a device other than {@code author} changed a field. */
  static long getForeignVersion(long author, long lastAuthor, long lastVersion, long otherVersion) {
    return author == lastAuthor ? otherVersion : lastVersion;
  }
}
