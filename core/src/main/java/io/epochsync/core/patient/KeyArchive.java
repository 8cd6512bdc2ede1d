package io.epochsync.core.patient;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The older applied keys of a patient that has many, in {@link KeyPage}s. Not thread-safe. */
final class KeyArchive {
  private final NavigableMap<PackedKey, KeyPage> pages = new TreeMap<>();

  /** The records that were purged after the pages were written. */
  private final Set<Long> purgedHashes = new HashSet<>();

  /** No archived key has a later timestamp. */
  long newestKeyMillis = -1;

  boolean hasUntimedKeys;

  Collection<KeyPage> getPages() {
    return pages.values();
  }

  /** Returns the only page that can have {@code key}, or null. */
  @Nullable KeyPage findPage(PackedKey key) {
    Map.Entry<PackedKey, KeyPage> floor = pages.floorEntry(key);
    if (floor == null) {
      return null;
    }
    long keyMillis = key.getTimestamp();
    boolean mayBeArchived =
        keyMillis == IdempotencyKeys.NO_TIMESTAMP ? hasUntimedKeys : keyMillis <= newestKeyMillis;
    return mayBeArchived ? floor.getValue() : null;
  }

  /** The page of {@code key} must be loaded. */
  @Nullable KeyOutcome findOutcome(PackedKey key) {
    KeyPage page = findPage(key);
    KeyOutcome outcome = page == null ? null : page.findOutcome(key);
    return outcome == null ? null : outcome.eraseHashes(purgedHashes);
  }

  /** Every page must be loaded. */
  Stream<KeyOutcome> streamOutcomes() {
    return pages.values().stream()
        .flatMap(page -> page.getOutcomes().stream())
        .map(outcome -> outcome.eraseHashes(purgedHashes));
  }

  void eraseHashes(Set<Long> recordHashes) {
    purgedHashes.addAll(recordHashes);
  }

  /**
   * Rewrites, one at a time, the pages that gain {@code added} outcomes, name a purged record or
   * have expired at {@code horizonMillis}. They keep the outcomes that pass {@code filter}.
   */
  void foldPages(
      List<KeyOutcome> added,
      long horizonMillis,
      Predicate<KeyOutcome> filter,
      ContentPage.RowReader rows,
      PageChanges changes) {
    NavigableMap<PackedKey, KeyOutcome> remaining = new TreeMap<>();
    for (KeyOutcome outcome : added) {
      remaining.put(outcome.key(), outcome);
      long keyMillis = outcome.key().getTimestamp();
      if (keyMillis == IdempotencyKeys.NO_TIMESTAMP) {
        hasUntimedKeys = true;
      } else {
        newestKeyMillis = Math.max(newestKeyMillis, keyMillis);
      }
    }
    List<KeyPage> oldPages = List.copyOf(pages.values());
    for (KeyPage page : oldPages.reversed()) {
      Map<PackedKey, KeyOutcome> range =
          page.equals(oldPages.getFirst()) ? remaining : remaining.tailMap(page.firstKey);
      boolean hasChanged = !range.isEmpty() || page.expiryMillis < horizonMillis;
      List<KeyOutcome> stored =
          hasChanged || !purgedHashes.isEmpty() ? page.readOutcomes(rows) : List.of();
      if (hasChanged || stored.stream().anyMatch(outcome -> outcome.namesAnyRecord(purgedHashes))) {
        pages.remove(page.firstKey);
        changes.removedIds.add(page.id);
        stored.stream()
            .filter(filter)
            .forEach(
                outcome -> range.putIfAbsent(outcome.key(), outcome.eraseHashes(purgedHashes)));
        addPages(range.values(), changes);
        range.clear();
      } else {
        changes.keptIds.add(page.id);
      }
    }
    addPages(remaining.values(), changes);
  }

  void read(CompactReader reader) {
    newestKeyMillis = reader.input.readSignedVarint();
    hasUntimedKeys = reader.input.readBoolean();
    reader.input.readList(_ -> KeyPage.readHeader(reader)).forEach(this::addPage);
  }

  void write(CompactWriter writer) {
    writer
        .output
        .writeSignedVarint(newestKeyMillis)
        .writeBoolean(hasUntimedKeys)
        .writeList(pages.values(), (page, _) -> page.writeHeader(writer));
  }

  private void addPages(Collection<KeyOutcome> outcomes, PageChanges changes) {
    for (List<KeyOutcome> part :
        ContentPage.splitEvenly(
            outcomes, KeyOutcome::estimateBytes, changes.sizes.getKeyPageBytes())) {
      addPage(KeyPage.create(part, changes));
    }
  }

  private void addPage(KeyPage page) {
    pages.put(page.firstKey, page);
  }
}
