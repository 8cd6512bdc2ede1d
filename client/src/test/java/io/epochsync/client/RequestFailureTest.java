package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Operation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests refused requests, slow or breaking links, and nodes that do not answer. */
final class RequestFailureTest extends ScriptedClientTest {

  private static final String WATCH = "/health/peer?url=leader";
  private static final String APPLIED = "{'results':[{'status':'applied','version':4}]}";

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 403, 404, 413, 431})
  void keepsWriteQueuedIfRequestIsRefused(int status) {
    writePulse(72);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c1"));
    transport.getOpen(PUSH).respond(status, "{'code':'invalid_request'}");
    transport.getOpen(PULL).respond(createPage("c1"));
    assertFailed(sync, "HTTP " + status);
    assertThat(client.listWrites()).singleElement().matches(LocalWrite::isQueued);
  }

  @Test
  void maximalRequestTimeoutDoesNotOverflow() {
    client.close();
    config = config.withRequestTimeout(Duration.ofMillis(Long.MAX_VALUE));
    openClient();
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c1"));
    assertSucceeded(sync);
  }

  @Test
  void refusedWriteBlocksOnlyItsOwnPatient() {
    String refusedKey = writeNote("p1", 1000);
    String laterKey = writePulse(72);
    String otherKey =
        client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    startFollowing();
    transport.getOpen(PUSH).respond(413, "<html>");
    assertThat(transport.getOpen(PUSH).getBody()).contains(refusedKey).doesNotContain(laterKey);
    transport.getOpen(PUSH).respond(413, "<html>");
    assertThat(transport.getOpen(PUSH).getBody()).contains(otherKey).doesNotContain(laterKey);
    transport.getOpen(PUSH).respond(200, APPLIED);
    assertThat(measureDelayMillis(PUSH)).isPositive();
    assertThat(transport.getOpen(PUSH).getBody()).contains(refusedKey);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 403, 500, 502})
  void writeThatAlwaysFailsBlocksOnlyItsOwnPatient(int status) {
    writeNote("p1", 100_000);
    String otherKey =
        client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    startFollowing();
    if (status == 0) {
      transport.getOpen(PUSH).resetConnection();
    } else {
      transport.getOpen(PUSH).respond(status, "<html>");
    }
    measureDelayMillis(PUSH);
    assertThat(transport.getOpen(PUSH).getBody()).contains(otherKey);
  }

  @Test
  void writeWithStatusRetryBlocksOnlyItsOwnPatient() {
    String retriedKey = writeNote("p1", 100_000);
    String otherKey =
        client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    startFollowing();
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'retry','reason':'unavailable'}]}");
    measureDelayMillis(PUSH);
    assertThat(transport.getOpen(PUSH).getBody()).contains(otherKey);
    transport.getOpen(PUSH).respond(200, APPLIED);
    assertThat(transport.getOpen(PUSH).getBody()).contains(retriedKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"created_patient_quota", "held_write_quota"})
  void writePastAQuotaDelaysNoOtherPatient(String reason) {
    String retriedKey = writePulse(72);
    startFollowing();
    transport
        .getOpen(PUSH)
        .respond(200, "{'results':[{'status':'retry','reason':'" + reason + "'}]}");
    String otherKey =
        client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    assertThat(transport.getOpen(PUSH).getBody()).contains(otherKey).doesNotContain(retriedKey);
    transport.getOpen(PUSH).respond(200, APPLIED);
    assertThat(measureDelayMillis(PUSH)).isPositive();
    assertThat(transport.getOpen(PUSH).getBody()).contains(retriedKey);
  }

  @Test
  void batchShrinksAfterFailureAndGrowsAfterSuccess() {
    IntStream.range(0, 10).forEach(index -> writeNote("q" + index, 30_000));
    startFollowing();
    assertThat(transport.getOpen(PUSH).getBody()).hasSizeBetween(60_000, 61_000);
    transport.getOpen(PUSH).resetConnection();
    measureDelayMillis(PUSH);
    assertThat(transport.getOpen(PUSH).getBody()).hasSizeBetween(30_000, 31_000);
    transport.getOpen(PUSH).respond(200, APPLIED);
    assertThat(transport.getOpen(PUSH).getBody()).hasSizeBetween(60_000, 61_000);
  }

  @Test
  void pageShrinksToMinimumOnlyIfResponsesBreakOff() {
    startFollowing();
    for (int expectedKibibytes : new int[] {512, 256, 128, 64, 64}) {
      resetPull(expectedKibibytes);
    }
    for (int expectedKibibytes : new int[] {32, 16, 8, 4, 2, 1, 1}) {
      transport.getOpen(PULL).handler.onHeaders(200, null);
      resetPull(expectedKibibytes);
    }
  }

  @Test
  void slowPageIsRequestedAgainOnceWithSmallerSize() {
    byte[] page = Pages.encode(createPage("c2", createPulseChange(4, 72)));
    CompletableFuture<Void> sync = startSync();
    for (String expectedMember : new String[] {"\"maxBytes\":1048576", "\"maxBytes\":65536"}) {
      ManualTransport.Exchange pull = transport.getOpen(PULL);
      assertThat(pull.getBody()).contains(expectedMember);
      pull.handler.onHeaders(200, null);
      pull.handler.onData(ByteBuffer.wrap(page, 0, 1));
      scheduler.advance(10_000);
      pull.handler.onData(ByteBuffer.wrap(page, 1, 1));
    }
    transport.getOpen(PULL).handler.onData(ByteBuffer.wrap(page, 2, page.length - 2));
    transport.getOpen(PULL).handler.onEnd();
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("72");
  }

  @Test
  void slowFrameIsRequestedAgainAsSoonAsItsRateIsKnown() {
    byte[] page = Pages.encode(createPage("c2", createPulseChange(4, 72)));
    assertThat(startSync()).isNotDone();
    ManualTransport.Exchange pull = transport.getOpen(PULL);
    pull.handler.onHeaders(200, null);
    pull.handler.onData(ByteBuffer.wrap(page, 0, Frame.HEADER_BYTES));
    scheduler.advance(2000);
    pull.handler.onData(ByteBuffer.wrap(page, Frame.HEADER_BYTES, 1));
    assertThat(transport.getOpen(PULL).getBody()).contains("\"maxBytes\":65536");
  }

  @Test
  void eachSyncPushesNewNoteBeforeUnfinishedLargeWrites() {
    writeNote("q1", 600_000);
    writeNote("q2", 600_000);
    for (int index = 0; index < 4; index++) {
      String key = writeNote("other-" + index, 10);
      CompletableFuture<Void> sync = client.sync(Duration.ofSeconds(1));
      transport.getOpen(TEAMS).respond(200, NORTH);
      assertThat(transport.getOpen(PUSH).getBody().contains(key)).as("sync %d", index).isTrue();
      transport.getOpen(PUSH).respond(200, APPLIED);
      assertThat(transport.getOpen(PUSH).getBody().length()).isGreaterThan(600_000);
      scheduler.advance(1000);
      assertFailed(sync, "did not finish");
    }
  }

  @Test
  void timeoutOfSyncShrinksPageAndBatch() {
    IntStream.range(0, 10).forEach(index -> writeNote("q" + index, 30_000));
    CompletableFuture<Void> sync = client.sync(Duration.ofSeconds(1));
    transport.getOpen(TEAMS).respond(200, NORTH);
    scheduler.advance(1000);
    assertFailed(sync, "did not finish");

    assertThat(startSync()).isNotDone();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"maxBytes\":524288");
    assertThat(transport.getOpen(PUSH).getBody()).hasSizeBetween(30_000, 31_000);
  }

  @Test
  void syncPushesOtherPatientsBeforeLargeWrite() {
    String largeKey = writeNote("q1", 600_000);
    String laterKey = writeNote("q1", 10);
    String otherKey = writeNote("q2", 10);
    assertThat(startSync()).isNotDone();
    assertThat(transport.getOpen(PUSH).getBody()).contains(otherKey).doesNotContain(laterKey);
    transport.getOpen(PUSH).respond(200, APPLIED);
    assertThat(transport.getOpen(PUSH).getBody()).contains(largeKey);
  }

  @Test
  void largePushOfFollowingClientOutlivesSyncAndItsTimeout() {
    writeNote("q1", 600_000);
    startFollowing();
    ManualTransport.Exchange push = transport.getOpen(PUSH);

    CompletableFuture<Void> sync = client.sync(Duration.ofSeconds(1));
    scheduler.advance(1_000);

    assertThat(sync).isCompletedExceptionally();
    assertThat(transport.getOpen(PUSH)).isSameAs(push);
    push.respond(200, APPLIED);
    scheduler.advance(0);
    assertThat(notifications).contains("resolved APPLIED");
  }

  @Test
  void syncDefersLargeWriteThatFitsTheGrownBatch() {
    IntStream.range(0, 2).forEach(index -> writeNote("q" + index, 40_000));
    startFollowing();
    transport.getOpen(PUSH).respond(200, APPLIED);
    transport.getOpen(PUSH).respond(200, APPLIED);
    client.stopFollowing();
    String largeKey = writeNote("q3", 100_000);
    String otherKey = writeNote("q4", 10);
    String laterLargeKey = writeNote("q4", 100_000);

    assertThat(startSync()).isNotDone();

    assertThat(transport.getOpen(PUSH).getBody())
        .contains(otherKey)
        .doesNotContain(largeKey, laterLargeKey);
  }

  @Test
  void batchGrowsOnlyAfterFullOne() {
    startFollowing();
    writeNote("q", 10);
    transport.getOpen(PUSH).respond(200, APPLIED);
    client.stopFollowing();
    IntStream.range(0, 10).forEach(index -> writeNote("q" + index, 30_000));
    startFollowing();
    assertThat(transport.getOpen(PUSH).getBody()).hasSizeBetween(60_000, 61_000);
  }

  @Test
  void uploadTimesOutOnlyWithoutProgress() {
    writePulse(72);
    startFollowing();
    ManualTransport.Exchange push = transport.getOpen(PUSH);
    for (int count = 0; count < 10; count++) {
      scheduler.advance(19_000);
      push.handler.onUploadProgress();
    }
    assertThat(transport.getOpen(PUSH)).isSameAs(push);
    scheduler.advance(21_000);
    assertThat(transport.listOpen(PUSH)).doesNotContain(push);
  }

  @Test
  void avoidsSilentNodeForOneMinuteAndThenReturnsStreamToLeader() {
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c1"));
    scheduler.advance(20_200);
    writePulse(72);
    assertThat(transport.getOpen(PUSH).request.baseUrl()).isEqualTo("follower");
    transport.getOpen(PUSH).respond(200, APPLIED);
    for (int count = 0; count < 4; count++) {
      assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("follower");
      scheduler.advance(15_000);
      transport.getOpen(PULL).streamPage(createPage("c2", createPulseChange(4, 72)));
      transport.listOpen(TEAMS).forEach(exchange -> exchange.respond(200, NORTH));
    }
    assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("leader");
  }

  @Test
  void leavesSilentNodeWhenPeerCannotReachIt() {
    writePulse(72);
    startFollowing();
    scheduler.advance(3_000);
    assertThat(transport.getOpen(WATCH).request.baseUrl()).isEqualTo("follower");
    transport.getOpen(WATCH).respond(200, "{'status':'unreachable'}");
    assertThat(measureDelayMillis(PUSH)).isLessThan(1_000);
    assertThat(transport.getOpen(PUSH).request.baseUrl()).isEqualTo("follower");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'status':'live'}", "{'status':404}", "<html>"})
  void keepsWaitingForBusyNode(String watchResponse) {
    writePulse(72);
    startFollowing();
    ManualTransport.Exchange push = transport.getOpen(PUSH);
    scheduler.advance(5_000);
    transport.getOpen(WATCH).respond(200, watchResponse);
    scheduler.advance(14_000);
    assertThat(transport.getOpen(PUSH)).isSameAs(push);
    client.close();
    assertThat(transport.listOpen(WATCH)).isEmpty();
  }

  @Test
  void keepalivesPreventAWatchButNotTheTimeout() {
    startFollowing();
    ManualTransport.Exchange pull = transport.getOpen(PULL);
    for (int count = 0; count < 9; count++) {
      scheduler.advance(2_000);
      pull.handler.onKeepalive();
    }
    assertThat(transport.listOpen(WATCH)).isEmpty();
    assertThat(transport.getOpen(PULL)).isSameAs(pull);

    scheduler.advance(2_500);

    assertThat(transport.listOpen(PULL)).doesNotContain(pull);
  }

  @Test
  void watchStartsThreeSecondsAfterTheLastKeepalive() {
    startFollowing();
    scheduler.advance(2_000);
    transport.getOpen(PULL).handler.onKeepalive();
    scheduler.advance(2_900);
    assertThat(transport.listOpen(WATCH)).isEmpty();

    scheduler.advance(100);

    assertThat(transport.listOpen(WATCH)).hasSize(1);
  }

  @Test
  void idleStreamStartsNoWatch() {
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c1"));
    scheduler.advance(15_000);
    assertThat(transport.listOpen(WATCH)).isEmpty();
  }

  @Test
  void triesSilentNodeIfOthersFail() {
    startFollowing();
    transport.getOpen(PULL).resetConnection();
    measureDelayMillis(PULL);
    transport.getOpen(PULL).respond(503, "{'code':'unavailable'}");
    measureDelayMillis(PULL);
    assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("leader");
  }

  private void resetPull(int expectedKibibytes) {
    transport.getOpen(PULL).resetConnection();
    measureDelayMillis(PULL);
    assertThat(transport.getOpen(PULL).getBody())
        .contains("\"maxBytes\":" + (expectedKibibytes << 10) + ",");
  }
}
