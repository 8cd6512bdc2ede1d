package io.epochsync.core.patient;

/**
 * Who changed a field or a record last, which is enough to find every conflict.
 *
 * @param otherVersion the last version in which a device other than the author changed it, or 0
 */
public record Stamp(long authorHash, long version, long otherVersion) {
  static final Stamp NONE = new Stamp(0, 0, 0);

  static Stamp read(CompactReader reader) {
    long version = reader.input.readVarint();
    return version == 0 ? NONE : new Stamp(reader.readHash(), version, reader.input.readVarint());
  }

  /** Returns the stamp with the {@link #packVersions packed} {@code versions}. */
  static Stamp unpack(long authorHash, long versions) {
    return new Stamp(authorHash, versions >>> Integer.SIZE, versions & 0xFFFFFFFFL);
  }

  void write(CompactWriter writer) {
    writer.output.writeVarint(version);
    if (version != 0) {
      writer.writeHash(authorHash);
      writer.output.writeVarint(otherVersion);
    }
  }

  /** Returns both versions in one word. */
  long packVersions() {
    return version << Integer.SIZE | otherVersion;
  }

  /** Returns the stamp after a change by {@code entry}. */
  Stamp applyEntry(JournalEntry entry) {
    return new Stamp(entry.authorHash(), entry.version(), getForeignVersion(entry.authorHash()));
  }

  /** Returns the last version of a change by a device other than {@code author}, or 0. */
  long getForeignVersion(long author) {
    return author == authorHash ? otherVersion : version;
  }
}
