package io.epochsync.core.message;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.MissingRowException;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The undelivered messages from one partition to another, as fragments with dense sequence numbers
 * from 1. A fragment's first byte says whether it ends a message. Fragments are buffered changes:
 * after their checkpoint, only their lengths stay in memory. Owned by the state thread.
 */
public final class Outbox extends Persistent {
  private static final int MAX_FRAGMENT_BYTES = 256 << 10;

  /** The memory that a buffered fragment needs besides its bytes. */
  private static final int FRAGMENT_OVERHEAD_BYTES = 80;

  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final int destination;
  private final CachedStore store;
  private final ChangeTracker changes;

  /** The last fragments, which the store may lack. */
  private final List<Fragment> bufferedFragments = new ArrayList<>();

  /** The lengths of the fragments after {@link #trimmedSequence}. */
  private int[] lengths = new int[0];

  private int fragmentCount;
  private long trimmedSequence;
  private long byteCount;
  private long storedTrimmedSequence;
  private long storedLastSequence;

  /**
   * Later fragments than {@code lastSequence} are from a checkpoint that a crash has interrupted.
   * The releases up to 0.3.0 stored none of those, and no {@code lastSequence}.
   */
  private record Row(int destination, long trimmedSequence, @Nullable Long lastSequence) {}

  private record Fragment(EncodedMessage message, int start, int end) {
    byte[] encode() {
      return message.createFragment(start, end);
    }

    /** Returns the fragment's memory without the tail of its message. */
    int countOwnBytes() {
      return FRAGMENT_OVERHEAD_BYTES + (start == 0 ? message.head().length : 0);
    }
  }

  public Outbox(int destination, CachedStore store) {
    this.destination = destination;
    this.store = store;
    changes = store.changes;
  }

  /** Loads each stored outbox into the object that {@code outboxes} returns for its destination. */
  public static void loadOutboxes(Store store, IntFunction<Outbox> outboxes) {
    Table.OUTBOX.loadRows(
        store, ROW_CODEC, row -> outboxes.apply(row.destination).loadFragments(store, row));
  }

  public int getDestination() {
    return destination;
  }

  public long getTrimmedSequence() {
    return trimmedSequence;
  }

