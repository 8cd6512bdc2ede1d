package io.epochsync.core.patient;

import java.util.Collection;

/**
 * What a roster knows of a home's held and discarded writes. Only its {@link HomeLedger} lists
 * them, so they take no memory while nobody reads them.
 *
 * @param count includes the discarded writes, as does {@code byteCount}
 * @param lastHeldAtMillis the arrival time of the newest write, or 0
 */
public record HeldTotals(
    int count, long byteCount, int discardedCount, long discardedBytes, long lastHeldAtMillis) {
  static final HeldTotals NONE = new HeldTotals(0, 0, 0, 0, 0);

  static HeldTotals of(Collection<HeldWrite> writes) {
    HeldTotals totals = NONE;
    for (HeldWrite write : writes) {
      totals = totals.addWrite(write);
    }
    return totals;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** Returns whether there is a discarded write or, without {@code isDiscarded}, a held one. */
  public boolean hasWrites(boolean isDiscarded) {
    return isDiscarded ? discardedCount > 0 : count > discardedCount;
  }

  HeldTotals addWrite(HeldWrite write) {
    return countWrite(write, 1);
  }

  /** Leaves {@link #lastHeldAtMillis} unchanged. */
  HeldTotals removeWrite(HeldWrite write) {
    return countWrite(write, -1);
  }

  private HeldTotals countWrite(HeldWrite write, int sign) {
    long writeBytes = (long) sign * write.byteCount();
    return new HeldTotals(
        count + sign,
        byteCount + writeBytes,
        discardedCount + (write.isDiscarded() ? sign : 0),
        discardedBytes + (write.isDiscarded() ? writeBytes : 0),
        Math.max(lastHeldAtMillis, write.heldAtMillis()));
  }
}
