package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a fold does with the rows of a content's pages. Not thread-safe. */
final class PageChanges {
  final Map<Long, byte[]> addedRows = new LinkedHashMap<>();
  final List<Long> keptIds = new ArrayList<>();
  final List<Long> removedIds = new ArrayList<>();
  final ContentSizes sizes;
  private final Hashes hashes;
  private final long entryCount;

  /** {@code entryCount} is the number of journal entries that the fold includes. */
  PageChanges(Hashes hashes, ContentSizes sizes, long entryCount) {
    this.hashes = hashes;
    this.sizes = sizes;
    this.entryCount = entryCount;
  }

  /**
   * Returns the ID of the new page, which {@code name} identifies within the fold. No other fold,
   * on any replica, gives that ID to a different page.
   */
  long addPage(String name, byte[] row) {
    long id = hashes.hashPair(entryCount, hashes.hashText(name));
    addedRows.put(id, row);
    return id;
  }

  boolean isEmpty() {
    return addedRows.isEmpty() && removedIds.isEmpty();
  }
}
