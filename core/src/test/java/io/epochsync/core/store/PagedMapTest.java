package io.epochsync.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.RecordCodec;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PagedMapTest {
  private static final long BUDGET_BYTES = 40_000;

  private final InMemoryStore rows = new InMemoryStore();
  private final StateCaches caches = new StateCaches(new NativeMemory(0), BUDGET_BYTES, 0, 0);
  private CachedStore store;
  private PagedMap<String, RowValue<String>> map;

  private boolean isFlat;

  PagedMapTest() {
    openMap();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesASortedSetThroughEvictionsAndRestartsWithoutBlocking(boolean isFlat) {
    this.isFlat = isFlat;
    openMap();
    Random random = new Random(1);
    TreeSet<String> expected = new TreeSet<>();
    for (int step = 1; step <= 30_000; step++) {
      // The last third removes whole ranges, which empties pages.
      String key = PagedMap.formatKey(step > 20_000 ? step / 4 - 5_000 : random.nextInt(3_000));
      assertThat(runLookup(() -> map.find(key) != null)).isEqualTo(expected.contains(key));
      if (expected.remove(key)) {
        map.remove(key);
      } else if (step <= 20_000) {
        expected.add(key);
        map.add(new RowValue<>(key, key));
      }
      caches.trimAll();
      if (step % 50 == 0) {
        writeCheckpoint();
        assertThat(caches.pages().getUsedBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
      }
      if (step % 3_000 == 0) {
        assertThat(store.getBlockingLoadCount()).isZero();
        store.detachCaches();
        assertThat(caches.pages().getUsedBytes()).isZero();
        openMap();
        assertThat(runLookup(() -> map.streamValuesAfter(key).map(RowValue::getRow).toList()))
            .containsExactlyElementsOf(expected.tailSet(key, false));
      }
    }
  }

  @Test
  void flatMapKeepsOneObjectForAValueOnlyUntilTheNextTrim() {
    isFlat = true;
    openMap();
    RowValue<String> added = new RowValue<>("a", "a");
    map.add(added);
    assertThat(map.find("a")).isSameAs(added);

    caches.trimAll();

    RowValue<String> decoded = map.find("a");
    assertThat(decoded).isNotSameAs(added).isSameAs(map.find("a"));
    assertThat(decoded.getRow()).isEqualTo("a");
  }

  @Test
  void loadThatAChangeHasOvertakenIsIgnored() {
    IntStream.range(0, 2_000)
        .mapToObj(PagedMap::formatKey)
        .forEach(key -> map.add(new RowValue<>(key, key)));
    writeCheckpoint();
    store.detachCaches();
    openMap();
    String key = PagedMap.formatKey(7);
    Prefetch prefetch = new Prefetch();
    store.attempt(prefetch, () -> map.find(key));
    Prefetch.Installation outdated = prefetch.takeLoads().getFirst().job().apply(rows);

    map.remove(key);
    while (store.findLoaded(() -> map.find(key) == null) != null) {
      assertThat(map.streamValuesAfter(PagedMap.formatKey(99)).count()).isEqualTo(1_900);
      writeCheckpoint();
    }
    outdated.install();

    assertThat(map.find(key)).isNull();
  }

  private void openMap() {
    store = new CachedStore(rows, caches, new ChangeTracker());
    map =
        isFlat
            ? PagedMap.createFlat(
                store,
                Table.ADMISSION,
                RecordCodec.of(String.class),
                key -> new RowValue<>(key, key),
                key -> key)
            : new PagedMap<>(
                store,
                Table.ADMISSION,
                "north",
                RecordCodec.of(String.class),
                key -> new RowValue<>(key, key),
                _ -> {});
    PagedMap.loadBoundaries(rows, Table.ADMISSION, _ -> map);
    store.attachCaches();
  }

  private void writeCheckpoint() {
    Checkpoint checkpoint = store.changes.captureCheckpoint();
    caches.trimAll();
    checkpoint.write(rows);
    checkpoint.finish();
    caches.trimAll();
  }

  private <T> T runLookup(Supplier<T> lookup) {
    Prefetch prefetch = new Prefetch();
    T result = store.attempt(prefetch, lookup);
    while (prefetch.hasLoads()) {
      prefetch.takeLoads().forEach(load -> prefetch.retainItem(load.job().apply(rows).install()));
      caches.trimAll();
      result = store.attempt(prefetch, lookup);
    }
    prefetch.releaseItems();
    return result;
  }
}
