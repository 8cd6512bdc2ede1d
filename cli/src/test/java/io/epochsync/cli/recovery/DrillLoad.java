package io.epochsync.cli.recovery;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyncListener;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Real clients that each create records, and an administrator who keeps a list of access changes.
 * Each record has a new ID, which is also the marker in its value.
 */
final class DrillLoad implements AutoCloseable {
  static final int TEAM_COUNT = 3;
  static final int PATIENT_COUNT = 12;

  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);

  /** One tablet for each team, and a last one in team 0 that is revoked. */
  final List<SyncClient> tablets = new ArrayList<>();

  final List<Write> writes = new ArrayList<>();
  final List<AccessChange> accessChanges = new ArrayList<>();
  final Set<String> appliedKeys = ConcurrentHashMap.newKeySet();

  private final AdminRunner admin;
  private final Random random = new Random(1);

  record Write(String patient, String record, String key) {}

  record AccessChange(Instant completedAt, String command) {}

  DrillLoad(LocalCluster cluster) {
    admin = new AdminRunner("--data-dir", cluster.getOptions().directory().toString());
    for (int team = 0; team < TEAM_COUNT; team++) {
      changeAccess("team create t" + team);
      changeAccess("team grant t" + team + " nurse" + team);
    }
    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      changeAccess("patient assign p" + patient + " t" + patient % TEAM_COUNT);
    }
    for (int index = 0; index <= TEAM_COUNT; index++) {
      String token = cluster.createDeviceToken("nurse" + index % TEAM_COUNT, "tablet" + index);
      SyncClient tablet =
          SyncClient.open(
              ClientConfig.of(cluster.getClientUrls(), () -> token), new MemoryStorage());
      tablet.addListener(
          new SyncListener() {
            @Override
            public void onWriteResolved(LocalWrite write) {
              if (write.result().status() == MutationResult.Status.APPLIED) {
                appliedKeys.add(write.mutation().key());
              }
            }
          });
      tablets.add(tablet);
    }
    syncTablets(tablets);
  }

  List<SyncClient> getActiveTablets() {
    return tablets.subList(0, TEAM_COUNT);
  }

  void changeAccess(String command) {
    admin.runSuccessfully(command);
    accessChanges.add(new AccessChange(Instant.now(), command));
  }

  /** Queues one write for each patient on each active tablet. */
  void queueWrites() {
    for (SyncClient tablet : getActiveTablets()) {
      for (String team : tablet.listTeams()) {
        for (String patient : tablet.listPatients(team)) {
          String record = "r" + writes.size();
          String key =
              tablet.write(
                  Edit.of(
                      patient, Operation.create(record, MarkerScanner.createMarkedField(record))));
          writes.add(new Write(patient, record, key));
        }
      }
    }
  }

  /** Pushes new writes while one of the patients from {@code p4} on gets other teams. */
  void runRound() {
    queueWrites();
    List<CompletableFuture<Void>> syncs = startSyncs(getActiveTablets());
    changeAccess(
        "patient assign p%d t%d t%d"
            .formatted(
                random.nextInt(4, PATIENT_COUNT),
                random.nextInt(TEAM_COUNT),
                random.nextInt(TEAM_COUNT)));
    syncs.forEach(CompletableFuture::join);
  }

  void syncTablets(List<SyncClient> selected) {
    startSyncs(selected).forEach(CompletableFuture::join);
  }

  List<String> listRecords(String patient) {
    return writes.stream()
        .filter(write -> write.patient.equals(patient))
        .map(Write::record)
        .toList();
  }

  @Override
  public void close() {
    tablets.forEach(SyncClient::close);
  }

  private static List<CompletableFuture<Void>> startSyncs(List<SyncClient> selected) {
    return selected.stream().map(tablet -> tablet.sync(SYNC_TIMEOUT)).toList();
  }
}
