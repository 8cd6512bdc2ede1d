package io.epochsync.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class MemoryPoolTest {
  private static final long HEAP_BYTES = 1_000_000;

  @Test
  void defaultSharesAddUpToThePool() {
    assertThat(
            Arrays.stream(MemoryGrant.values()).mapToInt(grant -> grant.defaultThousandths).sum())
        .isEqualTo(10 * MemoryPool.HEAP_PERCENT);
  }

  @Test
  void overrideChangesOnlyTheGrantOfTheBlockCache() {
    MemoryPool pool = new MemoryPool(HEAP_BYTES, Map.of(MemoryGrant.REQUESTS, 70_000L));

    assertThat(pool.getGrantedBytes(MemoryGrant.REQUESTS)).isEqualTo(70_000);
    assertThat(pool.getGrantedBytes(MemoryGrant.BLOCKS)).isEqualTo(8_000);
    assertThat(Arrays.stream(MemoryGrant.values()).mapToLong(pool::getGrantedBytes).sum())
        .isEqualTo(850_000 + 750_000);
  }

  @Test
  void blockCacheBorrowsWhatTheOtherConsumersLeave() {
    MemoryPool pool = new MemoryPool(HEAP_BYTES, Map.of());
    pool.trackUsage(MemoryGrant.BLOCKS, () -> 500_000);
    pool.trackUsage(MemoryGrant.RESPONSES, () -> 1_000);
    pool.trackUsage(MemoryGrant.RESPONSES, () -> 2_000);
    pool.trackUsage(MemoryGrant.PAGES, () -> 40_000);

    pool.trackUsage(MemoryGrant.CACHE, () -> 700_000);
    pool.trackUsage(MemoryGrant.WORK, () -> 100_000);
    pool.sampleUsage();

    assertThat(pool.getUsedBytes(MemoryGrant.RESPONSES)).isEqualTo(3_000);
    assertThat(pool.getSpareBytes()).isEqualTo(557_000);
  }

  @Test
  void slicesDivideTheGrantsAndReportTheirUsageTogether() {
    MemoryPool pool = new MemoryPool(HEAP_BYTES, Map.of());
    MemoryPool first = pool.createSlice(2);
    MemoryPool second = pool.createSlice(2);
    pool.trackUsage(MemoryGrant.RESPONSES, () -> 2_000);
    first.trackUsage(MemoryGrant.PAGES, () -> 10_000);
    second.trackUsage(MemoryGrant.PAGES, () -> 20_000);

    first.sampleUsage();
    second.sampleUsage();

    assertThat(first.getGrantedBytes(MemoryGrant.PAGES))
        .isEqualTo(pool.getGrantedBytes(MemoryGrant.PAGES) / 2);
    assertThat(pool.getUsedBytes(MemoryGrant.PAGES)).isEqualTo(30_000);
    assertThat(first.getSpareBytes()).isEqualTo(300_000 - 11_000);
  }
}
