package io.epochsync.server.http;

import static io.epochsync.core.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission.Outcome;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A blocked I/O thread stands for a stopped process, because it alone uses its sockets. */
final class LeaseWatchdogTest {
  private static final long LEASE_MILLIS = 1500;
  private static final int SMALL_PAGE_BYTES = 1000;
  private static final int LARGE_PAGE_BYTES = 2 << 20;

  /** The column {@code tr} of {@code /proc/net/tcp} for a closed receive window. */
  private static final String PROBE_TIMER = " 04:";

  private final TestServer server;
  private final RawConnection reader;
  private final ResponseChannel channel;

  LeaseWatchdogTest(@TempDir Path directory) throws Exception {
    server = new TestServer(directory, Map.of("limits", Map.of("writeTimeoutSeconds", 600)));
    reader = server.connect("tablet");
    channel = server.openChannel(reader, Frame.MEDIA_TYPE);
  }

  @AfterEach
  void closeServer() throws IOException {
    reader.close();
    server.close();
  }

  @Test
  void resetsAConnectionWithUnacknowledgedDataWhenTheLeaseEnds() throws Exception {
    TestTransmission page = sendPageToStalledReader(LEASE_MILLIS);
    page.callWhileFrozen(this::waitForReset);
    page.awaitOutcome(Outcome.RESET);
  }

  @Test
  void writeThatFollowsAPauseAfterItsLeaseCheckSendsNothing() throws Exception {
    TestTransmission page = createPage(SMALL_PAGE_BYTES);
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    // The first check precedes the encoding, and the second one the system call.
    page.setLeaseCheckAction(
        () -> {
          if (page.getCheckCount() == 2) {
            resumed.join();
          }
        });
    channel.send(page);
    try {
      waitForReset();
    } finally {
      resumed.complete(true);
    }
    page.awaitOutcome(Outcome.RESET);
    assertThat(reader.countBytesUntilClosed()).isZero();
  }

  @Test
  void keepsAConnectionWhosePagesAreAcknowledged() throws Exception {
    TestTransmission page = createPage(SMALL_PAGE_BYTES);
    channel.send(page);
    assertThat(reader.readChunkedBody()).isEqualTo(page.encodeFrames());
    page.callWhileFrozen(() -> reader.countBytesUntilIdle((int) (LEASE_MILLIS + 200)));
    assertThat(reader.requestEcho("next").body()).isEqualTo("next");
  }

  @Test
  void closeDiscardsTheSendQueueWhileTheWatchdogIsStopped() throws Exception {
    TestTransmission page = sendPageToStalledReader(Conditions.TIMEOUT.toMillis());
    long pid = WatchdogSupervisor.getInstance().getWatchdog().process().pid();
    Libc.call("kill", pid, /* SIGSTOP */ 19);
    try {
      reader.getSocket().shutdownOutput();
      page.awaitOutcome(Outcome.RESET);
      assertThat(listServerSockets()).isEmpty();
    } finally {
      Libc.call("kill", pid, /* SIGCONT */ 18);
    }
  }

  @Test
  void killedWatchdogIsReplaced() throws Exception {
    WatchdogSupervisor supervisor = WatchdogSupervisor.getInstance();
    Process killed = supervisor.getWatchdog().process();
    killed.destroyForcibly().waitFor();
    waitUntil(
        "another watchdog runs",
        () -> {
          try {
            return supervisor.getWatchdog().process().pid() != killed.pid();
          } catch (IOException _) {
            return false;
          }
        });
    sendPageToStalledReader(LEASE_MILLIS).callWhileFrozen(this::waitForReset);
  }

  private TestTransmission sendPageToStalledReader(long leaseMillis) throws Exception {
    TestTransmission page = TestTransmission.createPage(LARGE_PAGE_BYTES, true);
    channel.send(page);
    waitUntil(
        "the server probes the closed window",
        () -> listServerSockets().stream().anyMatch(line -> line.contains(PROBE_TIMER)));
    // This takes one poll of the send queues, after which the kernel's own timeout is long.
    try (RawConnection other = server.connect("other")) {
      TestTransmission otherPage = TestTransmission.createPage(SMALL_PAGE_BYTES, true);
      server.openChannel(other, Frame.MEDIA_TYPE).send(otherPage);
      otherPage.awaitOutcome(Outcome.DELIVERED);
    }
    page.shortenLease(leaseMillis);
    return page;
  }

  private boolean waitForReset() throws Exception {
    waitUntil("the server's socket is disconnected", () -> listServerSockets().isEmpty());
    return true;
  }

  /** Returns the kernel's lines for the server's end of the reader's connection. */
  private List<String> listServerSockets() throws IOException {
    String pattern =
        " *\\d+: \\w+:%04X \\w+:%04X .*"
            .formatted(reader.getSocket().getPort(), reader.getSocket().getLocalPort());
    return Stream.concat(
            Files.readAllLines(Path.of("/proc/net/tcp")).stream(),
            Files.readAllLines(Path.of("/proc/net/tcp6")).stream())
        .filter(line -> line.matches(pattern))
        .toList();
  }

  private static TestTransmission createPage(int byteCount) {
    TestTransmission page = TestTransmission.createPage(byteCount, true);
    page.setLeaseMillis(LEASE_MILLIS);
    return page;
  }
}
