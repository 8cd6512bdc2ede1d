package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link PagedMap} from {@code firstKey} up to that of the next page, which are one
 * stored row. A changed page stays in memory until its checkpoint has finished.
 */
final class MapPage<R, V extends PagedValue<R>> extends Cache.Item {
  private static final int OVERHEAD_BYTES = 400;
  private static final int TYPICAL_BYTES = 16 << 10;

  final String firstKey;
  private final PagedMap<R, V> map;
  private final Persistent persistence =
      new Persistent() {
        @Override
        protected void captureRows(Checkpoint checkpoint) {
          capturePage(checkpoint);
        }
      };

  /** In key order, or null if the page is not loaded. */
  private @Nullable List<V> values;

  private long valueBytes;

  /** Exposes a load that started before the page was last in memory. */
  private int loadCount;

  /** Whether the page is dirty, or a value has deferred changes. */
  private boolean isChanged;

  /** The page's part of {@link CachedStore#getChangedPageBytes}. */
  private long changedBytes;

  private boolean isCheckpointing;
  private boolean isDeleted;

  MapPage(PagedMap<R, V> map, String firstKey) {
    super(map.store, map.store.caches.pages());
    this.map = map;
    this.firstKey = firstKey;
    map.unloadedPageCount++;
  }

  boolean isLoaded() {
    return values != null;
  }

  List<V> getValues() {
    if (values == null) {
      store.handleMiss(createLoad());
    }
    markUsed();
    return Objects.requireNonNull(values);
  }

  /** Returns the index of {@code key} as {@link Collections#binarySearch} does. */
  int findIndex(String key) {
    List<V> sorted = getValues();
    int low = 0;
    for (int high = sorted.size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = sorted.get(middle).getKey().compareTo(key);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  void insertValue(int index, V value) {
    getValues().add(index, value);
    value.page = this;
    valueBytes += value.estimateBytes();
    chargeBytes(OVERHEAD_BYTES + valueBytes);
    markDirty();
  }

  void replaceValue(int index, V value) {
    getValues().set(index, value).page = null;
    value.page = this;
    markDirty();
  }

  /** Removes and returns the values from {@code startIndex} up to {@code endIndex}. */
  List<V> removeValues(int startIndex, int endIndex) {
    List<V> range = getValues().subList(startIndex, endIndex);
    List<V> removed = new ArrayList<>(range);
    range.clear();
    removed.forEach(value -> value.page = null);
    measureValues();
    markDirty();
    return removed;
  }

  void setValues(List<V> loaded) {
    values = loaded;
    loadCount++;
    map.unloadedPageCount--;
    loaded.forEach(value -> value.page = this);
    measureValues();
  }

  void markDirty() {
    setChanged(true);
    store.changes.markDirty(persistence);
  }

  void measureGrowth() {
    markDirty();
    measureValues();
    map.splitLargePage(this);
  }

  long getValueBytes() {
    return valueBytes;
  }

  void setChanged(boolean value) {
    isChanged = value;
    updateChangedBytes();
  }

  void deletePage() {
    isDeleted = true;
    store.changes.getNextCheckpoint().deleteRow(map.createKey(Table.MAP_PAGE, firstKey));
    chargeBytes(0);
  }

  Prefetch.Load createLoad() {
    int expectedLoadCount = loadCount;
    return new Prefetch.Load(
        this,
        TYPICAL_BYTES,
        /* isContent= */ false,
        source -> {
          byte[] bytes = source.get(map.createKey(Table.MAP_PAGE, firstKey));
          List<R> rows = bytes == null ? null : map.decodeRows(bytes);
          return () -> {
            if (loadCount == expectedLoadCount) {
              setValues(map.createValues(Objects.requireNonNull(rows, "the store lacks a page")));
            }
            return this;
          };
        });
  }

  @Override
  protected void shrink(boolean wasRecentlyUsed) {
    List<V> loaded = Objects.requireNonNull(values);
    if (!wasRecentlyUsed
        && !isChanged
        && !isCheckpointing
        && loaded.stream().noneMatch(PagedValue::isPinned)) {
      values = null;
      map.unloadedPageCount++;
      chargeBytes(0);
      loaded.forEach(map.unloadListener);
    }
  }

  private void measureValues() {
    valueBytes = 0;
    for (V value : Objects.requireNonNull(values)) {
      valueBytes += value.estimateBytes();
    }
    chargeBytes(OVERHEAD_BYTES + valueBytes);
    updateChangedBytes();
  }

  private void updateChangedBytes() {
    long byteCount = isChanged ? OVERHEAD_BYTES + valueBytes : 0;
    store.changedPageBytes += byteCount - changedBytes;
    changedBytes = byteCount;
  }

  private void capturePage(Checkpoint checkpoint) {
    if (isDeleted) {
      setChanged(false);
      return;
    }
    List<R> rows =
        Objects.requireNonNull(values).stream().map(value -> value.captureRow(checkpoint)).toList();
    measureValues();
    setChanged(values.stream().anyMatch(PagedValue::hasDeferredChanges));
    isCheckpointing = true;
    checkpoint.addStep(
        (_, batch) -> batch.put(map.createKey(Table.MAP_PAGE, firstKey), map.encodeRows(rows)));
    checkpoint.addCompletion(() -> isCheckpointing = false);
  }
}
