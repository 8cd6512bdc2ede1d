package io.epochsync.core.store;

import io.epochsync.core.model.RecordCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The changes of one partition since its previous checkpoint. It is captured on the state thread,
 * encoded and written on any thread, and finished on the state thread. A partition has at most one
 * unfinished checkpoint.
 */
public final class Checkpoint {
  private static final int MAX_EARLY_BATCH_BYTES = 4 << 20;

  /** Bounds the stored content that the atomic batch rewrites, as opposed to new changes. */
  private static final int MAX_REWRITTEN_BYTES = 8 << 20;

  private final List<BiConsumer<Store, RowBatch>> earlySteps = new ArrayList<>();
  private final List<LateStep> lateSteps = new ArrayList<>();
  private final List<BiConsumer<Store, RowBatch>> steps = new ArrayList<>();
  private final List<Runnable> completions = new ArrayList<>();
  private final Queue<Runnable> stateSteps = new ArrayDeque<>();
  private long rewrittenBytes;
  private boolean isPostponingRewrites;

  /** A step that needs about {@code byteCount} of memory to create its own batch. */
  public record LateStep(long byteCount, Function<Store, RowBatch> work) {}

  /** Adds a step, which may read the store and must use no mutable state of the partition. */
  public void addStep(BiConsumer<Store, RowBatch> step) {
    steps.add(step);
  }

  /**
   * Adds a step whose rows can be written before the atomic batch. A crash can leave them without
   * that batch, so a load must recognize them, or the replay must write them again.
   */
  public void addEarlyStep(BiConsumer<Store, RowBatch> step) {
    earlySteps.add(step);
  }

  /** Adds a step that writes its own batch after the atomic one, so a crash can omit it. */
  public void addLateStep(LateStep step) {
    lateSteps.add(step);
  }

  /**
   * Removes the late steps that need more than {@code maxBytes}. The caller must write their
   * batches between {@link #write} and {@link #finish}.
   */
  public List<LateStep> takeLargeSteps(long maxBytes) {
    List<LateStep> large = lateSteps.stream().filter(step -> step.byteCount > maxBytes).toList();
    lateSteps.removeIf(step -> step.byteCount > maxBytes);
    return large;
  }

  /** Asks for fewer rewrites that only make later reads cheaper. Call it before the capture. */
  public void postponeRewrites() {
    isPostponingRewrites = true;
  }

  public boolean isPostponingRewrites() {
    return isPostponingRewrites;
  }

  /** Returns whether the atomic batch can take a step that rewrites {@code byteCount} bytes. */
  public boolean tryReserveRewrite(long byteCount) {
    boolean fits = rewrittenBytes + byteCount <= MAX_REWRITTEN_BYTES;
    rewrittenBytes += fits ? byteCount : 0;
    return fits;
  }

  /** Adds an immutable {@code row}. */
  public <T> void putRow(byte[] key, RecordCodec<T> codec, T row) {
    addStep((store, batch) -> batch.put(key, codec.encode(row)));
  }

  public void deleteRow(byte[] key) {
    addStep((store, batch) -> batch.delete(key));
  }

  /** Adds a step for the state thread, which can run at any time before the completions. */
  public void addStateStep(Runnable step) {
    stateSteps.add(step);
  }

  /** Runs up to {@code maxCount} state steps, and returns whether any remain. */
  public boolean runStateSteps(int maxCount) {
    for (int count = 0; count < maxCount && !stateSteps.isEmpty(); count++) {
      stateSteps.remove().run();
    }
    return !stateSteps.isEmpty();
  }

  /** Adds an action for {@link #finish}. */
  public void addCompletion(Runnable completion) {
    completions.add(completion);
  }

  /** Writes the rows of the early steps, the atomic batch, and the rows of the late steps. */
  public void write(Store store) {
    writeThroughAtomicBatch(store);
    lateSteps.forEach(step -> store.write(step.work.apply(store)));
  }

  /** Releases the memory that held the written changes. */
  public void finish() {
    runStateSteps(Integer.MAX_VALUE);
    completions.forEach(Runnable::run);
  }

  private void writeThroughAtomicBatch(Store store) {
    RowBatch batch = new RowBatch();
    for (BiConsumer<Store, RowBatch> step : earlySteps) {
      step.accept(store, batch);
      if (batch.getByteCount() >= MAX_EARLY_BATCH_BYTES) {
        store.write(batch);
        batch = new RowBatch();
      }
    }
    for (BiConsumer<Store, RowBatch> step : steps) {
      step.accept(store, batch);
    }
    store.write(batch);
  }
}
