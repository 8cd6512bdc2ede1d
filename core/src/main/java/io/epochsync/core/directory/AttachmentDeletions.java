package io.epochsync.core.directory;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Table;
import java.util.Iterator;
import java.util.Optional;

/**
 * Which purges of one directory have no attachments left in the file store. They are always the
 * first ones, and each step is one row, the newest first. Every method can miss; see {@link
 * PagedMap}. Owned by the state thread.
 */
public final class AttachmentDeletions {
  static final String INDEX_NAME = "attachments";

  private static final RecordCodec<Step> STEP_CODEC = RecordCodec.of(Step.class);

  final PagedMap<Step, RowValue<Step>> steps;

  /** The purges from {@code startSequence} up to {@code endSequence}. */
  record Step(long startSequence, long endSequence, long timeMillis) {
    RowValue<Step> toValue() {
      return new RowValue<>(formatKey(startSequence), this);
    }
  }

  AttachmentDeletions(CachedStore store) {
    steps = new PagedMap<>(store, Table.PURGE, INDEX_NAME, STEP_CODEC, Step::toValue, _ -> {});
  }

  /** Returns the sequence of the first purge whose attachments may remain. */
  public long getPurgeCount() {
    return findStepAfter("").map(Step::endSequence).orElse(0L);
  }

  /** Returns when the attachments of the purge {@code sequence} were deleted, or empty. */
  public Optional<Long> findDeletionMillis(long sequence) {
    return findStepAfter(formatKey(sequence + 1))
        .filter(step -> sequence < step.endSequence)
        .map(Step::timeMillis);
  }

  /** Reads only what {@link #getPurgeCount} reads. */
  public void recordDeletion(long purgeCount, long timeMillis) {
    long startSequence = getPurgeCount();
    if (purgeCount > startSequence) {
      steps.add(new Step(startSequence, purgeCount, timeMillis).toValue());
    }
  }

  private Optional<Step> findStepAfter(String key) {
    Iterator<RowValue<Step>> values = steps.streamValuesAfter(key).iterator();
    return values.hasNext() ? Optional.of(values.next().getRow()) : Optional.empty();
  }

  private static String formatKey(long sequence) {
    return PagedMap.formatKey(Long.MAX_VALUE - sequence);
  }
}
