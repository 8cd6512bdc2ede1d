package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests that removals and pushes get through while transactions fail. */
final class FullDiskTest extends ScriptedClientTest {

  @Test
  void hidesRemovalsOfAllPagesAndErasesThemOfflineOnceThereIsSpace() {
    storePatients(2);
    disk.maxRowChanges = 0;
    CompletableFuture<Void> sync = startSync();
    ManualTransport.Exchange pull = transport.getOpen(PULL);
    pull.streamPage(new Page(List.of(createRemoval("q0")), "c3", true));
    pull.respond(
        createPage(
            "c4",
            new Event.RemovePatient("q1", Event.RemoveReason.PURGED),
            new Event.RemoveRecord("p1", "visit")));
    assertFailed(sync, "disk is full");
    assertThat(client.listPatients("north")).containsExactly("p1");
    assertThat(client.getPatient("q0")).isEmpty();
    assertThat(client.getPatient("p1").orElseThrow().records()).containsOnlyKeys("chart");
    assertThat(storage.load().copies()).hasSize(3);
    disk.maxRowChanges = Integer.MAX_VALUE;
    scheduler.advance(62_000);
    assertThat(storage.load().copies())
        .extracting(Storage.CopyRow::patient, row -> row.baseBytes() + row.deltaBytes() > 0)
        .containsExactlyInAnyOrder(tuple("p1", true), tuple(LocalStore.hashPatientId("q0"), false));
    assertThat(LocalStore.hashPatientId("q0")).doesNotContain("q0");
    assertThat(storage.load().purges()).hasSize(2);
    assertThat(storage.hasMarker(Storage.Marker.UNSAVED_REMOVALS)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"saved", "restarted", "savedTwice", "unsaved"})
  void resyncsIfRestoreHasLostRemoval(String removalState) {
    storePatients(1);
    receiveRemovalOnFullDisk();
    if (!removalState.equals("unsaved")) {
      freeDisk();
    }
    if (removalState.equals("restarted")) {
      client.close();
      openClient();
    } else if (removalState.equals("savedTwice")) {
      receiveRemovalOnFullDisk();
      freeDisk();
    }

    // The restored team has p1. The removal of another patient must not count as its repetition.
    startSync();
    disk.maxRowChanges = Integer.MAX_VALUE;
    String key = writeNote("q0", 10);
    transport.getOpen(PULL).respond(createPage("c4", createRemoval("other")));
    scheduler.advance(0);

    assertThat(transport.getOpen(PULL).getBody()).doesNotContain("cursor");
    transport
        .getOpen(PULL)
        .respond(createPage("c4", Pages.INITIAL_SYNC, createState("p1", 3), createState("q0", 1)));
    assertThat(client.listPatients("north")).containsExactly("p1", "q0");
    assertThat(storage.load().copies()).hasSize(2);
    assertThat(notifications).filteredOn(text -> text.startsWith("gap ")).hasSize(1);
    assertThat(client.listWrites())
        .singleElement()
        .matches(write -> write.isQueued() && write.mutation().key().equals(key));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCursorIfServerRepeatsRemoval(boolean isSaved) {
    storePatients(1);
    receiveRemovalOnFullDisk();
    if (isSaved) {
      freeDisk();
    }

    CompletableFuture<Void> sync = startSync();
    disk.maxRowChanges = Integer.MAX_VALUE;
    transport.getOpen(PULL).respond(createPage("c3", createRemoval("p1")));

    assertSucceeded(sync);
    assertThat(storage.load().copies()).extracting(Storage.CopyRow::patient).containsExactly("q0");
    assertThat(storage.load().teams().get(0).cursor()).isEqualTo("c3");
  }

  private void receiveRemovalOnFullDisk() {
    disk.maxRowChanges = 0;
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c3", createRemoval("p1")));
    assertFailed(sync, "sync failed");
  }

  private void freeDisk() {
    disk.maxRowChanges = Integer.MAX_VALUE;
    scheduler.advance(62_000);
  }

  @Test
  void hidesRemovalsOfAllPagesWithoutToken() {
    storePatients(3);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).fetchToken();
    disk.maxRowChanges = 0;
    transport.getOpen(PULL).respond(401, "{'code':'unauthenticated'}");
    for (int index = 0; index < 3; index++) {
      ManualTransport.Exchange pull = transport.getOpen(PULL);
      assertThat(pull.getBody()).contains("\"c" + (index + 2) + "\"", "\"device\"");
      assertThat(pull.getBody().contains("isErasurePending")).isEqualTo(index > 0);
      pull.respond(createPage("c" + (index + 3), createRemoval("q" + index)));
    }
    transport.getOpen(PULL).respond(401, "{'code':'unauthenticated'}");

    assertFailed(sync, "sync failed");
    assertThat(client.listPatients("north")).containsExactly("p1");
    assertThat(storage.load().teams().get(0).cursor()).isEqualTo("c2");
  }

  @Test
  void savesPurgeOnCloseOnceThereIsSpace() {
    writePulse(70);
    disk.maxRowChanges = 0;
    startFollowing();
    transport
        .getOpen(PULL)
        .streamPage(createPage("c2", new Event.RemovePatient("p1", Event.RemoveReason.PURGED)));
    disk.maxRowChanges = Integer.MAX_VALUE;
    scheduler.rejectsTasksAfterClose = true;

    client.close();

    assertThat(storage.load().copies()).isEmpty();
  }

  @Test
  void hidesTeamAfterRestartUntilItsRemovalsArriveAgain() {
    storePatients(1);
    disk.maxRowChanges = 0;
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c3", createRemoval("q0")));
    assertThatThrownBy(client::close).isInstanceOf(StorageException.class);
    openClient();
    assertThat(client.listTeams()).isEmpty();
    startFollowing();
    transport.getOpen(PULL).streamPage(createPage("c3", createRemoval("q0")));
    assertThat(client.listPatients("north")).containsExactly("p1");
  }

