package io.epochsync.core.patient;

import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Some records of a {@link RecordPage} that is not loaded. A decoded page of small records takes
 * several times its size, so a lookup that spans many pages keeps only the records that it names.
 * Not thread-safe.
 */
final class RecordExcerpt implements ContentPage {
  private static final int RECORD_OVERHEAD_BYTES = 300;

  RecordRange range = new RecordRange();
  private final RecordPage page;
  private final List<String> ids;
  private final boolean hasValues;

  /** The page's excerpts that have the same {@link #hasValues}, by record ID. */
  private final Map<String, RecordExcerpt> index;

  /** 0 unless the excerpt is loaded. */
  private long memoryBytes;

  /** Without {@code hasValues}, only the status of each record is valid. */
  RecordExcerpt(
      RecordPage page, List<String> ids, boolean hasValues, Map<String, RecordExcerpt> index) {
    this.page = page;
    this.ids = ids;
    this.hasValues = hasValues;
    this.index = index;
  }

  @Override
  public boolean isLoaded() {
    return memoryBytes > 0;
  }

  @Override
  public Function<RowReader, Runnable> createLoad() {
    return page.createPartialLoad(this::copyRecords, this::install);
  }

  /** The page has the entries that have changed the records, so they can always be read again. */
  @Override
  public boolean unload() {
    ids.forEach(id -> index.remove(id, this));
    return true;
  }

  /** Until the excerpt is loaded, this is the memory that its load needs. */
  @Override
  public long estimateBytes() {
    return isLoaded() ? memoryBytes : page.estimateBytes();
  }

  /** Runs on any thread. The copies do not retain the decoded array of {@code source}. */
  private RecordRange copyRecords(RecordRange source) {
    RecordRange copy = new RecordRange();
    List<RecordState> states = ids.stream().map(source::getOrCreateRecord).toList();
    for (RecordState state : states) {
      RecordState copied = copy.getOrCreateRecord(state.id);
      copied.status = state.status;
      copied.history = hasValues ? state.history : null;
    }
    if (hasValues) {
      copy.addCreations(RecordRange.encodeCreations(states));
    }
    return copy;
  }

  private void install(RecordRange copy) {
    range = copy;
    memoryBytes = RECORD_OVERHEAD_BYTES;
    for (String id : ids) {
      memoryBytes += RECORD_OVERHEAD_BYTES + copy.getOrCreateRecord(id).estimateBytes();
      index.put(id, this);
    }
  }
}
