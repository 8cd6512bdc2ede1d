package io.epochsync.client;

import static io.epochsync.client.Pages.INITIAL_SYNC;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tests the request loops against scripted responses, on a manual clock. */
final class SyncClientTest extends ScriptedClientTest {
  private static final String HELD = "{'results':[{'status':'held','reason':'conflict'}]}";

  @Test
  void wipeNeedsForceForRejectedWrite() {
    String key = writePulse(72);
    startFollowing();
    transport
        .getOpen(PUSH)
        .respond(200, "{'results':[{'status':'rejected','reason':'new_reason','newMember':[{}]}]}");
    assertThat(client.listWrites().get(0).result().detail()).isEqualTo("new_reason");
    assertThatThrownBy(() -> client.wipe(false)).hasMessageContaining("rejected writes is 1");
    client.dismissWrite(key);
    client.wipe(false);
    assertThat(client.listTeams()).isEmpty();
  }

  @Test
  void heldResultAfterRemovalIsCheckedInTheSameSync() {
    writePulse(72);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2", createRemoval("p1")));
    transport.getOpen(STATUS).respond(200, HELD);
    transport.getOpen(PUSH).respond(200, HELD);

    transport.getOpen(STATUS).respond(200, HELD);

    assertThat(sync).isNotDone();
    assertThat(storage.load().writes())
        .singleElement()
        .matches(write -> write.mutation().operations().isEmpty());
  }

  @Test
  void purgeOfWriteIsHiddenOnFullDiskAndStoredLater() {
    writePulse(72);
    startFollowing();
    transport.getOpen(PUSH).respond(200, HELD);
    client.recheckHeldWrites();
    disk.maxRowChanges = 0;

    transport
        .getOpen(STATUS)
        .respond(200, "{'results':[{'status':'rejected','reason':'write_purged'}]}");

    assertThat(client.listWrites())
        .singleElement()
        .matches(write -> write.mutation().operations().isEmpty());
    disk.maxRowChanges = Integer.MAX_VALUE;
    client.close();
    assertThat(storage.load().writes())
        .singleElement()
        .matches(write -> write.mutation().operations().isEmpty());
  }

  @Test
  void syncEndsLongRetryAfterOfFollowingClient() {
    startFollowing();
    transport.getOpen(PULL).respond(503, "3600", new byte[0]);
    scheduler.advance(1000);
    assertThat(transport.listOpen(PULL)).isEmpty();

    assertThat(startSync()).isNotDone();

    assertThat(transport.listOpen(PULL)).hasSize(1);
  }

