package io.epochsync.client;

import static io.epochsync.client.Pages.INITIAL_SYNC;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that arrive after the end of their node's lease. */
final class LatePageTest extends ScriptedClientTest {
  private static final long LEASE_END_MILLIS = 1000;
  private static final Page CHANGE = createPage("c2", createPulseChange(4, 70));
  private static final Page GAIN = createPage("c2", createState("p2", 1, Operation.create("x")));

  @BeforeEach
  void bindOwner() {
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).fetchToken();
    transport.getOpen(PULL).respond(createPage("c1"));
    assertSucceeded(sync);
  }

  @Test
  void storesPunctualPageWithoutFurtherRequest() {
    CompletableFuture<Void> sync = startSync();
    scheduler.advance(LEASE_END_MILLIS);
    respondWithLease(CHANGE);
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("70");
  }

  @Test
  void doesNotCountTimeToConnect() {
    CompletableFuture<Void> sync = startSync();
    scheduler.advance(2 * LEASE_END_MILLIS);
    transport.getOpen(PULL).handler.onUploadProgress();
    respondWithLease(CHANGE);
    assertSucceeded(sync);
  }

  @Test
  void storesLatePageAfterPullWithoutRemoval() {
    CompletableFuture<Void> sync = startSync();
    respondLate(CHANGE);
    assertThat(getPulse()).isEqualTo("60");
    confirmPage();
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("70");
  }

  static Stream<List<Event>> listAffectingRemovals() {
    return Stream.of(
        List.of(createRemoval("p2")),
        List.of(new Event.RemovePatient("p2", Event.RemoveReason.PURGED)),
        List.of(new Event.RemoveRecord("p2", "x")),
        List.of(new Event.Resync(Event.ResyncReason.MEMBERSHIP_CHANGED, null, "")),
        IntStream.range(0, 300).mapToObj(index -> createRemoval("other" + index)).toList());
  }

  @ParameterizedTest
  @MethodSource("listAffectingRemovals")
  void pullsAgainIfRemovalCanAffectLatePage(List<Event> removals) {
    startSync();
    respondLate(GAIN);
    getConfirmation().respond(new Page(removals, "c3", true));
    assertThat(client.getPatient("p2")).isEmpty();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c1\"", "store");
  }

  @Test
  void removesTeamInsteadOfStoringLatePage() {
    CompletableFuture<Void> sync = startSync();
    respondLate(GAIN);
    getConfirmation().respond(REMOVAL);
    expectRemovalConfirmation();
    assertSucceeded(sync);
    assertThat(client.listTeams()).isEmpty();
    assertThat(notifications).noneMatch(notification -> notification.contains("p2"));
  }

  @Test
  void storesLatePageAndUnrelatedRemoval() {
    CompletableFuture<Void> sync = startSync();
    respondLate(GAIN);
    getConfirmation().respond(new Page(List.of(createRemoval("p1")), "c3", true));
    assertSucceeded(sync);
    assertThat(client.listPatients("north")).containsExactly("p2");
    startSync();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c2\"");
  }

  @Test
  void keepsCursorIfServerRepeatsEarlyRemoval() {
    storeEarlyRemovalAndRestart();
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c3", createRemoval("p1")));
    assertSucceeded(sync);
    assertThat(storage.load().copies()).hasSize(1);
    sync = startSync();
    transport.getOpen(PULL).respond(createPage("c3"));
    assertSucceeded(sync);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resyncsIfRestoreHasLostEarlyRemoval(boolean isLate) {
    storeEarlyRemovalAndRestart();
    CompletableFuture<Void> sync = startSync();
    scheduler.advance(isLate ? LEASE_END_MILLIS + 1 : 0);
    respondWithLease(createPage("c3", createPulseChange(1, 70)));
    scheduler.advance(0);
    assertThat(client.getPatient("p1")).isEmpty();
    assertThat(notifications).contains("gap p1: the server has not repeated its removal");
    assertThat(transport.getOpen(PULL).getBody()).doesNotContain("cursor");
    transport.getOpen(PULL).respond(createPage("c4", INITIAL_SYNC, createState("p1", 1)));
    assertSucceeded(sync);
    assertThat(client.listPatients("north")).containsExactly("p1");
    assertThat(storage.load().copies()).hasSize(1);
  }

  @Test
  void storesNoEarlyRemovalWithoutItsRecord() {
    CompletableFuture<Void> sync = startSync();
    respondLate(GAIN);
    disk.failingMethodName = "putCopy";
    getConfirmation().respond(new Page(List.of(createRemoval("p1")), "c3", true));
    assertFailed(sync, "sync failed");
    assertThat(client.getPatient("p1")).isEmpty();
    disk.failingMethodName = null;
    client.close();
    openClient();

    startSync();
    transport.getOpen(PULL).respond(createPage("c3"));
    scheduler.advance(0);

    assertThat(transport.getOpen(PULL).getBody()).doesNotContain("cursor");
  }

  private void storeEarlyRemovalAndRestart() {
    CompletableFuture<Void> sync = startSync();
    respondLate(GAIN);
    getConfirmation().respond(new Page(List.of(createRemoval("p1")), "c3", true));
    assertSucceeded(sync);
    client.close();
    openClient();
  }

  @Test
  void takesNeitherKeepaliveNorFailureAsConfirmation() {
    CompletableFuture<Void> sync = startSync();
    respondLate(CHANGE);
    getConfirmation().respond(new Page(List.of(), "c2", true));
    getConfirmation().respond(503, "{'code':'unavailable'}");
    measureDelayMillis(PULL);
    assertThat(getPulse()).isEqualTo("60");
    confirmPage();
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("70");
  }

  @Test
  void pullsAgainIfConfirmationKeepsFailing() {
    startSync();
    respondLate(CHANGE);
    for (int index = 0; index < 4; index++) {
      getConfirmation().resetConnection();
      measureDelayMillis(PULL);
    }
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c1\"", "store");
  }

  @Test
  void keepsLatePageForNextSyncWhichPullsAfterIt() {
    CompletableFuture<Void> first = client.sync(Duration.ofSeconds(2));
    transport.getOpen(TEAMS).respond(200, NORTH);
    respondLate(CHANGE);
    scheduler.advance(1000);
    assertFailed(first, "did not finish");

    CompletableFuture<Void> second = startSync();
    confirmPage();
    scheduler.advance(0);
    assertThat(getPulse()).isEqualTo("70");
    assertThat(second).isNotDone();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c2\"", "store");
    transport.getOpen(PULL).respond(createPage("c2"));
    assertSucceeded(second);
  }

  @Test
  void latePageCompletesOnlyTheSyncsBeforeItsRequest() {
    CompletableFuture<Void> first = startSync();
    CompletableFuture<Void> second = startSync();
    respondLate(CHANGE);
    confirmPage();
    assertSucceeded(first);
    assertThat(second).isNotDone();
    transport.getOpen(PULL).respond(createPage("c2"));
    assertSucceeded(second);
  }

  @Test
  void pullsSinglePagesFromLatePageToHead() {
    startSync();
    respondLate(new Page(CHANGE.events(), "c2", true));
    confirmPage();
    assertThat(transport.getOpen(PULL).getBody()).contains("isSinglePage");
    transport.getOpen(PULL).respond(createPage("c3"));
    startSync();
    assertThat(transport.getOpen(PULL).getBody()).doesNotContain("isSinglePage");
  }

  @Test
  void quickSinglePagesGrow() {
    startSync();
    for (int index = 0; index < 4; index++) {
      transport.getOpen(PULL).resetConnection();
      measureDelayMillis(PULL);
    }
    assertThat(transport.getOpen(PULL).getBody()).contains("\"maxBytes\":65536");
    respondLate(new Page(CHANGE.events(), "c2", true));
    confirmPage();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"maxBytes\":131072");
    scheduler.advance(6000);
    transport.getOpen(PULL).respond(new Page(GAIN.events(), "c3", true));
    assertThat(transport.getOpen(PULL).getBody()).contains("\"maxBytes\":131072");
  }

  @Test
  void storesLatePageIfProxyRefusesPullsWithoutToken() {
    CompletableFuture<Void> sync = startSync();
    respondLate(CHANGE);
    getConfirmation().respond(302, "<html>");
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("70");
  }

  @Test
  void discardsLatePageOfLostHistory() {
    transport.history = "old";
    startSync();
    respondLate(CHANGE);
    transport.history = "new";
    confirmPage();
    assertThat(getPulse()).isEqualTo("60");
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c1\"", "store");
  }

  @Test
  void measuresPageOfStreamAgainstItsOwnLease() {
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c1"));
    scheduler.advance(10_000);
    streamWithLease(CHANGE, 10_500);
    assertThat(getPulse()).isEqualTo("70");

    scheduler.advance(5000);
    streamWithLease(createPage("c3", createPulseChange(5, 80)), 11_000);
    scheduler.advance(LatePage.DRAIN_MILLIS);
    assertThat(getPulse()).isEqualTo("70");
    transport.getOpen(PULL).respond(401, "{'code':'unauthenticated'}");
    assertThat(getPulse()).isEqualTo("80");
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c3\"", "follow");
  }

  @Test
  void storesBufferedRemovalBehindLatePageAfterSleep() {
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c1"));
    scheduler.simulateSleep(60_000);
    streamWithLease(GAIN, LEASE_END_MILLIS);
    transport.getOpen(PULL).streamPage(createPage("c3", createRemoval("p1")));
    assertThat(client.listPatients("north")).isEmpty();
  }

  @Test
  void confirmsLateResyncBeforeItReplacesCopy() {
    CompletableFuture<Void> sync = startSync();
    respondLate(createPage("c2", INITIAL_SYNC, GAIN.events().get(0)));
    assertThat(client.getPatient("p2")).isEmpty();
    confirmPage();
    assertSucceeded(sync);
    assertThat(client.listPatients("north")).containsExactly("p2");
  }

  private void respondLate(Page page) {
    scheduler.advance(LEASE_END_MILLIS + 1);
    respondWithLease(page);
  }

  private void respondWithLease(Page page) {
    transport.getOpen(PULL).respond(200, null, Pages.encode(page, LEASE_END_MILLIS));
  }

  private void streamWithLease(Page page, long leaseEndMillis) {
    transport.getOpen(PULL).handler.onData(ByteBuffer.wrap(Pages.encode(page, leaseEndMillis)));
  }

  private ManualTransport.Exchange getConfirmation() {
    ManualTransport.Exchange exchange = transport.getOpen(PULL);
    assertThat(exchange.getBody()).contains("\"c2\"", "tablet-1").doesNotContain("store");
    assertThat(exchange.fetchToken()).isNull();
    return exchange;
  }

  private void confirmPage() {
    getConfirmation().respond(401, "{'code':'unauthenticated'}");
  }
}
