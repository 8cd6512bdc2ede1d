package io.epochsync.core.model;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.MalformedDataException;

/**
 * The versions of the state machine's rules. Each log entry names its level, and is applied by the
 * rules of that level on every replica and in every later release.
 */
public final class FeatureLevel {
  /** The rules of release 0.1.0. */
  public static final int INITIAL = 1;

  /** Exact conflicts, key expiry per device, and mutations that outlive a record purge. */
  public static final int CHECKED_WRITES = 2;

  /** The rules of release 0.3.0: stated dependencies, and releases of whole groups. */
  public static final int DEPENDENT_WRITES = 3;

  /** The rules of release 0.4.0: an administrator's call commits its effect with its result. */
  public static final int ATOMIC_CALLS = 4;

  /** The first level from which an upgrade needs no stop of the cluster. */
  public static final int ROLLING_UPGRADES = 5;

  /** The device registry has the number of changes that each store lacked at its last pull. */
  public static final int MISSING_CHANGE_COUNTS = 6;

  /** The highest level that this release can apply. Writers use the committed level instead. */
  public static final int LATEST = MISSING_CHANGE_COUNTS;

  private FeatureLevel() {}

  /** Reads the level of a {@code formatName}, or throws if this release does not know it. */
  public static int readLevel(ByteReader reader, String formatName) {
    int level = reader.readByte();
    if (level < INITIAL || level > LATEST) {
      throw new MalformedDataException(
          formatName + " has feature level " + level + ", expected at most " + LATEST);
    }
    return level;
  }
}
