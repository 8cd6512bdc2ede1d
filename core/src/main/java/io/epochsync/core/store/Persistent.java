package io.epochsync.core.store;

/** State in memory that adds its rows to the next checkpoint after it has changed. */
public abstract class Persistent {
  boolean isDirty;

  /** Adds the rows that changed since the previous call. */
  protected abstract void captureRows(Checkpoint checkpoint);
}
