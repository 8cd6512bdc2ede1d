package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link PagedMap} from {@code firstKey} up to that of the next page, which are one
 * stored row. A changed page stays in memory until its checkpoint has finished. Each value has a
 * <em>slot</em>, which holds it or its {@link FlatRow}.
 */
final class MapPage<R, V extends PagedValue<R>> extends Cache.Item {
  private static final int OVERHEAD_BYTES = 400;
  private static final int TYPICAL_BYTES = 16 << 10;

  /** A larger value stays decoded, because each use would decode and encode all of it. */
  private static final int MAX_FLAT_VALUE_BYTES = 2 << 10;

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
  private @Nullable List<Object> slots;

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
    return slots != null;
  }

  int getValueCount() {
    return getSlots().size();
  }

  V getValue(int index) {
    Object slot = getSlots().get(index);
    if (!(slot instanceof byte[] flatRow)) {
      V value = castValue(slot);
      scheduleFlattening(value, null);
      return value;
    }
    V value = map.decodeValue(FlatRow.readRow(flatRow));
    getSlots().set(index, value);
    value.page = this;
    if (value.estimateBytes() > MAX_FLAT_VALUE_BYTES) {
      measureValues();
    }
    scheduleFlattening(value, flatRow);
    return value;
  }

  /** Returns the index of {@code key} as {@link Collections#binarySearch} does. */
  int findIndex(String key) {
    List<Object> sorted = getSlots();
    int low = 0;
    for (int high = sorted.size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = getKey(sorted.get(middle)).compareTo(key);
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
    getSlots().add(index, value);
    value.page = this;
    valueBytes += value.estimateBytes();
    chargeBytes(OVERHEAD_BYTES + valueBytes);
    markDirty();
    scheduleFlattening(value, null);
  }

  void replaceValue(int index, V value) {
    linkSlot(getSlots().set(index, value), null);
    value.page = this;
    markDirty();
    scheduleFlattening(value, null);
  }

  /** Removes and returns the slots from {@code startIndex} up to {@code endIndex}. */
  List<Object> removeSlots(int startIndex, int endIndex) {
    List<Object> range = getSlots().subList(startIndex, endIndex);
    List<Object> removed = new ArrayList<>(range);
    range.clear();
    removed.forEach(slot -> linkSlot(slot, null));
    measureValues();
    markDirty();
    return removed;
  }

  void setSlots(List<Object> loaded) {
    slots = loaded;
    loadCount++;
    map.unloadedPageCount--;
    loaded.forEach(slot -> linkSlot(slot, this));
    measureValues();
  }

  static String getKey(Object slot) {
    return slot instanceof byte[] flatRow
        ? FlatRow.readKey(flatRow)
        : ((PagedValue<?>) slot).getKey();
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
          Supplier<List<Object>> loaded = bytes == null ? null : map.decodePage(bytes);
          return () -> {
            if (loadCount == expectedLoadCount) {
              setSlots(Objects.requireNonNull(loaded, "the store lacks a page").get());
            }
            return this;
          };
        });
  }

  @Override
  protected void shrink(boolean wasRecentlyUsed) {
    if (!wasRecentlyUsed && !isChanged && !isCheckpointing) {
      List<V> decoded = streamDecodedValues().toList();
      if (decoded.stream().noneMatch(PagedValue::isPinned)) {
        slots = null;
        map.unloadedPageCount++;
        chargeBytes(0);
        decoded.forEach(map.unloadListener);
      }
    }
  }

  private List<Object> getSlots() {
    if (slots == null) {
      store.handleMiss(createLoad());
    }
    markUsed();
    return Objects.requireNonNull(slots);
  }

  private Stream<V> streamDecodedValues() {
    return Objects.requireNonNull(slots).stream()
        .filter(slot -> slot instanceof PagedValue)
        .map(this::castValue);
  }

  @SuppressWarnings("unchecked") // A slot holds only a value of the map, or an array.
  private V castValue(Object slot) {
    return (V) slot;
  }

  private static void linkSlot(Object slot, @Nullable MapPage<?, ?> page) {
    if (slot instanceof PagedValue<?> value) {
      value.page = page;
    }
  }

  /** {@code flatRow} is what {@code value} has just been decoded from, or null. */
  private void scheduleFlattening(V value, byte @Nullable [] flatRow) {
    if (map.isFlat() && store.isAttached()) {
      store
          .caches
          .pages()
          .runAtNextTrim(
              () -> {
                if (value.page != null && value.estimateBytes() <= MAX_FLAT_VALUE_BYTES) {
                  value.page.replaceByFlatRow(value, map.encodeFlatRow(value), flatRow);
                }
              });
    }
  }

  /**
   * Keeps an equal {@code previous} array, so that a read leaves nothing for the old generation.
   */
  private void replaceByFlatRow(PagedValue<?> value, byte[] flatRow, byte @Nullable [] previous) {
    int index = slots == null ? -1 : slots.indexOf(value);
    if (index >= 0) {
      Objects.requireNonNull(slots)
          .set(
              index, Arrays.equals(flatRow, previous) ? Objects.requireNonNull(previous) : flatRow);
    }
    value.page = null;
  }

  private void measureValues() {
    valueBytes = 0;
    for (Object slot : Objects.requireNonNull(slots)) {
      valueBytes +=
          slot instanceof byte[] flatRow
              ? FlatRow.estimateBytes(flatRow)
              : castValue(slot).estimateBytes();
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
    List<Supplier<byte[]>> rows =
        Objects.requireNonNull(slots).stream().map(slot -> captureSlot(slot, checkpoint)).toList();
    measureValues();
    setChanged(streamDecodedValues().anyMatch(PagedValue::hasDeferredChanges));
    isCheckpointing = true;
    checkpoint.addStep(
        (_, batch) ->
            batch.put(map.createKey(Table.MAP_PAGE, firstKey), PagedMap.encodePage(rows)));
    checkpoint.addCompletion(() -> isCheckpointing = false);
  }

  /** Returns work for any thread that encodes the row of {@code slot}. */
  private Supplier<byte[]> captureSlot(Object slot, Checkpoint checkpoint) {
    if (slot instanceof byte[] flatRow) {
      return () -> FlatRow.readRow(flatRow);
    }
    R row = castValue(slot).captureRow(checkpoint);
    return () -> map.codec.encode(row);
  }
}
