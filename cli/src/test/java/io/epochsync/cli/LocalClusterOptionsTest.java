package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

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
  void usesEphemeralPortsIfThereAreNoOthers() {
    assertThat(LocalClusterOptions.listBasePorts("1024\t65535")).startsWith(1024).endsWith(65_336);
  }
}
