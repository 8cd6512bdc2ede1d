package io.epochsync.client;

import static io.epochsync.client.Pages.INITIAL_SYNC;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The requests of a client around a restore. The fixtures have the rules of the replay itself. */
final class ReplayTest extends ScriptedClientTest {
  private static final String APPLIED = "{'results':[{'status':'applied','version':4}]}";

  @Test
  void refusedPushIsFollowedAtOnceByTheReplay() {
    transport.history = "0";
    startFollowing();
    String firstKey = writePulse(70);
    transport.getOpen(PUSH).respond(200, APPLIED);
    transport.getOpen(PULL).streamPage(createPage("c2", createPulseChange(4, 70)));
    String secondKey = writePulse(71);
    assertThat(transport.getOpen(PUSH).request.history()).isEqualTo("0");

    transport.history = "a1";
    transport.getOpen(PUSH).respond(409, "{'code':'history_changed'}");

    assertThat(transport.getOpen(PUSH).request.history()).isEqualTo("a1");
    assertThat(transport.getOpen(PUSH).getBody()).containsSubsequence(firstKey, secondKey);
    assertThat(problems).isEmpty();
  }

  @Test
  void syncWaitsForAStatusCallThatFollowsTheLastState() {
    retainWrite();
    CompletableFuture<Void> sync = startSync();
    transport
        .getOpen(PULL)
        .streamPage(new Page(List.of(INITIAL_SYNC, createState("p0", 1)), "c3", true));
    transport.getOpen(PULL).streamPage(new Page(List.of(createState("p1", 5)), "c4", true));
    transport.getOpen(PULL).respond(createPage("c5", createState("p1", 6)));
    transport.getOpen(STATUS).respond(200, APPLIED);
    scheduler.advance(0);
    assertThat(sync).isNotDone();
    assertThat(storage.load().writes()).hasSize(1);

    transport
        .getOpen(STATUS)
        .respond(200, "{'results':[{'status':'unknown','purgedRecords':['chart']}]}");

    assertSucceeded(sync);
    assertThat(storage.load().writes()).isEmpty();
  }

  @Test
  void syncErasesWriteOfLostPatientAndConfirmsTheRemoval() {
    retainWrite();
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c3", createRemoval("p1")));
    scheduler.advance(0);
    assertThat(sync).isNotDone();
    assertThat(storage.load().writes()).hasSize(1);

    transport.getOpen(STATUS).respond(200, APPLIED);

    assertThat(storage.load().writes()).isEmpty();
    assertThat(transport.getOpen(PULL).getBody()).contains("c3").doesNotContain("isErasurePending");
    transport.getOpen(PULL).respond(createPage("c3"));
    assertSucceeded(sync);
  }

