package io.epochsync.server.http;

import static io.epochsync.core.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission.Outcome;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.DeferredResponse;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.server.TestConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of {@link ResponseChannel} on real sockets, with and without TLS. */
@EnabledOnOs(OS.LINUX)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class GatedChannelTest {
  /** More than the reader's receive buffer holds, and less than the sender's buffer. */
  private static final int QUEUED_PAGE_BYTES = 48 << 10;

  private static final int SMALL_PAGE_BYTES = 1000;
  private static final int LARGE_PAGE_BYTES = 2 << 20;
  private static final int MAX_RECEIVED_BYTES = 3 * RawConnection.RECEIVE_BUFFER_BYTES;

  /** How long a revoke waits for a lease holder that does not answer. */
  private static final long FENCE_MILLIS = 1725;

  private final TestServer server;
  private final RawConnection reader;

  /** The state of a page of {@code pageBytes} before its reader has read anything. */
  private record StalledPage(int pageBytes, int receivedBytes, boolean isWritten) {}

  GatedChannelTest(boolean usesTls, @TempDir Path directory) throws Exception {
    server = new TestServer(directory, usesTls ? Map.of("tls", TestConfig.TLS) : Map.of());
    reader = server.connect("tablet");
  }

  @AfterEach
  void closeServer() throws IOException {
    reader.close();
    server.close();
  }

  @Test
  void deliversPagesAndKeepsTheConnection() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission first = sendPage(channel, LARGE_PAGE_BYTES, false);
    assertThat(reader.readHead()).contains(Frame.MEDIA_TYPE);
    assertThat(reader.readChunk()).isEqualTo(first.encodeFrames());
    waitUntil("the first page is written", first::isWritten);
    TestTransmission last = sendPage(channel, 10, true);
    assertThat(reader.readChunk()).isEqualTo(last.encodeFrames());
    assertThat(reader.readChunk()).isEmpty();
    first.awaitOutcome(Outcome.DELIVERED);
    last.awaitOutcome(Outcome.DELIVERED);
    channel.abort(first, 0);
    assertThat(reader.requestEcho("next").body()).isEqualTo("next");
  }

  @Test
  void deferredPageFollowsKeepalivesAndItsHead() throws Exception {
    ResponseChannel channel = openDeferredStream();
    assertThat(reader.readChunk()).asString().isEqualTo("\n");

    TestTransmission page = sendPage(channel, SMALL_PAGE_BYTES, true);

    assertThat(readDeferredHead().getHeaders()).containsEntry("content-type", Frame.MEDIA_TYPE);
    assertThat(reader.readChunk()).isEqualTo(page.encodeFrames());
    assertThat(reader.readChunk()).isEmpty();
    page.awaitOutcome(Outcome.DELIVERED);
    assertThat(reader.requestEcho("next").body()).isEqualTo("next");
  }

  @Test
  void deferredRefusalKeepsItsStatusAndHeaders() throws Exception {
    openDeferredStream().fail(ApiException.createOverload("the queue is full", 3_000));

    DeferredResponse head = readDeferredHead();

    assertThat(head.getStatus()).isEqualTo(503);
    assertThat(head.getHeaders()).containsEntry("retry-after", "3");
    assertThat(reader.readChunk()).asString().contains("the queue is full");
    assertThat(reader.readChunk()).isEmpty();
    assertThat(reader.requestEcho("next").body()).isEqualTo("next");
  }

  @Test
  void requestThatDoesNotAcceptKeepalivesGetsNone() throws Exception {
    ResponseChannel channel = openStream();
    assertThat(reader.countBytesUntilIdle((int) DeferredResponse.INTERVAL_MILLIS + 500)).isZero();

    sendPage(channel, SMALL_PAGE_BYTES, true);

    assertThat(reader.readHead()).contains(" 200 ");
  }

  private ResponseChannel openDeferredStream() throws Exception {
    ResponseChannel channel =
        server.openChannel(reader, Frame.MEDIA_TYPE + ", " + DeferredResponse.MEDIA_TYPE);
    assertThat(reader.readHead()).contains(" 202 ", DeferredResponse.MEDIA_TYPE);
    return channel;
  }

  private DeferredResponse readDeferredHead() throws IOException {
    DeferredResponse head = new DeferredResponse();
    while (!head.readHead(ByteBuffer.wrap(reader.readChunk()))) {
      assertThat(head.getStatus()).isZero();
    }
    return head;
  }

  @Test
  void pageInTheKernelIsUnfinishedAndAnAbortDiscardsIt() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission page = writeUnacknowledgedPage(channel, true);
    deliverOnAnotherConnection();
    assertThat(page.getOutcomes()).isEmpty();
    channel.abort(page, 50);
    page.awaitOutcome(Outcome.RESET);
    assertThat(countBytesAfterRestoringLink()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {Frame.MEDIA_TYPE, "application/json"})
  void frozenServerDoesNotCompleteThePageOfAStalledReader(String mediaType) throws Exception {
    TestTransmission page =
        mediaType.equals(Frame.MEDIA_TYPE)
            ? TestTransmission.createPage(QUEUED_PAGE_BYTES, true)
            : createStates("patient", 2);
    server.openChannel(reader, mediaType).send(page);
    deliverOnAnotherConnection();
    assertThat(page.callWhileFrozen(() -> reader.countBytesUntilIdle(200)))
        .isLessThan(MAX_RECEIVED_BYTES);
  }

  @Test
  void frozenServerStopsRetransmittingBeforeTheFenceEnds() throws Exception {
    long byteCount =
        writeUnacknowledgedPage(openStream(), true)
            .callWhileFrozen(
                () -> {
                  Thread.sleep(FENCE_MILLIS);
                  return countBytesAfterRestoringLink();
                });
    assertThat(byteCount).isZero();
  }

  @Test
  void runningServerRetransmitsAfterAnInterruptionOfTheLink() throws Exception {
    TestTransmission page = writeUnacknowledgedPage(openStream(), true);
    Thread.sleep(FENCE_MILLIS);
    reader.setLinkCut(false);
    assertThat(reader.readChunkedBody()).isEqualTo(page.encodeFrames());
    page.awaitOutcome(Outcome.DELIVERED);
  }

  @Test
  void pageWhoseTailCrossesTheReceiveWindowContinuesWhenItOpens() throws Exception {
    // The window depends on the kernel and on TLS, so a bisection finds the largest page that fits.
    StalledPage fitting = sendToStalledReader(SMALL_PAGE_BYTES);
    StalledPage crossing = sendToStalledReader(MAX_RECEIVED_BYTES);
    while (crossing.pageBytes - fitting.pageBytes > WriteLimit.TAIL_BYTES / 2) {
      StalledPage middle = sendToStalledReader((fitting.pageBytes + crossing.pageBytes) / 2);
      if (middle.isWritten) {
        fitting = middle;
      } else {
        crossing = middle;
      }
    }
    assertThat(fitting.isWritten).isTrue();
    assertThat(crossing.isWritten).isFalse();
    int framingBytes = fitting.receivedBytes - fitting.pageBytes;
    assertThat(crossing.pageBytes + framingBytes - crossing.receivedBytes)
        .as("bytes that wait for the window")
        .isEqualTo(WriteLimit.TAIL_BYTES);
  }

  @Test
  void abortResetsAHalfSentPage() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission page = sendPage(channel, LARGE_PAGE_BYTES, true);
    waitUntil("the page has started", () -> page.getCheckCount() > 0);
    channel.abort(page, 50);
    page.awaitOutcome(Outcome.RESET);
    assertThat(page.isWritten()).isFalse();
    assertThat(channel.isOpen()).isFalse();
    assertThat(reader.countBytesUntilClosed()).isLessThan(MAX_RECEIVED_BYTES);
  }

  @Test
  void readerThatDrainsAnAbortedPageKeepsItsConnection() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission page = sendPage(channel, LARGE_PAGE_BYTES, true);
    waitUntil("the page has started", () -> page.getCheckCount() > 0);
    channel.abort(page, Conditions.TIMEOUT.toMillis());
    assertThat(reader.readChunkedBody()).isEqualTo(page.encodeFrames());
    page.awaitOutcome(Outcome.DELIVERED);
    assertThat(reader.requestEcho("next").body()).isEqualTo("next");
  }

  @Test
  void leaseIsCheckedBeforeTheRestOfAnEncryptedSliceIsWritten() throws Exception {
    TestTransmission page = sendPage(openStream(), IoThread.DEFAULT_SLICE_BYTES - 1000, true);
    deliverOnAnotherConnection();
    assertThat(page.getCheckCount()).isPositive();
    assertThat(page.isWritten()).isFalse();
    page.endLease();
    assertThat(reader.countBytesUntilClosed()).isLessThan(page.encodeFrames().length);
    page.awaitOutcome(Outcome.RESET);
  }

  @Test
  void pageWithoutALeaseIsWithdrawnAndTheRequestCanStillFail() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission page = TestTransmission.createPage(LARGE_PAGE_BYTES, true);
    page.endLease();
    channel.send(page);
    page.awaitOutcome(Outcome.WITHDRAWN);
    channel.fail(new ApiException(ErrorCode.UNAVAILABLE, "no lease"));
    assertThat(reader.readReply().head()).startsWith("HTTP/1.1 503").contains("retry-after");
  }

  @Test
  void unavailableNodeClosesTheConnection() throws Exception {
    openStream().fail(new ApiException(ErrorCode.UNAVAILABLE, "no leader"));

    assertThat(reader.readReply().head()).contains("connection: close");
    assertThat(reader.countBytesUntilClosed()).isZero();
  }

  @Test
  void overloadedNodeKeepsTheConnection() throws Exception {
    openStream().fail(ApiException.createOverload("the queue is full", 0));

    assertThat(reader.readReply().head()).doesNotContain("connection: close");
    assertThat(reader.requestEcho("text").getStatus()).isEqualTo(200);
  }

  @Test
  void abortWithdrawsAPageThatIsStillBeingEncoded() throws Exception {
    ResponseChannel channel = server.openChannel(reader, "application/json");
    CompletableFuture<Boolean> workerRelease = server.blockWorker();
    TestTransmission page = createStates("removed", 40);
    channel.send(page);
    channel.abort(page, 0);
    page.awaitOutcome(Outcome.WITHDRAWN);
    channel.send(createStates("kept", 40));
    workerRelease.complete(true);
    JsonNode body = new JsonMapper().readTree(reader.readChunkedBody());
    assertThat(body.findValuesAsText("patient"))
        .hasSize(40)
        .allMatch(patient -> patient.startsWith("kept"));
    assertThat(body.get("cursor").asText()).isEqualTo("cursor");
    assertThat(page.getOutcomes()).hasSize(1);
  }

  @Test
  void withdrawalEndsOnlyAPageThatHasNotStarted() throws Exception {
    ResponseChannel channel = server.openChannel(reader, "application/json");
    CompletableFuture<Boolean> workerRelease = server.blockWorker();
    TestTransmission waiting = createStates("withdrawn", 40);
    channel.send(waiting);
    channel.withdraw();
    waiting.awaitOutcome(Outcome.WITHDRAWN);
    workerRelease.complete(true);
    TestTransmission started = createStates("started", 400);
    channel.send(started);
    reader.readHead();
    channel.withdraw();
    while (reader.readChunk().length > 0) {
      assertThat(started.getOutcomes()).doesNotContain(Outcome.WITHDRAWN);
    }
    started.awaitOutcome(Outcome.DELIVERED);
  }

  @Test
  void failureDuringAPageEndsTheStreamAfterThatPage() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission page = sendPage(channel, LARGE_PAGE_BYTES, false);
    channel.fail(new ApiException(ErrorCode.UNAUTHENTICATED, "expired"));
    assertThat(reader.readChunkedBody()).isEqualTo(page.encodeFrames());
  }

  @Test
  void closedConnectionFinishesEveryTransmission() throws Exception {
    ResponseChannel channel = openStream();
    TestTransmission written = writeUnacknowledgedPage(channel, false);
    TestTransmission started = sendPage(channel, LARGE_PAGE_BYTES, false);
    waitUntil("the second page has started", () -> started.getCheckCount() > 0);
    // A TLS client waits for input when it closes, and the link is cut.
    reader.getSocket().setSoTimeout(1);
    reader.close();
    started.awaitOutcome(Outcome.RESET);
    written.awaitOutcome(Outcome.RESET);
    sendPage(channel, 10, true).awaitOutcome(Outcome.RESET);
    server.waitForGauge("active.requests", 0);
  }

  private ResponseChannel openStream() throws Exception {
    return server.openChannel(reader, Frame.MEDIA_TYPE);
  }

  private TestTransmission writeUnacknowledgedPage(ResponseChannel channel, boolean isLast)
      throws Exception {
    reader.setLinkCut(true);
    TestTransmission page = sendPage(channel, SMALL_PAGE_BYTES, isLast);
    waitUntil("the page is written", page::isWritten);
    return page;
  }

  /** Also checks that the server does not spin during the stall, and then completes the page. */
  private StalledPage sendToStalledReader(int pageBytes) throws Exception {
    try (RawConnection stalled = server.connect("stalled-" + pageBytes)) {
      TestTransmission page =
          sendPage(server.openChannel(stalled, Frame.MEDIA_TYPE), pageBytes, true);
      waitUntil("the page has started", () -> page.getCheckCount() > 0);
      deliverOnAnotherConnection();
      StalledPage state =
          page.callWhileFrozen(
              () -> new StalledPage(pageBytes, stalled.countUnreadBytes(), page.isWritten()));
      assertThat(page.getCheckCount()).as("attempts to write").isLessThan(100);
      assertThat(stalled.readChunkedBody()).isEqualTo(page.encodeFrames());
      return state;
    }
  }

  /** Sends a byte, which the server's kernel answers with a reset if it has dropped the socket. */
  private long countBytesAfterRestoringLink() throws IOException {
    reader.setLinkCut(false);
    reader.sendText("\n");
    return reader.countBytesUntilIdle((int) (2 * FENCE_MILLIS));
  }

  /** Takes at least one interval at which the server inspects send queues. */
  private void deliverOnAnotherConnection() throws Exception {
    try (RawConnection other = server.connect("other")) {
      sendPage(server.openChannel(other, Frame.MEDIA_TYPE), 10, true)
          .awaitOutcome(Outcome.DELIVERED);
    }
  }

  private static TestTransmission sendPage(ResponseChannel channel, int byteCount, boolean isLast) {
    TestTransmission page = TestTransmission.createPage(byteCount, isLast);
    channel.send(page);
    return page;
  }

  private static TestTransmission createStates(String patientPrefix, int count) {
    Operations records =
        Operations.of(Operation.create("chart", Field.of("note", '"' + "x".repeat(20_000) + '"')));
    return new TestTransmission(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    FrameCodec.encodeState(
                        new Event.State(patientPrefix + index, 1, true, true, 1, records)))
            .toList(),
        true);
  }
}
