package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class KernelCheckTest {
  private static final SendQueue.Flight INITIAL = createFlight(4096, 0);
  private static final SendQueue.Flight FULL = createFlight(0, 1000);

  @Test
  void thisKernelPasses() {
    assertThatCode(KernelCheck::checkSocketCalls).doesNotThrowAnyException();
  }

  @Test
  void failedCallsAndEmptyReportsAreRefused() {
    assertThatThrownBy(() -> KernelCheck.checkReports(null, null, 1000))
        .hasMessage("getsockopt(TCP_INFO) fails");
    assertThatThrownBy(() -> KernelCheck.checkReports(createFlight(0, 0), FULL, 1000))
        .hasMessageContaining("no receive or congestion window");
    assertThatThrownBy(() -> KernelCheck.checkReports(INITIAL, createFlight(0, 0), 1000))
        .hasMessageContaining("no unsent bytes");
    assertThatThrownBy(() -> KernelCheck.checkReports(INITIAL, FULL, 0))
        .hasMessageContaining("SIOCOUTQ");
  }

  @Test
  void onlyALowAcceptBacklogCausesAWarning() {
    assertThat(KernelCheck.findBacklogWarning(4096)).isEmpty();
    assertThat(KernelCheck.findBacklogWarning(128).orElseThrow())
        .startsWith("net.core.somaxconn is 128, expected at least 4096");
  }

  private static SendQueue.Flight createFlight(int receiveWindowBytes, int unsentBytes) {
    return new SendQueue.Flight(0, 1, unsentBytes, 10, receiveWindowBytes, 10, 1460, false);
  }
}
