package io.epochsync.consensus;

/** The feature levels, from {@code minimum} through {@code maximum}, at which a node can run. */
public record LevelRange(int minimum, int maximum) {
  /** The levels of a node that has not reported any. */
  public static final LevelRange UNKNOWN = new LevelRange(0, 0);

  public boolean contains(int level) {
    return minimum <= level && level <= maximum;
  }

  public boolean overlaps(LevelRange other) {
    return minimum <= other.maximum && other.minimum <= maximum;
  }

  @Override
  public String toString() {
    return minimum == maximum
        ? "feature level " + minimum
        : "feature levels " + minimum + " to " + maximum;
  }
}