  @Test
  void confirmsNothingWhileResyncKeepsHeldWrite() {
    writePulse(72);
    startFollowing();
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'held','reason':'conflict'}]}");
    transport.getOpen(PULL).respond(new Page(List.of(Pages.INITIAL_SYNC), "c2", true));
    assertThat(transport.getOpen(PULL).getBody()).contains("isErasurePending");
    transport.getOpen(PULL).respond(createPage("c3"));
    transport.getOpen(STATUS).respond(200, "{'results':[{'status':'held','reason':'conflict'}]}");
    measureDelayMillis(PULL);
    assertThat(transport.getOpen(PULL).getBody()).doesNotContain("isErasurePending");
  }

  @Test
  void createsPatientWithWriteThatPrecedesItsAdmission() {
    writeNote("p9", 100_000);
    String admissionKey =
        client.write(Edit.of("p9", Operation.create("chart")).createPatientIn("north"));
    startFollowing();
    assertThat(transport.getOpen(PUSH).getBody())
        .contains("\"createPatient\":true", "\"team\":\"north\"")
        .doesNotContain(admissionKey);
  }

  @Test
  void notifiesOfNoticesChangesAndProgress() {
    assertThat(notifications)
        .containsExactly("notice Resync", "changed [p1]", "progress north 2 true");
  }

  @Test
  void pushesToLeaderWithRoutingHintAndPullsAfterwards() {
    writePulse(72);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c1"));
    ManualTransport.Exchange push = transport.getOpen(PUSH);
    assertThat(push.request.baseUrl()).isEqualTo("leader");
    assertThat(push.getBody()).contains("\"team\":\"north\"", "\"baseVersion\":3");
    push.respond(200, "{'results':[{'status':'applied','version':4}]}");
    scheduler.advance(0);
    assertThat(sync).isNotDone();
    assertThat(getPulse()).isEqualTo("72");
    transport
        .getOpen(PULL)
        .respond(createPage("c2", createPulseChange(4, 72), createPulseChange(5, 80)));
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("80");
    assertThat(storage.load().writes()).singleElement().matches(LocalWrite::isRetained);
    assertThat(notifications).contains("resolved APPLIED");
  }

  @Test
  void repeatsUnansweredPushWithSameKeysAfterRestart() {
    writePulse(72);
    startSync();
    String body = transport.getOpen(PUSH).getBody();
    client.close();
    openClient();
    startSync();
    assertThat(transport.getOpen(PUSH).getBody()).isEqualTo(body);
  }

  @Test
  void followsFirstRedirectAtOnceAndDelaysSecond() {
    startSync();
    transport.getOpen(PULL).respond(421, "{'code':'wrong_node','replicas':['other']}");
    scheduler.advance(0);
    assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("other");
    transport.getOpen(PULL).respond(421, "{'code':'wrong_node','replicas':['leader']}");
    assertThat(measureDelayMillis(PULL)).isPositive();
  }

  @Test
  void waitsForRetryAfterPlusJitter() {
    startSync();
    Set<Long> delays = new HashSet<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      transport.getOpen(PULL).respond(503, "2", new byte[0]);
      delays.add(measureDelayMillis(PULL));
      transport.getOpen(PULL).respond(new Page(List.of(), "c1", true));
    }
    assertThat(delays).hasSize(3).allMatch(delay -> delay > 2000 && delay <= 3050);
  }

  @Test
  void failsOverAfterTimeoutAndIgnoresLateResponse() {
    CompletableFuture<Void> sync = startSync();
    ManualTransport.Exchange stalled = transport.getOpen(PULL);
    scheduler.advance(20_200);
    assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("follower");
    transport
        .getOpen(PULL)
        .respond(
            createPage("c2", new Event.RemovePatient("p1", Event.RemoveReason.ACCESS_REVOKED)));
    stalled.respond(createPage("c9", createState("p1", 4)));
    assertSucceeded(sync);
    assertThat(client.getPatient("p1")).isEmpty();
    scheduler.advance(Duration.ofMinutes(1).toMillis());
    startSync();
    assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("leader");
  }

  @Test
  void appliesOnlyWholePagesAndResumesAfterLastOne() {
    startSync();
    ManualTransport.Exchange pull = transport.getOpen(PULL);
    pull.streamPage(new Page(List.of(createPulseChange(4, 64)), "c2", true));
    byte[] nextPage = Pages.encode(createPage("c3", createPulseChange(5, 65)));
    pull.handler.onData(ByteBuffer.wrap(nextPage, 0, nextPage.length - 1));
    pull.resetConnection();
    measureDelayMillis(PULL);
    assertThat(getPulse()).isEqualTo("64");
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c2\"");
  }

  @Test
  void keepsWritesAfterMalformedPushResponse() {
    writePulse(72);
    startSync();
    for (String body :
        List.of(
            "<html>",
            "{'results':[]}",
            "{'results':[{'status':'ok'}]}",
            "{'results':[{'status':'applied'}]}",
            "{'results':[{'status':'held','reason':'unavailable'}]}")) {
      transport.getOpen(PUSH).respond(200, body);
      assertThat(client.listWrites()).as(body).singleElement().matches(LocalWrite::isQueued);
      measureDelayMillis(PUSH);
    }
  }

  @Test
  void reportsGapAndRepairsItWithoutCursor() {
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2", createPulseChange(5, 65)));
    scheduler.advance(0);
    assertThat(notifications).contains("gap p1: change has version 5, expected 4");
    assertThat(sync).isNotDone();
    assertThat(transport.getOpen(PULL).getBody()).doesNotContain("cursor");
    transport
        .getOpen(PULL)
        .respond(
            createPage(
                "c3",
                INITIAL_SYNC,
                createState("p1", 5, Operation.create("chart", Field.of("pulse", "65")))));
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("65");
  }

  @Test
  void dropsTeamIfRepairIsForbidden() {
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2", createPulseChange(5, 65)));
    scheduler.advance(0);
    assertThat(transport.getOpen(PULL).getBody()).contains("isErasurePending");
    refusePull();
    assertThat(storage.load().copies()).isEmpty();
    expectRemovalConfirmation();
    assertSucceeded(sync);
  }

  @Test
  void confirmsTeamRemovalOnlyWhenNoWriteHasItsText() {
    String key = writePulse(72);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'rejected','reason':'invalid'}]}");
    transport.getOpen(PULL).respond(REMOVAL);
    while (!sync.isDone()) {
      transport
          .listOpen(STATUS)
          .forEach(call -> call.respond(200, "{'results':[{'status':'unknown'}]}"));
      assertThat(transport.getOpen(PULL).getBody()).contains("isErasurePending");
      refusePull();
      scheduler.advance(0);
    }

    client.dismissWrite(key);
    sync = client.sync(Duration.ofMinutes(1));
    transport.getOpen(TEAMS).respond(200, "{'teams':[]}");
    expectRemovalConfirmation();
    assertSucceeded(sync);
  }

  @Test
  void receivesTeamRemovalWithExpiredTokenAndKeepsWrites() {
    writePulse(72);
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    transport.getOpen(TEAMS).respond(401, "{'code':'unauthenticated'}");
    transport.getOpen(PUSH).respond(401, "{'code':'unauthenticated'}");
    transport.getOpen(PULL).respond(REMOVAL);
    transport.getOpen(PULL).respond(401, "{'code':'unauthenticated'}");
    assertFailed(sync, "HTTP 401");
    assertThat(client.listTeams()).isEmpty();
    assertThat(client.listWrites()).singleElement().matches(LocalWrite::isQueued);
  }

  @Test
  void removalFromEarlierRequestDoesNotHideNewMembership() {
    startFollowing();
    ManualTransport.Exchange earlierPull = transport.getOpen(PULL);
    CompletableFuture<Void> sync = startSync();
    earlierPull.respond(REMOVAL);
    transport.getOpen(PULL).streamPage(createPage("c2", INITIAL_SYNC, createState("p2", 1)));
    assertSucceeded(sync);
    assertThat(client.listPatients("north")).containsExactly("p2");
  }

  @Test
  void timeoutNamesLastProblemAndStopsRequests() {
    CompletableFuture<Void> sync = client.sync(Duration.ofSeconds(5));
    transport.getOpen(TEAMS).resetConnection();
    scheduler.advance(5000);
    assertFailed(sync, "within 5000 ms: connection reset");
    assertThat(transport.listOpen("")).isEmpty();
  }

  @Test
  void asksForHeldWriteByIdInsteadOfPushingIt() {
    String key = writePulse(72);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c1"));
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'held','reason':'conflict'}]}");
    transport.getOpen(PULL).respond(createPage("c1"));
    assertSucceeded(sync);
    sync = startSync();
    transport.getOpen(PULL).respond(createPage("c1"));
    scheduler.advance(0);
    assertThat(sync).isNotDone();
    assertThat(transport.listOpen(PUSH)).isEmpty();
    assertThat(transport.getOpen(STATUS).getBody()).contains(key).doesNotContain("pulse");
    transport.getOpen(STATUS).respond(200, "{'results':[{'status':'applied','version':4}]}");
    assertSucceeded(sync);
    assertThat(client.listHeldWrites("p1")).isEmpty();
    assertThat(notifications).containsSubsequence("resolved HELD", "resolved APPLIED");
  }

  @Test
  void followingConvergesAfterServerHasLostAnsweredWrites() {
    String appliedKey = writePulse(72);
    String heldKey = writeNote("p1", 1);
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c1"));
    transport
        .getOpen(PUSH)
        .respond(
            200,
            "{'results':[{'status':'applied','version':4},{'status':'held','reason':'conflict'}]}");
    for (int count = 0; count < 2; count++) {
      scheduler.advance(15_000);
      transport.getOpen(PULL).streamPage(createPage("c1"));
    }
    assertThat(getPulse()).isEqualTo("72");
    transport.getOpen(TEAMS).respond(200, NORTH);
    transport.getOpen(PULL).streamPage(createPage("c1"));
    assertThat(transport.getOpen(PUSH).getBody()).containsSubsequence(appliedKey, heldKey);
    transport
        .getOpen(PUSH)
        .respond(
            200,
            "{'results':[{'status':'held','reason':'conflict'},{'status':'applied','version':4}]}");
    assertThat(getPulse()).isEqualTo("60");
  }

  @Test
  void asksWhetherTextWasPurgedAsSoonAsItsPatientIsLost() {
    writePulse(72);
    startFollowing();
    transport
        .getOpen(PUSH)
        .respond(200, "{'results':[{'status':'rejected','reason':'too_large'}]}");
    transport.getOpen(PULL).streamPage(createPage("c2", createRemoval("p1")));
    transport.getOpen(STATUS).respond(200, "{'results':[{'status':'rejected','reason':'purged'}]}");
    assertThat(client.listWrites().get(0).listRecords()).isEmpty();
  }

  @Test
  void acceptsUnknownReasons() {
    writePulse(72);
    writePulse(74);
    startSync();
    transport
        .getOpen(PUSH)
        .respond(
            200,
            "{'results':[{'status':'held','reason':'audit','more':[1]},{'status':'retry','reason':'quota'}]}");
    LocalWrite held = LocalWrite.decode(client.listWrites().get(0).encode());
    assertThat(held.result().status()).isEqualTo(MutationResult.Status.HELD);
    assertThat(held.result().detail()).isEqualTo("audit");
    assertThat(client.listWrites().get(1).isQueued()).isTrue();
  }

  @Test
  void followingPushesAtOnceAndReopensSilentStream() {
    startFollowing();
    ManualTransport.Exchange stream = transport.getOpen(PULL);
    assertThat(stream.getBody()).contains("\"follow\":true");
    stream.streamPage(createPage("c2", createPulseChange(4, 64)));
    stream.streamPage(createPage("c3", createPulseChange(5, 65)));
    assertThat(getPulse()).isEqualTo("65");
    scheduler.advance(30_000);
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c3\"");
    transport.getOpen(TEAMS).respond(200, "{'teams':[{'team':'south','replicas':['other']}]}");
    assertThat(transport.getOpen("/south/pull").request.baseUrl()).isEqualTo("other");
    String key = writePulse(72);
    assertThat(transport.getOpen(PUSH).getBody()).contains(key);
    client.stopFollowing();
    assertThat(transport.listOpen("")).isEmpty();
  }

  @Test
  void notifiesOfExpiryAndStillQueuesWritesWithRoutingHint() {
    notifications.clear();
    scheduler.advance(Duration.ofDays(7).plusMinutes(2).toMillis());
    assertThat(notifications).containsExactly("changed [p1]");
    assertThat(client.listPatients("north")).isEmpty();
    writePulse(72);
    assertThat(client.listWrites().get(0).mutation().team()).isEqualTo("north");
    assertThat(client.listWrites().get(0).mutation().baseVersion()).isEqualTo(3);
  }

  @Test
  void confirmsPurgeByPresentingNextCursor() {
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2", new Event.RemoveRecord("p1", "visit")));
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c2\"");
    transport.getOpen(PULL).respond(createPage("c2"));
    assertSucceeded(sync);
    startFollowing();
    transport
        .getOpen(PULL)
        .streamPage(createPage("c3", new Event.RemovePatient("p1", Event.RemoveReason.PURGED)));
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c3\"");
  }

  @Test
  void asksLeaderForTeamsAfterFirstSync() {
    client.startFollowing();
    assertThat(transport.getOpen(TEAMS).request.baseUrl()).isEqualTo("leader");
  }

  @Test
  void clockSetFarBackHidesTeam() {
    scheduler.shiftWallClock(-Duration.ofDays(8).toMillis());
    assertThat(client.listTeams()).isEmpty();
  }

  @Test
  void showsPatientCreatedOffline() {
    client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    assertThat(client.listPatients("north")).containsExactly("p1", "p2");
    assertThat(client.getPatient("p2").orElseThrow().records()).containsOnlyKeys("chart");
  }

  @Test
  void closeCompletesFinishedSyncWhoseNotificationsAreBlocked() {
    scheduler.blocksListeners = true;
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2"));
    scheduler.advance(0);
    assertThat(sync).isNotDone();

    client.close();

    assertSucceeded(sync);
  }
}
