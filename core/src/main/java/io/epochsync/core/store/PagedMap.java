package io.epochsync.core.store;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map that lives in the store, in pages of consecutive keys. Only the first key of each
 * page is always in memory. Every method can miss; see {@link CachedStore}. A value must not be
 * kept beyond the current task, because its page can be unloaded. Owned by the state thread.
 */
public final class PagedMap<R, V extends PagedValue<R>> {
  public static final int MAX_PAGE_VALUES = 64;

  private static final RecordCodec<Boundary> BOUNDARY_CODEC = RecordCodec.of(Boundary.class);

  private static final int READ_AHEAD_PAGES = 16;

  /** Only a page with a single value can take more memory. */
  private static final int MAX_PAGE_BYTES = 128 << 10;

  final CachedStore store;
  final Consumer<V> unloadListener;
  final RecordCodec<R> codec;
  private final Table table;
  private final String owner;

  private final Function<R, V> valueFactory;

  /** Returns the key of a row. It is null unless the map is flat. */
  private @Nullable Function<R, String> flatKeyReader;

  private final NavigableMap<String, MapPage<R, V>> pages = new TreeMap<>();
  int unloadedPageCount;

  private record Boundary(String owner, String firstKey) {}

  /** Creates the map that {@code table} and {@code owner} identify. */
  public PagedMap(
      CachedStore store,
      Table table,
      String owner,
      RecordCodec<R> codec,
      Function<R, V> valueFactory,
      Consumer<V> unloadListener) {
    this.store = store;
    this.table = table;
    this.owner = owner;
    this.codec = codec;
    this.valueFactory = valueFactory;
    this.unloadListener = unloadListener;
  }

  /**
   * Returns a map that keeps its values as {@link FlatRow}s from one {@link Cache#trim} until their
   * next use. A value must have no state that its row lacks, and its {@link PagedValue#captureRow}
   * must not use the checkpoint. Any thread can call {@code keyReader}.
   */
  public static <R, V extends PagedValue<R>> PagedMap<R, V> createFlat(
      CachedStore store,
      Table table,
      RecordCodec<R> codec,
      Function<R, V> valueFactory,
      Function<R, String> keyReader) {
    PagedMap<R, V> map = new PagedMap<>(store, table, "", codec, valueFactory, _ -> {});
    map.flatKeyReader = keyReader;
    return map;
  }

  /** Returns false if no lookup can miss. */
  public boolean hasUnloadedPages() {
    return unloadedPageCount > 0;
  }

  /** Returns a key that sorts like the non-negative {@code number}. */
  public static String formatKey(long number) {
    return HexFormat.of().toHexDigits(number);
  }

  /**
   * Registers the stored pages of {@code table} in the map that {@code maps} returns for their
   * owner.
   */
  public static void loadBoundaries(
      Store store, Table table, Function<String, PagedMap<?, ?>> maps) {
    store.scanPrefix(
        Table.MAP_BOUNDARY.startKey().writeEnum(table).toByteArray(),
        (_, value) -> {
          Boundary boundary = BOUNDARY_CODEC.decode(value);
          maps.apply(boundary.owner).registerPage(boundary.firstKey);
        });
  }

  public @Nullable V find(String key) {
    MapPage<R, V> page = findPage(key);
    int index = page == null ? -1 : page.findIndex(key);
    return page == null || index < 0 ? null : page.getValue(index);
  }

  /** Adds {@code value}, whose key must be absent. */
  public void add(V value) {
    MapPage<R, V> page = findPage(value.getKey());
    page = page == null ? createPage("", new ArrayList<>()) : page;
    int index = -page.findIndex(value.getKey()) - 1;
    if (index < 0) {
      throw new IllegalStateException(
          table + " of '" + owner + "' already has key " + value.getKey());
    }
    page.insertValue(index, value);
    if (page.getValueCount() > MAX_PAGE_VALUES) {
      // Ascending keys fill the last page completely.
      boolean isAppend = index == MAX_PAGE_VALUES && page.firstKey.equals(pages.lastKey());
      splitPage(page, isAppend ? index : MAX_PAGE_VALUES / 2);
    } else {
      splitLargePage(page);
    }
  }

  /** Adds {@code value}, or replaces the value that has its key. */
  public void put(V value) {
    MapPage<R, V> page = findPage(value.getKey());
    int index = page == null ? -1 : page.findIndex(value.getKey());
    if (page == null || index < 0) {
      add(value);
    } else {
      page.replaceValue(index, value);
    }
  }

  /** Adds {@code rows}, whose keys follow all others, as a new page. It never misses. */
  public void appendPage(List<R> rows) {
    List<Object> slots = createValues(rows);
    createPage(hasPages() ? MapPage.getKey(slots.getFirst()) : "", slots);
  }

  /** Returns whether a value was ever added. It never misses. */
  public boolean hasPages() {
    return !pages.isEmpty();
  }

  /** Removes the value of {@code key}, which must be present. */
  public void remove(String key) {
    MapPage<R, V> page = Objects.requireNonNull(findPage(key));
    int index = page.findIndex(key);
    page.removeSlots(index, index + 1);
    // The previous page takes over the range, so it must be loaded for prefetched keys to stay so.
    Map.Entry<String, MapPage<R, V>> previous = pages.lowerEntry(page.firstKey);
    if (page.getValueCount() == 0 && previous != null && previous.getValue().isLoaded()) {
      pages.remove(page.firstKey);
      page.deletePage();
      store.changes.getNextCheckpoint().deleteRow(createKey(Table.MAP_BOUNDARY, page.firstKey));
    }
  }

