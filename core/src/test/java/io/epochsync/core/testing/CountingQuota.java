package io.epochsync.core.testing;

import io.epochsync.core.model.Author;
import io.epochsync.core.partition.HoldQuota;

/** A quota without a limit, which counts the held writes that are charged to it. */
public final class CountingQuota implements HoldQuota {
  private int usedCount;

  public int getUsedCount() {
    return usedCount;
  }

  @Override
  public boolean tryAcquire(Author author, int byteCount) {
    usedCount++;
    return true;
  }

  @Override
  public void release(Author author, int byteCount) {
    usedCount--;
  }
}
