package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.ScriptedClientTest.createRemoval;
import static io.epochsync.client.ScriptedClientTest.createToken;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.StorageException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tests the store of release 0.1.0, which does not name its owner. */
final class UnownedStoreTest extends ExtractedStoreTest {
  @Override
  String getRelease() {
    return "0.1.0";
  }

  @Test
  void sendsNoWriteUnderTokenForWhichCursorsAreInvalid() {
    token = createToken("nurse-2", "tablet-1");
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    Page resync = createPage("x1", new Event.Resync(Event.ResyncReason.CURSOR_INVALID, null, ""));
    answerPull("north", resync);
    answerPull("south", resync);
    scheduler.advance(0);
    assertThatThrownBy(() -> sync.getNow(null)).hasMessageContaining("cursors are not valid");
    assertThatThrownBy(client::listTeams).isInstanceOf(SyncException.class);
    token = createToken("nurse-1", "tablet-1");
    client.startFollowing();
    answerPull("north", createPage("n3"));
    assertThat(client.listPatients("south")).containsExactly("p2", "p4");
  }

  @Test
  void appliesRemovalOfTeamOnlyForUserOfItsCursor() {
    token = createToken("nurse-2", "tablet-1");
    client.startFollowing();
    answerPull("north", ScriptedClientTest.REMOVAL);
    assertThat(transport.getOpen("").getBody()).contains("\"user\":\"nurse-2\"");
    transport.getOpen("").respond(401, "{'code':'unauthenticated'}");
    token = createToken("nurse-1", "tablet-1");
    answerPull("south", ScriptedClientTest.REMOVAL);
    answerPull("south", ScriptedClientTest.REMOVAL);
    transport.getOpen("/v1/teams").respond(200, "{'teams':[]}");
    transport.getOpen("/south/pull").respond(ScriptedClientTest.REMOVAL);
    assertThat(client.listTeams()).containsExactly("north");
  }

  @Test
  void historyChangeProvesNoOwner() {
    token = createToken("nurse-2", "tablet-1");
    client.startFollowing();
    answerPull(
        "north", createPage("x1", new Event.Resync(Event.ResyncReason.HISTORY_CHANGED, null, "")));
    assertThat(transport.getOpen("").getBody()).contains("\"user\":\"nurse-2\"");
  }

  @Test
  void needsConfiguredUserWithoutCursors() {
    client.close();
    executeSql("UPDATE team SET cursor = NULL");
    client = openClient();
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    scheduler.advance(0);
    assertThatThrownBy(() -> sync.getNow(null)).hasMessageContaining("ClientConfig.withUser");
    client.close();
    config = config.withUser("nurse-1");
    client = openClient();
    client.startFollowing();
    transport.getOpen("/v1/teams").respond(200, "{'teams':[]}");
    assertThat(transport.listOpen("/v1/push").get(0).fetchToken()).isEqualTo(token);
  }

  /** A view with the name of a new table makes the migration fail, as a full disk does. */
  @Test
  void readsAndHidesRemovalsWhileMigrationFails() throws IOException {
    Optional<PatientView> expected = client.getPatient("p2");
    client.close();
    extractStore();
    executeSql("CREATE VIEW metadata AS SELECT 1");
    config = config.withUser("nurse-1");
    client = openClient();
    assertThat(client.getPatient("p2").orElseThrow().records())
        .isEqualTo(expected.orElseThrow().records());
    client.startFollowing();
    transport.getOpen("/v1/teams").respond(200, "{'teams':[]}");
    transport.getOpen("/south/pull").respond(createPage("s2", createRemoval("p2")));
    assertThat(client.listPatients("south")).containsExactly("p4");
    assertThatThrownBy(client::close).isInstanceOf(StorageException.class);
    executeSql("DROP VIEW metadata");
    client = openClient();
    assertThat(client.getPatient("p2")).isEmpty();
    assertThat(client.listWrites()).hasSize(5);
  }
}
