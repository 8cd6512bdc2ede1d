package io.epochsync.cli.warmup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class HeadroomTest {
  private static final long GIB = 1L << 30;

  @Test
  void eachMissingResourceIsNamed() {
    assertThatCode(new Headroom(GIB, 2 * GIB, 20_000)::requireForStart).doesNotThrowAnyException();
    assertThatThrownBy(new Headroom(GIB / 16, 2 * GIB, 20_000)::requireForContinuation)
        .hasMessage("64 MiB of the memory pool are free, expected at least 160");
    assertThatThrownBy(new Headroom(GIB, GIB / 2, 20_000)::requireForContinuation)
        .hasMessage("512 MiB outside the heap are free, expected at least 1536");
  }

  @Test
  void runningWarmUpNeedsFewerFreeDescriptors() {
    Headroom headroom = new Headroom(GIB, 2 * GIB, 4_000);

    assertThatThrownBy(headroom::requireForStart)
        .hasMessage("4000 file descriptors are free, expected at least 6600");
    assertThatCode(headroom::requireForContinuation).doesNotThrowAnyException();
  }
}
