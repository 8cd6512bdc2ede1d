package io.epochsync.cluster.data.admission;

import io.epochsync.core.model.Author;
import io.epochsync.core.partition.HoldQuota;

/** Counts held writes toward the quota of their device. Owned by the event loop. */
public record HeldWriteQuota(DeviceQuota quota) implements HoldQuota {
  /** A larger held write counts several times. */
  private static final int UNIT_BYTES = 4 << 10;

  @Override
  public boolean tryAcquire(Author author, int byteCount) {
    return quota.tryAcquire(author, Math.ceilDiv(byteCount, UNIT_BYTES));
  }

  @Override
  public void release(Author author, int byteCount) {
    quota.release(author, Math.ceilDiv(byteCount, UNIT_BYTES));
  }
}
