package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operations;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The {@link HeldPage}s of a ledger. In the ledger, a write that has a page has a placeholder
 * instead of its operations: an empty update of each of its records. Not thread-safe.
 */
final class HeldPages {
  private final Map<String, HeldPage> pagesByKey = new TreeMap<>();

  boolean isEmpty() {
    return pagesByKey.isEmpty();
  }

  List<HeldPage> findUnloadedPages(Collection<String> keys) {
    return keys.stream()
        .map(pagesByKey::get)
        .filter(Objects::nonNull)
        .filter(page -> !page.isLoaded())
        .toList();
  }

  void unloadPages() {
    pagesByKey.values().forEach(HeldPage::unload);
  }

  /** Returns {@code held} with its operations. If it has a page, that must be loaded. */
  HeldMutation resolvePlaceholder(HeldMutation held) {
    HeldPage page = pagesByKey.get(held.write().key());
    return page == null ? held : replacePlaceholder(held, page.getOperations());
  }

  /** Notes that a purge has removed a record from the write {@code key}. */
  void recordPurge(String key) {
    HeldPage page = pagesByKey.get(key);
    if (page != null) {
      page.hasPurgedData = true;
    }
  }

  /**
   * Replaces the large operations of {@code writesByKey} by placeholders. Removes the pages of the
   * writes that have left it, and rewrites those that have purged data.
   */
  void foldPages(
      Map<String, HeldMutation> writesByKey, ContentPage.RowReader rows, PageChanges changes) {
    Map<String, HeldPage> oldPages = new TreeMap<>(pagesByKey);
    pagesByKey.clear();
    writesByKey.replaceAll(
        (key, held) -> {
          HeldPage page = oldPages.get(key);
          if (page == null) {
            return addPageIfLarge(held, changes);
          }
          if (page.hasPurgedData) {
            return addPageIfLarge(replacePlaceholder(held, page.readOperations(rows)), changes);
          }
          pagesByKey.put(key, page);
          oldPages.remove(key);
          changes.keptIds.add(page.id);
          return held;
        });
    oldPages.values().forEach(page -> changes.removedIds.add(page.id));
  }

  void read(ByteReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      pagesByKey.put(
          reader.readString(), new HeldPage(reader.readLong(), reader.readVarintAsInt()));
    }
  }

  void write(ByteWriter writer) {
    writer.writeList(
        pagesByKey.entrySet(),
        (entry, output) ->
            output
                .writeString(entry.getKey())
                .writeLong(entry.getValue().id)
                .writeVarint(entry.getValue().estimateBytes()));
  }

  private HeldMutation addPageIfLarge(HeldMutation held, PageChanges changes) {
    Operations operations = held.operations();
    if (operations.getByteCount() <= changes.sizes.getMaxInlineHeldBytes()) {
      return held;
    }
    Operations placeholder =
        ConflictFinder.createEmptyUpdates(operations.listRecords().stream().distinct().toList());
    if (placeholder.getByteCount() > operations.getByteCount() / 2) {
      return held;
    }
    String key = held.write().key();
    pagesByKey.put(key, HeldPage.create(key, operations, changes));
    return held.withOperations(placeholder);
  }

  /** The placeholder lacks the records that were purged after {@code stored} was written. */
  private static HeldMutation replacePlaceholder(HeldMutation held, Operations stored) {
    Set<String> purgedRecords = new HashSet<>(stored.listRecords());
    held.operations().listRecords().forEach(purgedRecords::remove);
    return held.withOperations(stored.excludeRecords(purgedRecords));
  }
}