  public long getLastSequence() {
    return trimmedSequence + fragmentCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns whether the fragments after {@code sequence} are in memory. */
  public boolean isBufferedAfter(long sequence) {
    return sequence >= getLastUnbufferedSequence();
  }

  /**
   * Returns the sequence that ends a batch of the fragments after {@code sequence}: at least one,
   * and more up to {@code maxBytes}.
   */
  public long findBatchEnd(long sequence, int maxBytes) {
    long end = sequence;
    for (long total = 0; end < getLastSequence() && total < maxBytes; ) {
      total += getLength(++end);
    }
    return end;
  }

  /** Returns the size of the fragments from {@code sequence} + 1 to {@code end}. */
  public long countBytes(long sequence, long end) {
    long total = 0;
    for (long next = sequence + 1; next <= end; next++) {
      total += getLength(next);
    }
    return total;
  }

  /**
   * Returns work for any thread that reads the fragments from {@code sequence} + 1 to {@code end}.
   * It reads the store unless {@link #isBufferedAfter}.
   */
  public Supplier<List<byte[]>> createReader(long sequence, long end) {
    long storedEnd = Math.clamp(getLastUnbufferedSequence(), sequence, end);
    List<Fragment> buffered = List.copyOf(listBufferedFragments(storedEnd, end));
    Store rows = store.getRows();
    return () -> {
      List<byte[]> fragments = new ArrayList<>((int) (end - sequence));
      for (long next = sequence + 1; next <= storedEnd; next++) {
        fragments.add(readFragment(rows, next));
      }
      buffered.forEach(fragment -> fragments.add(fragment.encode()));
      return fragments;
    };
  }

  /** Returns the batch of {@link #findBatchEnd} at once; see {@link #createReader}. */
  public List<byte[]> getFragmentsAfter(long sequence, int maxBytes) {
    return createReader(sequence, findBatchEnd(sequence, maxBytes)).get();
  }

  /** Returns whether the fragments after {@code sequence} have at most {@code maxBytes}. */
  public boolean fitsAfter(long sequence, int maxBytes) {
    long total = 0;
    for (long next = sequence + 1; next <= getLastSequence() && total <= maxBytes; next++) {
      total += getLength(next);
    }
    return total <= maxBytes;
  }

  public void append(EncodedMessage message) {
    for (int start = 0; start < message.getLength(); start += MAX_FRAGMENT_BYTES) {
      int length = Math.min(MAX_FRAGMENT_BYTES, message.getLength() - start);
      Fragment fragment = new Fragment(message, start, start + length);
      bufferedFragments.add(fragment);
      addLength(length + 1);
      changes.addBufferedBytes(fragment.countOwnBytes() + message.tail().addFragment());
    }
    changes.getDigest().add(destination, getLastSequence());
    changes.markDirty(this);
  }

  /** Drops the fragments up to {@code sequence}, which the destination has committed. */
  public void trim(long sequence) {
    if (sequence > trimmedSequence) {
      byteCount -= countBytes(trimmedSequence, sequence);
      for (Fragment fragment :
          listBufferedFragments(Math.min(storedLastSequence, sequence), sequence)) {
        changes.addBufferedBytes(
            -fragment.countOwnBytes() - fragment.message.tail().removeFragment());
      }
      releaseFragments(sequence);
      int trimmedCount = (int) (sequence - trimmedSequence);
      fragmentCount -= trimmedCount;
      System.arraycopy(lengths, trimmedCount, lengths, 0, fragmentCount);
      trimmedSequence = sequence;
      changes.markDirty(this);
    }
  }

  /** Shared bytes can be many times larger as rows than in memory, so those are early steps. */
  @Override
  protected void captureRows(Checkpoint checkpoint) {
    for (long sequence = storedTrimmedSequence + 1;
        sequence <= Math.min(trimmedSequence, storedLastSequence);
        sequence++) {
      checkpoint.deleteRow(createFragmentKey(sequence));
    }
    byte[] rowKey = Table.OUTBOX.createKey(destination);
    long lastSequence = getLastSequence();
    long sequence = Math.max(trimmedSequence, storedLastSequence);
    if (sequence < lastSequence) {
      Row storedRow = new Row(destination, storedTrimmedSequence, storedLastSequence);
      checkpoint.addEarlyStep((_, batch) -> batch.put(rowKey, ROW_CODEC.encode(storedRow)));
      checkpoint.addCompletion(() -> releaseFragments(lastSequence));
    }
    for (Fragment fragment : listBufferedFragments(sequence, lastSequence)) {
      byte[] key = createFragmentKey(++sequence);
      checkpoint.addEarlyStep((_, batch) -> batch.put(key, fragment.encode()));
    }
    storedTrimmedSequence = trimmedSequence;
    storedLastSequence = lastSequence;
    checkpoint.putRow(rowKey, ROW_CODEC, new Row(destination, trimmedSequence, lastSequence));
  }

  private void loadFragments(Store rows, Row row) {
    trimmedSequence = row.trimmedSequence;
    rows.scanPrefix(
        Table.OUTBOX_FRAGMENT.createKey(destination),
        (key, value) -> {
          if (row.lastSequence == null || getLastSequence() < row.lastSequence) {
            addLength(value.length);
          } else {
            changes.getNextCheckpoint().addEarlyStep((_, batch) -> batch.delete(key));
          }
        });
    storedTrimmedSequence = trimmedSequence;
    storedLastSequence = getLastSequence();
  }

  private byte[] readFragment(Store rows, long sequence) {
    byte[] fragment = rows.get(createFragmentKey(sequence));
    if (fragment == null) {
      throw new MissingRowException(
          "the outbox to partition " + destination + " lacks fragment " + sequence,
          () -> sequence > trimmedSequence && !store.isReplaced());
    }
    return fragment;
  }

  private byte[] createFragmentKey(long sequence) {
    return Table.OUTBOX_FRAGMENT.createKey(destination, sequence);
  }

  private long getLastUnbufferedSequence() {
    return getLastSequence() - bufferedFragments.size();
  }

  /** Returns a view of the buffered ones among the fragments after {@code sequence}. */
  private List<Fragment> listBufferedFragments(long sequence, long end) {
    long offset = getLastUnbufferedSequence();
    return bufferedFragments.subList(
        (int) Math.max(0, sequence - offset), (int) Math.max(0, end - offset));
  }

  private void releaseFragments(long lastSequence) {
    listBufferedFragments(0, lastSequence).clear();
  }

  private int getLength(long sequence) {
    return lengths[(int) (sequence - trimmedSequence - 1)];
  }

  private void addLength(int length) {
    if (fragmentCount == lengths.length) {
      lengths = Arrays.copyOf(lengths, Math.max(4, 2 * fragmentCount));
    }
    lengths[fragmentCount++] = length;
    byteCount += length;
  }
}
