package io.epochsync.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.wire.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReferenceDataTest extends ScriptedClientTest {
  private static final String LISTING = "/v1/reference";
  private static final String DRUGS = "/v1/reference/drugs";

  @BeforeEach
  void downloadFirstVersion() {
    client.close();
    config = config.withReferenceCollections("drugs", "unpublished");
    openClient();
    CompletableFuture<Void> sync = startSync();
    assertThat(transport.listOpen(LISTING)).isEmpty();
    transport.getOpen(PULL).respond(Pages.createPage("c1"));
    respondWithVersion(5);
    transport.getOpen(DRUGS).respond(200, "{'version':5,'content':['é',1.50]}");
    assertSucceeded(sync);
  }

  @Test
  void keepsTheCollectionAcrossARestartUntilAWipe() {
    client.close();
    openClient();
    assertFirstVersion();

    client.wipe(true);

    assertThat(client.getReferenceData("drugs")).isEmpty();
  }

  @Test
  void keepsItsVersionWhenALaggingNodeListsOrSendsAnOlderOne() {
    CompletableFuture<Void> first = syncRecords();
    respondWithVersion(4);
    assertSucceeded(first);
    CompletableFuture<Void> second = syncRecords();
    respondWithVersion(6);
    transport.getOpen(DRUGS).respond(200, "{'version':4,'content':1}");
    assertSucceeded(second);

    assertFirstVersion();
  }

  @Test
  void keepsThePreviousVersionOnAFullDisk() {
    CompletableFuture<Void> sync = syncRecords();
    respondWithVersion(6);
    disk.failingMethodName = "commit";
    transport.getOpen(DRUGS).respond(200, "{'version':6,'content':1}");
    scheduler.advance(1000);

    assertSucceeded(sync);
    assertThat(problems).extracting(Problem::code).contains(Problem.STORAGE_FAILED);
    assertFirstVersion();
  }

  @Test
  void syncSucceedsAfterTruncatedResponsesAndAnOutage() {
    CompletableFuture<Void> sync = syncRecords();
    respondWithVersion(6);
    transport.getOpen(DRUGS).respond(200, "{'version':6,'content':[{}");
    for (int count = 0; count < 2; count++) {
      measureDelayMillis(DRUGS);
      transport.getOpen(DRUGS).respond(503, "{'code':'unavailable'}");
    }

    assertSucceeded(sync);
    scheduler.advance(60_000);
    assertThat(transport.listOpen("")).isEmpty();
    assertFirstVersion();
  }

  @Test
  void syncSucceedsAtItsTimeoutIfOnlyTheCollectionsAreLeft() {
    CompletableFuture<Void> sync = client.sync(Duration.ofSeconds(1));
    transport.getOpen(TEAMS).respond(200, NORTH);
    transport.getOpen(PULL).respond(Pages.createPage("c1"));

    scheduler.advance(1000);

    assertSucceeded(sync);
    assertThat(transport.listOpen(LISTING)).isEmpty();
  }

  @Test
  void followingClientAsksAfterItsCatchUpAndAtEachRefresh() {
    List<Long> versions = new ArrayList<>();
    client.addListener(
        new SyncListener() {
          @Override
          public void onReferenceDataChanged(String name, long version) {
            versions.add(version);
          }
        });
    startFollowing();
    assertThat(transport.listOpen(LISTING)).isEmpty();
    transport.getOpen(PULL).streamPage(Pages.createPage("c1"));
    respondWithVersion(5);
    for (int second = 0; second < 30; second++) {
      scheduler.advance(1000);
      transport.getOpen(PULL).streamPage(Pages.createPage("c1"));
    }

    respondWithVersion(6);
    transport.getOpen(DRUGS).respond(200, "{'version':6,'content':1}");

    scheduler.advance(0);
    assertThat(versions).containsExactly(6L);
  }

  private CompletableFuture<Void> syncRecords() {
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(Pages.createPage("c1"));
    return sync;
  }

  private void respondWithVersion(long version) {
    transport
        .getOpen(LISTING)
        .respond(
            200,
            "{'collections':[{'name':'codes','version':1},{'name':'drugs','version':"
                + version
                + "}]}");
  }

  private void assertFirstVersion() {
    assertThat(client.getReferenceData("drugs")).contains(new ReferenceData(5, "[\"é\",1.50]"));
  }
}
