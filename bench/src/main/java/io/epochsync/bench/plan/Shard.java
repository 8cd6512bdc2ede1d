package io.epochsync.bench.plan;

/** The share of the work that one of {@code count} generator processes does. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "generator index "
              + index
              + " must be at least 0 and below the generator count "
              + count);
    }
  }

  /** Returns the process that is responsible for a team, or for an access operation's target. */
  public int getOwner(int key) {
    return key % count;
  }

  public boolean ownsKey(int key) {
    return getOwner(key) == index;
  }
}
