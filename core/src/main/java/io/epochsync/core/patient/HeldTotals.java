package io.epochsync.core.patient;

import java.util.Collection;

/**
 * What a roster knows of a home's held and discarded writes. Only its {@link HomeLedger} lists
 * them, so they take no memory while nobody reads them.
 *
 * @param count includes the discarded writes, as does {@code byteCount}
 * @param firstHeldAtMillis the arrival time of the oldest write that is not discarded, or 0
 * @param lastHeldAtMillis the greatest {@link HeldWrite#heldAtMillis}, or 0
 */
public record HeldTotals(
    int count,
    long byteCount,
    int discardedCount,
    long discardedBytes,
    long firstHeldAtMillis,
    long lastHeldAtMillis) {
  public static final HeldTotals NONE = new HeldTotals(0, 0, 0, 0, 0, 0);

  public static HeldTotals of(Collection<HeldWrite> writes) {
    HeldTotals totals = NONE;
    for (HeldWrite write : writes) {
      totals = totals.addWrite(write);
    }
    return totals;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** Returns the number of writes that await review. */
  public int getUndecidedCount() {
    return count - discardedCount;
  }

  /** Returns whether there is a discarded write or, without {@code isDiscarded}, a held one. */
  public boolean hasWrites(boolean isDiscarded) {
    return (isDiscarded ? discardedCount : getUndecidedCount()) > 0;
  }

  HeldTotals addWrite(HeldWrite write) {
    boolean isFirst =
        !write.isDiscarded()
            && (getUndecidedCount() == 0 || write.getArrivalMillis() < firstHeldAtMillis);
    return new HeldTotals(
        count + 1,
        byteCount + write.byteCount(),
        discardedCount + (write.isDiscarded() ? 1 : 0),
        discardedBytes + (write.isDiscarded() ? write.byteCount() : 0),
        isFirst ? write.getArrivalMillis() : firstHeldAtMillis,
        Math.max(lastHeldAtMillis, write.heldAtMillis()));
  }
}
