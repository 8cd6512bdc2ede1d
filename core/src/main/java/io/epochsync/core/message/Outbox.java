package io.epochsync.core.message;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.ScratchArray;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The undelivered messages from one partition to another, as fragments with dense sequence numbers
 * from 1. A fragment's first byte says whether it ends a message. Owned by the state thread.
 */
public final class Outbox extends Persistent {
  private static final int MAX_FRAGMENT_BYTES = 256 << 10;
  private static final ScratchArray ENCODING = new ScratchArray();
  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final int destination;
  private final ChangeTracker changes;
  private final List<byte[]> fragments = new ArrayList<>();
  private long trimmedSequence;
  private long byteCount;
  private long storedTrimmedSequence;
  private long storedLastSequence;

  private record Row(int destination, long trimmedSequence) {}

  public Outbox(int destination, ChangeTracker changes) {
    this.destination = destination;
    this.changes = changes;
  }

  /** Loads each stored outbox into the object that {@code outboxes} returns for its destination. */
  public static void loadOutboxes(Store store, IntFunction<Outbox> outboxes) {
    Table.OUTBOX.loadRows(
        store,
        ROW_CODEC,
        row -> {
          Outbox outbox = outboxes.apply(row.destination);
          outbox.trimmedSequence = row.trimmedSequence;
          store.scanPrefix(
              Table.OUTBOX_FRAGMENT.createKey(row.destination),
              (key, value) -> outbox.addFragment(value));
          outbox.storedTrimmedSequence = row.trimmedSequence;
          outbox.storedLastSequence = outbox.getLastSequence();
        });
  }

  public int getDestination() {
    return destination;
  }

  public long getTrimmedSequence() {
    return trimmedSequence;
  }

  public long getLastSequence() {
    return trimmedSequence + fragments.size();
  }

  public long getByteCount() {
    return byteCount;
  }

  /**
   * Returns the fragments after {@code sequence}: at least one, and more up to {@code maxBytes}.
   */
  public List<byte[]> getFragmentsAfter(long sequence, int maxBytes) {
    int start = (int) (sequence - trimmedSequence);
    int end = start;
    for (long total = 0; end < fragments.size() && total < maxBytes; end++) {
      total += fragments.get(end).length;
    }
    return List.copyOf(fragments.subList(start, end));
  }

  /** Returns whether the fragments after {@code sequence} have at most {@code maxBytes}. */
  public boolean fitsAfter(long sequence, int maxBytes) {
    long total = 0;
    for (int index = (int) (sequence - trimmedSequence);
        index < fragments.size() && total <= maxBytes;
        index++) {
      total += fragments.get(index).length;
    }
    return total <= maxBytes;
  }

  public void append(Message message) {
    // A write sends a message to each mirror, so its fragments are the only copy that is allocated.
    ByteWriter encoded = ENCODING.acquireWriter(Limits.MAX_MUTATION_BYTES);
    Message.CODEC.write(message, encoded);
    for (int start = 0; start < encoded.size(); start += MAX_FRAGMENT_BYTES) {
      int length = Math.min(MAX_FRAGMENT_BYTES, encoded.size() - start);
      addFragment(
          new ByteWriter(length + 1)
              .writeBoolean(start + length == encoded.size())
              .writeRaw(encoded.getArray(), start, length)
              .getArray());
    }
    changes.getDigest().add(destination, getLastSequence());
    changes.markDirty(this);
  }

  /** Drops the fragments up to {@code sequence}, which the destination has committed. */
  public void trim(long sequence) {
    if (sequence > trimmedSequence) {
      List<byte[]> delivered = fragments.subList(0, (int) (sequence - trimmedSequence));
      delivered.forEach(fragment -> byteCount -= fragment.length);
      delivered.clear();
      trimmedSequence = sequence;
      changes.markDirty(this);
    }
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    for (long sequence = storedTrimmedSequence + 1;
        sequence <= Math.min(trimmedSequence, storedLastSequence);
        sequence++) {
      checkpoint.deleteRow(Table.OUTBOX_FRAGMENT.createKey(destination, sequence));
    }
    for (long sequence = Math.max(trimmedSequence, storedLastSequence) + 1;
        sequence <= getLastSequence();
        sequence++) {
      byte[] key = Table.OUTBOX_FRAGMENT.createKey(destination, sequence);
      byte[] fragment = fragments.get((int) (sequence - trimmedSequence - 1));
      checkpoint.addStep((store, batch) -> batch.put(key, fragment));
    }
    storedTrimmedSequence = trimmedSequence;
    storedLastSequence = getLastSequence();
    checkpoint.putRow(
        Table.OUTBOX.createKey(destination), ROW_CODEC, new Row(destination, trimmedSequence));
  }

  private void addFragment(byte[] fragment) {
    fragments.add(fragment);
    byteCount += fragment.length;
  }
}