  @Test
  void keepsExpiredTeamHiddenAfterClockIsSetBackAndRestart() {
    disk.maxRowChanges = 0;
    scheduler.shiftWallClock(Duration.ofDays(8).toMillis());
    assertThat(client.listTeams()).isEmpty();
    scheduler.shiftWallClock(-Duration.ofDays(8).toMillis());
    assertThat(client.listTeams()).isEmpty();
    for (int maxRowChanges : new int[] {0, Integer.MAX_VALUE}) {
      disk.maxRowChanges = maxRowChanges;
      client.close();
      openClient();
      assertThat(client.getPatient("p1")).isEmpty();
    }
    assertThat(storage.hasMarker(Storage.Marker.UNSAVED_REMOVALS)).isFalse();
    storePatients(0);
    assertThat(client.getPatient("p1")).isPresent();
  }

  @Test
  void removesTeamThatIsLargerThanFreeSpace() {
    storePatients(100);
    disk.maxRowChanges = 10;
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(REMOVAL);
    expectRemovalConfirmation();
    assertSucceeded(sync);
    assertThat(storage.load().copies()).isEmpty();
    assertThat(storage.load().teams()).isEmpty();
    assertThat(notifications).contains("notice RemoveTeam");
  }

  @Test
  void pushesAllBatchesWithoutStoringResults() {
    List<String> keys = List.of(writeNote("p1", 100_000), writeNote("p1", 100_000));
    disk.maxRowChanges = 0;
    startFollowing();
    for (String key : keys) {
      assertThat(transport.getOpen(PUSH).getBody()).contains(key);
      transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':4}]}");
    }
    assertThat(client.listWrites()).hasSize(2).allMatch(LocalWrite::isQueued);
    disk.maxRowChanges = Integer.MAX_VALUE;
    scheduler.advance(1000);
    assertThat(client.listWrites()).isEmpty();
    assertThat(transport.listOpen(PUSH)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushesWriteAgainWhoseUnsavedResultIsFromLostHistory(boolean isReplayStoredFirst) {
    transport.history = "0";
    String key = pushWithoutStoringResult();
    transport.history = "a1";
    disk.maxRowChanges = isReplayStoredFirst ? Integer.MAX_VALUE : 0;
    transport.getOpen(PULL).streamPage(createPage("c2", createPulseChange(4, 99)));
    disk.maxRowChanges = Integer.MAX_VALUE;

    measureDelayMillis(PUSH);
    if (!isReplayStoredFirst) {
      assertThat(transport.getOpen(PUSH).request.history()).isEqualTo("0");
      transport.getOpen(PUSH).respond(409, "{'code':'history_changed'}");
    }

    assertThat(transport.getOpen(PUSH).request.history()).isEqualTo("a1");
    assertThat(transport.getOpen(PUSH).getBody()).contains(key, "needsReview");
    assertThat(notifications).doesNotContain("resolved APPLIED");
  }

  @Test
  void checksWriteWhoseVersionArrivedBeforeItsResultWasStored() {
    String key = pushWithoutStoringResult();
    disk.maxRowChanges = Integer.MAX_VALUE;
    transport.getOpen(PULL).streamPage(createPage("c2", createPulseChange(4, 99)));

    measureDelayMillis(STATUS);
    transport.getOpen(STATUS).respond(200, "{'results':[{'status':'unknown'}]}");

    assertThat(transport.getOpen(PUSH).getBody()).contains(key);
  }

  private String pushWithoutStoringResult() {
    startFollowing();
    String key = writePulse(70);
    disk.maxRowChanges = 0;
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':4}]}");
    return key;
  }

  @Test
  void getsRemovalsWithoutConfirmingPurgeThatItCannotErase() {
    storePatients(2);
    disk.failsErasure = true;
    startFollowing();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"isErasurePending\":true");
    transport.getOpen(PULL).streamPage(createPage("c3", new Event.RemoveRecord("p1", "visit")));
    assertThatThrownBy(client::close).isInstanceOf(StorageException.class);
    openClient();
    startFollowing();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c3\"", "\"isErasurePending\":true");
    disk.failsErasure = false;
    for (int count = 0; count < 4; count++) {
      scheduler.advance(15_000);
      transport.getOpen(PULL).streamPage(createPage("c4", createRemoval("q0")));
    }
    assertThat(client.listPatients("north")).containsExactly("p1", "q1");
    assertThat(transport.getOpen(PULL).getBody())
        .contains("\"c4\"")
        .doesNotContain("isErasurePending");
  }

  @Test
  void storageThatFailsToLoadIsClosed() {
    List<String> calls = new ArrayList<>();
    InvocationHandler failingLoad =
        (proxy, method, arguments) -> {
          calls.add(method.getName());
          if (method.getName().equals("load")) {
            throw new StorageException("the file is corrupt", new IOException());
          }
          return method.invoke(storage, arguments);
        };
    Storage broken =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Storage.class}, failingLoad);

    assertThatThrownBy(
            () -> SyncClient.open(config, broken, new ClientRuntime(transport, scheduler, random)))
        .isInstanceOf(StorageException.class);
    assertThat(calls).endsWith("close");
  }

  private void storePatients(int patientCount) {
    CompletableFuture<Void> sync = startSync();
    transport
        .getOpen(PULL)
        .respond(
            createPage(
                "c2",
                IntStream.range(0, patientCount)
                    .mapToObj(index -> createState("q" + index, 1, Operation.create("chart")))
                    .toArray(Event[]::new)));
    assertSucceeded(sync);
  }
}
