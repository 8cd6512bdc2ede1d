package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PurgeCheck;
import io.epochsync.client.store.ReplayState;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tests what the shared fixtures cannot: long queues, replays by the uploader, and old writes. */
final class DependencyTest extends ScriptedClientTest {
  @Test
  void keepsAfterShortInLongQueue() {
    PatientView form = client.getPatient("p1").orElseThrow();
    for (int pulse = 0; pulse < 3000; pulse++) {
      client.write(form.createEdit(createPulseUpdate(pulse)));
      writePulse(pulse);
    }
    List<LocalWrite> writes = client.listWrites();
    for (int index = 1; index < writes.size(); index++) {
      assertThat(listDependencyKeys(writes.get(index)))
          .containsExactly(writes.get(index - 1).mutation().key());
    }
    assertThat(getPulse()).isEqualTo("2999");
  }

  @Test
  void extendsOverlayInsteadOfRebuildingIt() {
    try (OfflineClient offline = new OfflineClient(storage, scheduler)) {
      Overlay overlay = offline.reader.getOverlay("p1");
      offline.queue.enqueue(Edit.of("p1", createPulseUpdate(70)));
      offline.queue.enqueue(Edit.of("p2", createPulseUpdate(71)));
      offline.queue.enqueue(Edit.of("p1", createPulseUpdate(72)));
      assertThat(offline.reader.getOverlay("p1")).isSameAs(overlay);
      assertThat(overlay.getShownWrites()).hasSize(2);
    }
  }

  @Test
  void formSurvivesRestartOnlyWithoutSavesInBetween() {
    PatientView form = client.getPatient("p1").orElseThrow();
    restartClient();
    String key = client.write(form.createEdit(createPulseUpdate(70)));
    restartClient();
    client.write(form.createEdit(createPulseUpdate(71)));
    assertThat(listDependencyKeys(client.listWrites().get(0))).isEmpty();
    assertThat(listDependencyKeys(client.listWrites().get(1))).hasSize(1).doesNotContain(key);
  }

  @Test
  void doesNotTrustFormWhoseSavesWereEvicted() {
    PatientView form = client.getPatient("p1").orElseThrow();
    writePulse(70);
    for (int index = 0; index < DependencyTracker.CAPACITY; index++) {
      client.write(Edit.of("p2", Operation.create("visit-" + index)));
    }
    client.write(form.createEdit(createPulseUpdate(71)));
    assertThat(getPulse()).isEqualTo("70");
  }

  @Test
  void refusesBaseOfAnotherPatient() {
    ViewVersion version = client.getPatient("p1").orElseThrow().version();
    assertThatThrownBy(() -> Edit.of("p2", createPulseUpdate(70)).withBaseVersion(version))
        .hasMessage("baseVersion is of patient p1, expected p2");
  }

  @Test
  void pushesLostDependencyAgainBeforeSyncCompletes() {
    String firstKey = writePulse(70);
    startFollowing();
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':4}]}");
    client.stopFollowing();
    String secondKey = writePulse(71);
    CompletableFuture<Void> sync = startSync();
    assertThat(transport.getOpen(PUSH).getBody()).contains("\"version\":4");
    transport
        .getOpen(PUSH)
        .respond(200, "{'results':[{'status':'retry','reason':'dependency_lost'}]}");
    measureDelayMillis(PUSH);
    assertThat(transport.getOpen(PUSH).getBody()).contains(firstKey).doesNotContain("\"version\"");
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':6}]}");
    assertThat(transport.getOpen(PUSH).getBody()).contains(secondKey, "\"version\":6");
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'applied','version':7}]}");
    transport.getOpen(PULL).respond(createPage("c1"));
    transport
        .getOpen(PULL)
        .respond(createPage("c2", Pages.createState("p1", 7, Operation.create("chart"))));
    transport
        .getOpen(STATUS)
        .respond(
            200, "{'results':[{'status':'applied','version':6},{'status':'applied','version':7}]}");
    assertSucceeded(sync);
    assertThat(storage.load().writes()).hasSize(2).allMatch(LocalWrite::isRetained);
  }

  @Test
  void hidesOldWriteBehindHeldOneAndStatesAfterWhenThatIsLost() {
    client.close();
    storeOldWrite(1, MutationResult.refused(MutationResult.Reason.CONFLICT));
    storeOldWrite(2, MutationResult.refused(MutationResult.Reason.CONFLICT));
    storeOldWrite(3, null);
    openClient();
    assertThat(getPulse()).isEqualTo("60");
    startFollowing();
    transport
        .getOpen(STATUS)
        .respond(200, "{'results':[{'status':'unknown'},{'status':'unknown'}]}");
    List<LocalWrite> writes = client.listWrites();
    assertThat(writes).allMatch(LocalWrite::isQueued);
    assertThat(listDependencyKeys(writes.get(0))).isEmpty();
    assertThat(listDependencyKeys(writes.get(1))).containsExactly(writes.get(0).mutation().key());
  }

  @Test
  void wipeNeedsForceForWriteThatEarlierReleaseDiscarded() {
    client.close();
    storeOldWrite(1, MutationResult.refused(MutationResult.Reason.DISCARDED));
    openClient();
    assertThatThrownBy(() -> client.wipe(false)).isInstanceOf(SyncException.class);
  }

  /** Stores a write without {@code after}, as an earlier release did. */
  private void storeOldWrite(int sequence, MutationResult result) {
    String key = "01a31893-000" + sequence + "-7000-8000-000000000000";
    Mutation mutation =
        new Mutation(
            key, "p1", Operations.of(createPulseUpdate(sequence)), 3, "north", true, false);
    storage.putWrite(
        new LocalWrite(
            sequence,
            mutation,
            result,
            List.of(),
            false,
            ReplayState.INITIAL,
            PurgeCheck.NONE,
            null));
  }

  private void restartClient() {
    client.close();
    openClient();
  }

  private static List<String> listDependencyKeys(LocalWrite write) {
    return write.mutation().after().stream().map(Dependency::key).toList();
  }
}
