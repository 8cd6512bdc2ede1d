package io.epochsync.core.message;

import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * The fragments that an {@link Inbox} has of a message that is not complete. They are buffered
 * changes, which leave memory with their checkpoint: every inbox of a node can be receiving a large
 * message at once. Owned by the state thread.
 */
final class PartialMessage {
  private final int source;
  private final CachedStore store;
  private final long firstSequence;

  /** The fragments after the first {@link #storedCount}. */
  private final List<byte[]> bufferedFragments = new ArrayList<>(0);

  private int storedCount;
  private int capturedCount;

  /** The store has {@code storedCount} fragments, the first of which has {@code firstSequence}. */
  PartialMessage(int source, CachedStore store, long firstSequence, int storedCount) {
    this.source = source;
    this.store = store;
    this.firstSequence = firstSequence;
    this.storedCount = storedCount;
    capturedCount = storedCount;
  }

  int getFragmentCount() {
    return storedCount + bufferedFragments.size();
  }

  void addFragment(byte[] fragment) {
    bufferedFragments.add(fragment);
    store.changes.addBufferedBytes(fragment.length);
  }

  /**
   * Returns the fragments in a new list. It blocks if some are stored, because the loads of a
   * prefetch would hold the messages of all partitions at once.
   */
  List<byte[]> readFragments() {
    List<byte[]> fragments =
        storedCount == 0 ? new ArrayList<>() : store.readBlocking(this::readStoredFragments);
    fragments.addAll(bufferedFragments);
    return fragments;
  }

  void captureRows(Checkpoint checkpoint) {
    for (; capturedCount < getFragmentCount(); capturedCount++) {
      byte[] key = createKey(capturedCount);
      byte[] fragment = bufferedFragments.get(capturedCount - storedCount);
      checkpoint.addStep((_, batch) -> batch.put(key, fragment));
      checkpoint.addCompletion(
          () -> {
            bufferedFragments.removeFirst();
            storedCount++;
          });
    }
  }

  /** Makes the next checkpoint delete the fragments, because their message has been applied. */
  void deleteFragments() {
    for (int index = 0; index < getFragmentCount(); index++) {
      if (index < capturedCount) {
        store.changes.getNextCheckpoint().deleteRow(createKey(index));
      } else {
        store.changes.addBufferedBytes(-bufferedFragments.get(index - storedCount).length);
      }
    }
  }

  private List<byte[]> readStoredFragments(Store rows) {
    List<byte[]> fragments = new ArrayList<>();
    for (int index = 0; index < storedCount; index++) {
      byte[] fragment = rows.get(createKey(index));
      if (fragment == null) {
        throw new CorruptStoreException(
            "the inbox from partition " + source + " lacks fragment " + (firstSequence + index),
            null);
      }
      fragments.add(fragment);
    }
    return fragments;
  }

  private byte[] createKey(int index) {
    return Table.INBOX_FRAGMENT.createKey(source, firstSequence + index);
  }
}
