package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests which failures of a request erase the text of a write whose patient has no copy. */
final class TokenlessErasureTest extends ScriptedClientTest {
  private static final String UNAUTHENTICATED = "{'code':'unauthenticated'}";
  private static final String PROXY_PAGE = "<html>";
  private static final Page PATIENT_REMOVAL = createPage("c2", createRemoval("p1"));

  private int tokenCount;

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 404})
  void refusedListOfTeamsKeepsHeldWrite(int status) {
    holdWrite();
    client.startFollowing();
    transport.getOpen(TEAMS).respond(status, status == 401 ? UNAUTHENTICATED : PROXY_PAGE);

    transport.getOpen(PULL).streamPage(PATIENT_REMOVAL);

    assertThat(listStoredRecords()).containsExactly("chart");
  }

  @Test
  void refusedStatusPathKeepsHeldWrite() {
    holdWrite();
    startFollowing();
    transport.getOpen(PULL).respond(401, UNAUTHENTICATED);
    transport.getOpen(PULL).respond(401, UNAUTHENTICATED);
    measureDelayMillis(PULL);
    transport.getOpen(PULL).fetchToken();
    transport.getOpen(PULL).streamPage(PATIENT_REMOVAL);

    transport.getOpen(STATUS).respond(403, PROXY_PAGE);
    transport.getOpen(STATUS).respond(403, PROXY_PAGE);

    assertThat(listStoredRecords()).containsExactly("chart");
  }

  @Test
  void refusedStatusCallFromBeforeTheRemovalKeepsHeldWrite() {
    holdWrite();
    startFollowing();
    transport.getOpen(PULL).streamPage(PATIENT_REMOVAL);

    transport.getOpen(STATUS).respond(401, UNAUTHENTICATED);

    assertThat(listStoredRecords()).containsExactly("chart");
    assertThat(transport.listOpen(STATUS)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 413})
  void syncWithAnotherRefusedTokenForEachRequestErasesHeldWrite(int status) {
    holdWrite();
    client.close();
    config = ClientConfig.of(List.of("seed"), () -> token + tokenCount++);
    openClient();
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    List.of(TEAMS, STATUS, PULL).forEach(path -> refuseToken(path, status));
    transport.getOpen(PULL).respond(PATIENT_REMOVAL);
    transport.getOpen(PULL).respond(401, UNAUTHENTICATED);
    scheduler.advance(0);
    assertThat(sync).isNotDone();

    refuseToken(STATUS, status);

    assertThat(listStoredRecords()).isEmpty();
    assertFailed(sync, "HTTP " + status);
  }

  @Test
  void admissionToTeamWithoutCursorExpires() {
    startFollowing();
    client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("south"));
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':1}]}");
    client.stopFollowing();
    followWithoutToken();
    assertThat(listStoredRecords()).containsExactly("chart");

    scheduler.shiftWallClock(Duration.ofHours(73).toMillis());
    followWithoutToken();

    assertThat(listStoredRecords()).isEmpty();
  }

  @Test
  void retainedWriteExpiresDuringUnfinishedResync() {
    startFollowing();
    writePulse(70);
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':4}]}");
    transport.getOpen(PULL).streamPage(createPage("c2", createPulseChange(4, 70)));
    transport
        .getOpen(PULL)
        .streamPage(new Page(List.of(Pages.INITIAL_SYNC, Pages.createState("p0", 1)), "c3", true));
    client.stopFollowing();

    scheduler.shiftWallClock(Duration.ofHours(73).toMillis());
    followWithoutToken();

    assertThat(listStoredRecords()).isEmpty();
  }

  private void holdWrite() {
    startFollowing();
    writePulse(71);
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'held','reason':'conflict'}]}");
    client.stopFollowing();
  }

  private void followWithoutToken() {
    client.startFollowing();
    refuseToken(TEAMS, 401);
    transport.listOpen(STATUS).forEach(call -> call.respond(401, UNAUTHENTICATED));
    client.stopFollowing();
  }

  private void refuseToken(String path, int status) {
    transport.getOpen(path).fetchToken();
    transport.getOpen(path).respond(status, status == 401 ? UNAUTHENTICATED : PROXY_PAGE);
  }

  private List<String> listStoredRecords() {
    return storage.load().writes().stream()
        .map(LocalWrite::listRecords)
        .flatMap(records -> records.stream())
        .toList();
  }
}
