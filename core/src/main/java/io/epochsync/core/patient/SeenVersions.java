package io.epochsync.core.patient;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The version up to which the author of a write has seen each field and deletion. Immutable. */
public final class SeenVersions {
  /** The version of an author who has not even seen the imported records. */
  public static final long NOTHING = -1;

  /** Makes the changes of every author count. */
  public static final long NO_AUTHOR = 0;

  private final long baseVersion;
  private final long ownHash;
  private final Map<Long, Long> versionsByHash;
  private final long lowestVersion;
  private final Set<Long> wholeRecords;

  /**
   * What {@code sources} supplied is seen up to their versions, and all else up to {@code
   * baseVersion}. The changes of the author {@code ownHash} are seen at any version, and so are
   * those of the overwrite fields of {@code policies}.
   */
  public SeenVersions(
      long baseVersion, List<Basis.Source> sources, Basis.Policies policies, long ownHash) {
    this.baseVersion = baseVersion;
    this.ownHash = ownHash;
    versionsByHash =
        sources.isEmpty() && policies.overwriteFields().isEmpty() ? Map.of() : new HashMap<>();
    long lowest = baseVersion;
    for (Basis.Source source : sources) {
      long version = source.version() == Basis.Source.NOT_APPLIED ? NOTHING : source.version();
      lowest = Math.min(lowest, version);
      for (Long hash : source.suppliedHashes()) {
        versionsByHash.merge(hash, version, Math::min);
      }
    }
    lowestVersion = lowest;
    for (Long hash : policies.overwriteFields()) {
      versionsByHash.put(hash, Long.MAX_VALUE);
    }
    wholeRecords =
        policies.wholeRecords().isEmpty() ? Set.of() : Set.copyOf(policies.wholeRecords());
  }

  /** Returns whether the fields of the record that the write does not name conflict too. */
  public boolean isWholeRecord(long recordHash) {
    return !wholeRecords.isEmpty() && wholeRecords.contains(recordHash);
  }

  public long getOwnHash() {
    return ownHash;
  }

  /** Returns a version up to which the author has seen everything. */
  public long getLowestVersion() {
    return lowestVersion;
  }

  public long getFieldVersion(long recordHash, long fieldHash) {
    Long version = versionsByHash.isEmpty() ? null : versionsByHash.get(fieldHash);
    return version == null ? getDeletionVersion(recordHash) : version;
  }

  long getDeletionVersion(long recordHash) {
    Long version = versionsByHash.isEmpty() ? null : versionsByHash.get(recordHash);
    return version == null ? baseVersion : version;
  }
}
