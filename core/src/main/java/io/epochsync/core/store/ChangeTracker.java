package io.epochsync.core.store;

import io.epochsync.core.model.RunningDigest;
import java.util.ArrayList;
import java.util.List;

/** Collects what the next checkpoint of a partition must write. Owned by the state thread. */
public final class ChangeTracker {
  private final RunningDigest digest = new RunningDigest();
  private List<Persistent> dirtyObjects = new ArrayList<>();
  private Checkpoint next = new Checkpoint();
  private long bufferedBytes;

  public void markDirty(Persistent object) {
    if (!object.isDirty) {
      object.isDirty = true;
      dirtyObjects.add(object);
    }
  }

  /** Returns the next checkpoint, for rows that are written as they change. */
  public Checkpoint getNextCheckpoint() {
    return next;
  }

  /** Returns the digest of the applied outcomes, which must be equal on all replicas. */
  public RunningDigest getDigest() {
    return digest;
  }

  /** Accounts for memory that the next checkpoint releases. */
  public void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
  }

  public long getBufferedBytes() {
    return bufferedBytes;
  }

  public Checkpoint captureCheckpoint() {
    Checkpoint checkpoint = next;
    List<Persistent> objects = dirtyObjects;
    next = new Checkpoint();
    dirtyObjects = new ArrayList<>();
    bufferedBytes = 0;
    for (Persistent object : objects) {
      object.isDirty = false;
      object.captureRows(checkpoint);
    }
    return checkpoint;
  }
}
