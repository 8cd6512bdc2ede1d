package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The record IDs with one of {@code idHashes} in a {@link RecordPage} that is not loaded. It keeps
 * only those, so a search of all pages needs little memory. Not thread-safe.
 */
final class RecordSearch implements ContentPage {
  final Set<Long> idHashes;
  List<String> foundIds = List.of();

  private final RecordPage page;
  private final Hashes hashes;
  private boolean isLoaded;

  RecordSearch(RecordPage page, Set<Long> idHashes, Hashes hashes) {
    this.page = page;
    this.idHashes = idHashes;
    this.hashes = hashes;
  }

  @Override
  public boolean isLoaded() {
    return isLoaded;
  }

  @Override
  public Function<RowReader, Runnable> createLoad() {
    return page.createPartialLoad(
        source -> {
          RecordRange matches = new RecordRange();
          source.records.keySet().stream()
              .filter(id -> idHashes.contains(hashes.hashText(id)))
              .forEach(matches::getOrCreateRecord);
          return matches;
        },
        matches -> {
          foundIds = List.copyOf(matches.records.keySet());
          isLoaded = true;
          page.search = this;
        });
  }

  @Override
  public boolean unload() {
    return false;
  }

  /** Until the search is loaded, this is the memory that its load needs. */
  @Override
  public long estimateBytes() {
    return isLoaded ? 200L * (1 + foundIds.size()) : page.estimateBytes();
  }
}
