package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapReserveTest {
  private final HeapReserve reserve = new HeapReserve(1_000);

  @Test
  void fullHeapIsCollectedOnlyAfterItStopsGrowing() {
    assertThat(listCollections(600, 650, 700, 750, 750)).containsExactly(750L);
  }

  @Test
  void heapWithAReserveIsNotCollected() {
    assertThat(listCollections(500, 500, 500)).isEmpty();
  }

  @Test
  void liveDataAloneCausesNoFurtherCollection() {
    assertThat(listCollections(700, 700, 700, 680, 680, 720, 720, 770, 770))
        .containsExactly(700L, 770L);
  }

  private List<Long> listCollections(long... usedBytes) {
    return Arrays.stream(usedBytes).filter(reserve::recordUsage).boxed().toList();
  }
}