  /** Returns the values whose keys follow {@code key}, in order. It loads pages as it advances. */
  public Stream<V> streamValuesAfter(String key) {
    Iterable<V> values = () -> new ValueIterator(key);
    return StreamSupport.stream(values.spliterator(), false);
  }

  /** Returns the values from the last one backward, up to the first page that is not loaded. */
  public Stream<V> streamLoadedSuffix() {
    return Stream.iterate(
            pages.lastEntry(),
            entry -> entry != null && entry.getValue().isLoaded(),
            entry -> pages.lowerEntry(entry.getKey()))
        .map(Map.Entry::getValue)
        .flatMap(
            page ->
                IntStream.iterate(page.getValueCount() - 1, index -> index >= 0, index -> index - 1)
                    .mapToObj(page::getValue));
  }

  /** Adds up to {@code maxCount} pages that are not in memory to the running attempt. */
  public void readAheadPages(int maxCount) {
    pages.values().stream()
        .filter(page -> !page.isLoaded())
        .limit(maxCount)
        .forEach(page -> store.readAhead(page.createLoad()));
  }

  void splitLargePage(MapPage<R, V> page) {
    if (page.getValueBytes() > MAX_PAGE_BYTES && page.getValueCount() > 1) {
      splitPage(page, page.getValueCount() / 2);
    }
  }

  byte[] createKey(Table kind, String firstKey) {
    return kind.startKey().writeEnum(table).writeString(owner).writeString(firstKey).toByteArray();
  }

  boolean isFlat() {
    return flatKeyReader != null;
  }

  V decodeValue(byte[] row) {
    return valueFactory.apply(codec.decode(row));
  }

  byte[] encodeFlatRow(V value) {
    return FlatRow.encode(
        value.getKey(), codec.encode(value.captureRow(store.changes.getNextCheckpoint())));
  }

  static byte[] encodePage(List<Supplier<byte[]>> rows) {
    ByteWriter output = new ByteWriter();
    Compression.writeSection(
        new ByteWriter(4096).writeList(rows, (row, writer) -> writer.writeBytes(row.get())),
        output);
    return output.toByteArray();
  }

  /** Runs on any thread. The result returns the page's slots on the state thread. */
  Supplier<List<Object>> decodePage(byte[] bytes) {
    ByteReader rows =
        new ByteReader(Compression.readSection(new ByteReader(bytes), Integer.MAX_VALUE));
    Function<R, String> keyReader = flatKeyReader;
    if (keyReader == null) {
      List<R> decoded = rows.readList(reader -> codec.decode(reader.readBytes()));
      return () -> createValues(decoded);
    }
    List<Object> slots =
        rows.readList(
            reader -> {
              byte[] row = reader.readBytes();
              return FlatRow.encode(keyReader.apply(codec.decode(row)), row);
            });
    return () -> slots;
  }

  private List<Object> createValues(List<R> rows) {
    List<Object> values = new ArrayList<>(rows.size());
    rows.forEach(row -> values.add(valueFactory.apply(row)));
    return values;
  }

  /** Moves the values from {@code index} on to a new page. */
  private void splitPage(MapPage<R, V> page, int index) {
    List<Object> upper = page.removeSlots(index, page.getValueCount());
    splitLargePage(createPage(MapPage.getKey(upper.getFirst()), upper));
    splitLargePage(page);
  }

  private @Nullable MapPage<R, V> findPage(String key) {
    Map.Entry<String, MapPage<R, V>> entry = pages.floorEntry(key);
    return entry == null ? null : entry.getValue();
  }

  private MapPage<R, V> registerPage(String firstKey) {
    MapPage<R, V> page = new MapPage<>(this, firstKey);
    pages.put(firstKey, page);
    return page;
  }

  private MapPage<R, V> createPage(String firstKey, List<Object> slots) {
    MapPage<R, V> page = registerPage(firstKey);
    page.setSlots(slots);
    page.markDirty();
    store
        .changes
        .getNextCheckpoint()
        .putRow(
            createKey(Table.MAP_BOUNDARY, firstKey), BOUNDARY_CODEC, new Boundary(owner, firstKey));
    return page;
  }

  private final class ValueIterator implements Iterator<V> {
    private @Nullable MapPage<R, V> page;

    private int index;

    ValueIterator(String afterKey) {
      page = findPage(afterKey);
      if (page != null) {
        index = Math.abs(page.findIndex(afterKey) + 1);
      }
    }

    @Override
    public boolean hasNext() {
      while (page != null && index == page.getValueCount()) {
        Iterator<MapPage<R, V>> following = pages.tailMap(page.firstKey, false).values().iterator();
        page = following.hasNext() ? following.next() : null;
        if (page != null) {
          for (int count = 0;
              !page.isLoaded() && count < READ_AHEAD_PAGES && following.hasNext();
              count++) {
            MapPage<R, V> later = following.next();
            if (!later.isLoaded()) {
              store.readAhead(later.createLoad());
            }
          }
          index = 0;
        }
      }
      return page != null;
    }

    @Override
    public V next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return Objects.requireNonNull(page).getValue(index++);
    }
  }
}
