package io.epochsync.core.patient;

/**
 * Who changed a field last, which is enough to find every conflict.
 *
 * @param otherVersion the last version in which a device other than the author changed it, or 0
 */
record FieldStamp(
    long fieldHash, long recordHash, long authorHash, long version, long otherVersion) {
  /** Returns the last version in which a device other than {@code author} changed a field. */
  static long getForeignVersion(long author, long lastAuthor, long lastVersion, long otherVersion) {
    return author == lastAuthor ? otherVersion : lastVersion;
  }
}
