package io.epochsync.core.store;

import io.epochsync.core.model.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The changes of one partition since its previous checkpoint. It is captured on the state thread,
 * encoded and written on any thread, and finished on the state thread. A partition has at most one
 * unfinished checkpoint.
 */
public final class Checkpoint {
  private final List<BiConsumer<Store, RowBatch>> steps = new ArrayList<>();
  private final List<Runnable> completions = new ArrayList<>();

  /** Adds a step, which may read the store and must use no mutable state of the partition. */
  public void addStep(BiConsumer<Store, RowBatch> step) {
    steps.add(step);
  }

  /** Adds an immutable {@code row}. */
  public <T> void putRow(byte[] key, RecordCodec<T> codec, T row) {
    addStep((store, batch) -> batch.put(key, codec.encode(row)));
  }

  public void deleteRow(byte[] key) {
    addStep((store, batch) -> batch.delete(key));
  }

  /** Adds an action for {@link #finish}. */
  public void addCompletion(Runnable completion) {
    completions.add(completion);
  }

  /** Writes all rows in one atomic batch. */
  public void write(Store store) {
    RowBatch batch = new RowBatch();
    steps.forEach(step -> step.accept(store, batch));
    store.write(batch);
  }

  /** Releases the memory that held the written changes. */
  public void finish() {
    completions.forEach(Runnable::run);
  }
}
