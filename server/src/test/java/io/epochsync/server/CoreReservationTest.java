package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.server.config.NodeConfig;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CoreReservationTest {
  private static final BitSet CORES_4_AND_6 = BitSet.valueOf(new long[] {0b101_0000});

  @Test
  void stateAndHttpThreadsShareNoCore() {
    assertThat(listCores("state-5-1", 0)).containsExactly(4);
    assertThat(listCores("http-8-1", 0)).containsExactly(6);
    assertThat(listCores("state-5-1", 3)).containsExactly(6);
  }

  @Test
  void otherThreadsUseEveryCore() {
    assertThat(listCores("worker-7-1", 0)).containsExactly(4, 6);
    assertThat(listCores("GC Thread#0", 0)).containsExactly(4, 6);
  }

  @Test
  void onlyTwoCoresAreReservedByDefaultAndOneNever() {
    assertThat(
            IntStream.range(0, 5).filter(new NodeConfig.Threads(1, 0, 0, null, true)::reservesCore))
        .containsExactly(2);
    assertThat(
            IntStream.range(0, 5).filter(new NodeConfig.Threads(1, 0, 0, true, true)::reservesCore))
        .containsExactly(2, 3, 4);
    assertThat(new NodeConfig.Threads(1, 0, 0, false, true).reservesCore(2)).isFalse();
    assertThat(new NodeConfig.Threads(2, 0, 0, true, true).reservesCore(4)).isFalse();
  }

  private static IntStream listCores(String threadName, int nodeId) {
    return CoreReservation.selectCores(threadName, CORES_4_AND_6, nodeId).stream();
  }
}
