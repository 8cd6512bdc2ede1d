package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LocalClusterOptionsTest {
  @Test
  void basePortsKeepAllPortsOutsideEphemeralRange() {
    assertThat(LocalClusterOptions.listBasePorts("16000\t65535")).startsWith(4000).endsWith(15_800);
    assertThat(LocalClusterOptions.listBasePorts("1024\t60999"))
        .startsWith(61_000)
        .endsWith(65_336);
  }

  @Test
  void choosesNoPortTwiceAlthoughNoNodeHasBoundIt() throws IOException {
    int nodeCount = 20;
    List<Integer> ports = new ArrayList<>();
    for (int clusterIndex = 0; clusterIndex < 40; clusterIndex++) {
      int basePort = LocalClusterOptions.findFreeBasePort(nodeCount);
      for (int port = basePort; port < basePort + nodeCount; port++) {
        ports.addAll(List.of(port, port + LocalClusterOptions.PEER_PORT_OFFSET));
      }
    }
    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void usesEphemeralPortsIfThereAreNoOthers() {
    assertThat(LocalClusterOptions.listBasePorts("1024\t65535")).startsWith(1024).endsWith(65_336);
  }
}
