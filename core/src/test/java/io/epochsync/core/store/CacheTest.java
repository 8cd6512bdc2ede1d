package io.epochsync.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

final class CacheTest {
  private final StateCaches caches = new StateCaches(new NativeMemory(1 << 20), 0, 100, 0);
  private final CachedStore store =
      new CachedStore(new InMemoryStore(), caches, new ChangeTracker());

  private final class TestItem extends Cache.Item {
    boolean isEvicted;

    TestItem(int byteCount) {
      super(CacheTest.this.store, caches.indexes());
      chargeBytes(byteCount);
    }

    boolean tryEvict() {
      boolean wasCached = !isEvicted;
      shrink(false);
      return wasCached;
    }

    @Override
    protected void shrink(boolean wasRecentlyUsed) {
      isEvicted = true;
      chargeBytes(0);
    }
  }

  @Test
  void evictsSpareItemsBeforeAnyOtherShrinks() {
    store.attachCaches();
    TestItem required = new TestItem(60);
    TestItem spare = new TestItem(40);
    caches.indexes().setSpareItemEvictor(spare::tryEvict);

    caches.trimAll();
    assertThat(spare.isEvicted).isFalse();

    required.chargeBytes(61);
    caches.trimAll();
    assertThat(spare.isEvicted).isTrue();
    assertThat(required.isEvicted).isFalse();

    required.chargeBytes(101);
    caches.trimAll();
    assertThat(required.isEvicted).isTrue();
  }
}
