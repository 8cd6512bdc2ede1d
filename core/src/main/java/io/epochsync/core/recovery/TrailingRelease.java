package io.epochsync.core.recovery;

import io.epochsync.core.partition.HeldGroups;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientImage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * The release with which the consecutive archived entries of a patient end. A page of the export
 * can end after any entry, so the archive can lack the rest of the release.
 *
 * @param previousSequence the sequence of the entry before the release
 * @param keys the held writes that its archived entries release or copy; empty without a release
 * @param lacksDiscard whether the last entry is a copy, without the discard of its original
 */
record TrailingRelease(long previousSequence, Set<String> keys, boolean lacksDiscard) {
  /**
   * Reads the entries backwards from {@code lastSequence}, and none up to {@code baseSequence}. The
   * writes of one release are consecutive and have the same commit time.
   */
  static TrailingRelease readRelease(
      LongFunction<JournalEntry> entries, long baseSequence, long lastSequence) {
    Set<String> keys = new HashSet<>();
    long previousSequence = lastSequence;
    long timeMillis = 0;
    boolean lacksDiscard = false;
    while (previousSequence > baseSequence) {
      long sequence = previousSequence;
      JournalEntry last = entries.apply(sequence);
      boolean isDiscard = last.kind() == JournalEntry.Kind.DISCARDED && sequence > baseSequence + 1;
      JournalEntry write = isDiscard ? entries.apply(--sequence) : last;
      boolean isCopy =
          write.kind() == JournalEntry.Kind.APPLIED
              && write.key().startsWith(HeldWrite.COPY_KEY_PREFIX);
      String key = isCopy ? write.key().substring(HeldWrite.COPY_KEY_PREFIX.length()) : write.key();
      boolean isReleased =
          isDiscard
              ? isCopy && key.equals(last.key())
              : isCopy || write.kind() == JournalEntry.Kind.RELEASED;
      // Before feature level 3, an entry had no user and a write had no group.
      if (!isReleased
          || write.user().isEmpty()
          || (!keys.isEmpty() && write.timeMillis() != timeMillis)) {
        break;
      }
      keys.add(key);
      timeMillis = write.timeMillis();
      lacksDiscard |= isCopy && !isDiscard;
      previousSequence = sequence - 1;
    }
    return new TrailingRelease(previousSequence, keys, lacksDiscard);
  }

  /** {@code image} is the patient after the entry {@link #previousSequence}. */
  boolean hasWholeGroups(PatientImage image) {
    return keys.isEmpty()
        || (!lacksDiscard
            && new HeldGroups(image)
                .listGroups(List.copyOf(keys)).stream()
                    .allMatch(held -> keys.contains(held.write().key())));
  }
}