  @Test
  void removalWithoutTokenErasesHeldWriteAndKeepsRetainedOne() {
    retainWrite();
    startFollowing();
    writePulse(71);
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'held','reason':'conflict'}]}");
    client.stopFollowing();

    client.startFollowing();
    transport.getOpen(TEAMS).respond(401, "{'code':'unauthenticated'}");
    transport.getOpen(PULL).respond(new Page(List.of(Pages.INITIAL_SYNC), "c3", true));
    // The first call precedes the removal.
    transport.getOpen(STATUS).respond(401, "{'code':'unauthenticated'}");
    transport.getOpen(STATUS).respond(401, "{'code':'unauthenticated'}");

    assertThat(storage.load().writes())
        .extracting(write -> write.listRecords().size())
        .containsExactly(1, 0);
  }

  @Test
  void removalAfterTokenRenewalKeepsHeldWrite() {
    startFollowing();
    writePulse(71);
    transport.getOpen(PUSH).respond(401, "{'code':'unauthenticated'}");
    measureDelayMillis(PUSH);
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'held','reason':'conflict'}]}");

    transport.getOpen(PULL).streamPage(createPage("c2", createRemoval("p1")));
    assertThat(storage.load().writes().get(0).listRecords()).containsExactly("chart");

    transport.getOpen(STATUS).respond(401, "{'code':'unauthenticated'}");
    assertThat(storage.load().writes().get(0).listRecords()).isEmpty();
  }

  @Test
  void deviceRevocationErasesUndeliveredAdmission() {
    applyUndeliveredAdmission();
    client.startFollowing();
    transport.getOpen(TEAMS).respond(401, "{'code':'unauthenticated'}");
    assertThat(storage.load().writes()).hasSize(1);

    transport.getOpen(PULL).respond(401, "{'code':'unauthenticated'}");
    transport
        .getOpen(PULL)
        .respond(createPage(null, new Event.RemoveTeam(Event.RemoveReason.DEVICE_REVOKED)));

    assertThat(storage.load().writes()).isEmpty();
  }

  @Test
  void writeAfterUndeliveredAdmissionCreatesThePatient() {
    applyUndeliveredAdmission();

    writeNote("p2", 1);

    assertThat(client.listWrites().get(0).mutation().createPatient()).isTrue();
  }

  @Test
  void formOfAdmissionCreatesThePatientButDoesNotShowItAfterResync() {
    applyUndeliveredAdmission();
    ViewVersion form = client.getPatient("p2").orElseThrow().version();
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c2", createState("p2", 1)));

    client.write(Edit.of("p2", Operation.create("visit")).withBaseVersion(form));
    assertThat(client.listWrites().get(0).mutation().createPatient()).isTrue();

    transport.getOpen(PULL).streamPage(new Page(List.of(Pages.INITIAL_SYNC), "c3", true));
    assertThat(client.getPatient("p2")).isEmpty();
  }

  /** Leaves the client stopped, with an applied admission of p2 that no page has delivered. */
  private void applyUndeliveredAdmission() {
    startFollowing();
    client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':1}]}");
    client.close();
    openClient();
  }

  @Test
  void olderCopyIsShownIfALaterPullLacksTheRemovedVersion() {
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    transport
        .getOpen(TEAMS)
        .respond(200, "{'teams':[{'team':'north','replicas':[]},{'team':'south','replicas':[]}]}");
    transport.getOpen("/south/pull").respond(createPage("s1", INITIAL_SYNC, createState("p1", 2)));
    transport.getOpen(PULL).respond(createPage("c2", createRemoval("p1")));
    assertThat(client.getPatient("p1")).isEmpty();
    assertThat(client.listPatients("south")).isEmpty();

    transport.getOpen(PULL).respond(createPage("c2"));
    transport.getOpen("/south/pull").respond(createPage("s1"));

    assertSucceeded(sync);
    assertThat(client.getPatient("p1").orElseThrow().version().getNumber()).isEqualTo(2);
  }

  private void retainWrite() {
    startFollowing();
    writePulse(70);
    transport.getOpen(PUSH).respond(200, APPLIED);
    transport.getOpen(PULL).streamPage(createPage("c2", createPulseChange(4, 70)));
    client.stopFollowing();
  }

  @Test
  void writeThatLacksTheOwnersTokenDoesNotCountAsSent() {
    transport.history = "0";
    startFollowing();
    client.stopFollowing();
    writePulse(70);
    client.close();
    token = createToken("nurse-2", "tablet-1");
    openClient();
    client.startFollowing();
    assertThat(transport.getOpen(TEAMS).fetchToken()).isNull();
    assertThat(transport.getOpen(PUSH).fetchToken()).isNull();

    transport.getOpen(PULL).respond(401, "{'code':'unauthenticated'}");
    measureDelayMillis(PUSH);

    assertThat(transport.getOpen(PUSH).fetchToken()).isNull();
    assertThat(storage.load().metadata().sentKeyMillis()).isZero();
  }

  @Test
  void writeOfAnIdleClientIsNotSentUntilAProbeIsAnswered() {
    transport.history = "0";
    startFollowing();
    client.stopFollowing();
    String key = writePulse(70);
    var unused = client.sync(Duration.ofMinutes(1));

    transport.history = "a1";
    transport.getOpen(PUSH).respond(409, "{'code':'history_changed'}");

    assertThat(transport.getOpen(PUSH).getBody()).contains(key).doesNotContain("needsReview");
  }

  @Test
  void writeFromTheOutageIsNotSentUntilAProbeIsAnswered() {
    transport.history = "0";
    startFollowing();
    transport.getOpen(PULL).resetConnection();
    String key = writePulse(70);
    assertThat(transport.getOpen(PUSH).getBody()).doesNotContain(key);

    transport.history = "a1";
    transport.getOpen(PUSH).respond(409, "{'code':'history_changed'}");

    assertThat(transport.getOpen(PUSH).getBody()).contains(key).doesNotContain("needsReview");
  }
}
