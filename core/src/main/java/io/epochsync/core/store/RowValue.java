package io.epochsync.core.store;

/** An immutable row of a few IDs and numbers in a {@link PagedMap}. */
public final class RowValue<R> extends PagedValue<R> {
  private static final int ESTIMATED_BYTES = 160;

  private final String key;
  private final R row;

  public RowValue(String key, R row) {
    this.key = key;
    this.row = row;
  }

  @Override
  public String getKey() {
    return key;
  }

  public R getRow() {
    return row;
  }

  @Override
  protected R captureRow(Checkpoint checkpoint) {
    return row;
  }

  @Override
  protected long estimateBytes() {
    return ESTIMATED_BYTES;
  }
}
