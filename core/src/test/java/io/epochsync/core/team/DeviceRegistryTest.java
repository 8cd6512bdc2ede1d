package io.epochsync.core.team;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.page.PullClassifier;
import io.epochsync.core.partition.Reservation;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.testing.CountingQuota;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DeviceRegistryTest {
  private static final String STORE = "store";

  private final TestCluster cluster = new TestCluster();
  private final TestReplica replica = cluster.getLeader(NORTH);
  private final TestReader reader = cluster.createReader(NORTH);
  private List<String> uploadPatients = List.of();

  @Test
  void onlyAnAuthenticCursorConfirmsARemoval() {
    cluster.assignPatient("p1", NORTH);
    recordPull(new StartPosition.Beginning());
    reader.pullAll();
    StartPosition beforePurge = new StartPosition.At(reader.getCursor());
    cluster.purgePatient("p1");

    List.of(
            beforePurge,
            new StartPosition.Beginning(),
            new StartPosition.Head(),
            new StartPosition.Invalid())
        .forEach(this::recordPull);
    assertThat(reloadEpochs()).containsExactly(1L);

    reader.pullAll();
    recordPull(new StartPosition.At(reader.getCursor()));
    recordPull(beforePurge);
    assertThat(reloadEpochs()).containsExactly(2L);
  }

  @Test
  void teamRemovalIsConfirmedOnlyByAnErasedStoreWithoutCursor() {
    cluster.assignPatient("p1", NORTH);
    reader.pullAll();
    StartPosition position = new StartPosition.At(reader.getCursor());
    recordPull(position);
    cluster.setMembership(NORTH, NURSE, false);

    recordPull(position);
    recordPull(new StartPosition.Invalid());
    recordPull(STORE, true, new StartPosition.Beginning());
    recordPull(null, false, new StartPosition.Beginning());
    recordPull("other", false, new StartPosition.Beginning());
    assertThat(reloadEpochs()).containsExactly(1L);
    assertThat(cluster.getTeam(NORTH).getDeviceRegistry().streamDevicesAfter("")).hasSize(1);

    recordPull(new StartPosition.Beginning());
    assertThat(reloadEpochs()).isEmpty();
  }

  @Test
  void lateConfirmationOfATeamRemovalKeepsANewCopyListed() {
    cluster.setMembership(NORTH, NURSE, false);
    DeviceSync confirmation = describePull(STORE, false, new StartPosition.Beginning());
    cluster.setMembership(NORTH, NURSE, true);
    recordPull(new StartPosition.Beginning());

    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(confirmation)));

    assertThat(reloadEpochs()).hasSize(1);
  }

  @Test
  void lateConfirmationKeepsANewCopyListedAfterASecondRevoke() {
    cluster.setMembership(NORTH, NURSE, false);
    DeviceSync confirmation = describePull(STORE, false, new StartPosition.Beginning());
    cluster.setMembership(NORTH, NURSE, true);
    recordPull(new StartPosition.Beginning());
    cluster.setMembership(NORTH, NURSE, false);
    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(confirmation)));
    assertThat(reloadEpochs()).hasSize(1);
  }

  @Test
  void latePullDoesNotListAStoreThatHasErasedItsTeam() {
    recordPull(new StartPosition.Beginning());
    reader.pullAll();
    cluster.setMembership(NORTH, NURSE, false);
    DeviceSync pull = describePull(STORE, false, new StartPosition.At(reader.getCursor()));
    cluster.advanceTime(10);
    recordPull(new StartPosition.Beginning());
    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(pull)));
    assertThat(reloadEpochs()).isEmpty();
  }

  @Test
  void upgradedStoreKeepsTheOtherOldStoresOfItsDeviceListed() {
    reader.pullAll();
    recordPull(null, false, new StartPosition.At(reader.getCursor()));
    recordPull("upgraded", false, new StartPosition.At(reader.getCursor()));
    assertThat(reloadEpochs()).hasSize(2);
  }

  @Test
  void pullWithoutStoreConfirmsNothing() {
    cluster.assignPatient("p1", NORTH);
    recordPull(null, false, new StartPosition.Beginning());
    cluster.purgePatient("p1");
    reader.pullAll();

    recordPull(null, false, new StartPosition.At(reader.getCursor()));

    assertThat(reloadEpochs()).containsExactly(1L);
  }

  @Test
  void cursorOfALostHistoryConfirmsNothing() {
    long index = replica.getPartition().getAppliedIndex();
    cluster.assignPatient("p1", NORTH);
    reader.pullAll();
    cluster.restorePartition(NORTH.partition(), index);

    recordPull(new StartPosition.At(reader.getCursor()));

    assertThat(reloadEpochs()).containsExactly(0L);
  }

  @Test
  void eachStoreConfirmsSeparatelyAndOnlyAfterItsErasure() {
    cluster.assignPatient("p1", NORTH);
    reader.pullAll();
    recordPull("upgraded", false, new StartPosition.At(reader.getCursor()));
    recordPull("new", false, new StartPosition.Beginning());
    cluster.purgePatient("p1");
    reader.pullAll();
    StartPosition afterPurge = new StartPosition.At(reader.getCursor());

    recordPull("upgraded", true, afterPurge);
    assertThat(reloadEpochs()).containsExactly(1L, 1L);
    recordPull("upgraded", false, afterPurge);
    assertThat(reloadEpochs()).containsExactly(1L, 2L);
  }

  @Test
  void keepsThePatientsWithUploadsOfTheHighestConfirmation() {
    cluster.assignPatient("p1", NORTH);
    reader.pullAll();
    StartPosition beforeLoss = new StartPosition.At(reader.getCursor());
    cluster.assignPatient("p1");
    reader.pullAll();
    uploadPatients = List.of("p1");
    recordPull(new StartPosition.At(reader.getCursor()));

    uploadPatients = List.of();
    recordPull(beforeLoss);
    recordPull(STORE, true, new StartPosition.At(reader.getCursor()));
    recordPull(new StartPosition.Beginning());
    assertThat(reloadEpochs()).containsExactly(2L);
    assertThat(hasUpload("p1")).isTrue();

    cluster.setMembership(NORTH, NURSE, false);
    uploadPatients = List.of("p1");
    recordPull(new StartPosition.Beginning());
    assertThat(reloadEpochs()).isEmpty();
    assertThat(hasUpload("p1")).isTrue();
    uploadPatients = List.of();
    recordPull(new StartPosition.Beginning());
    assertThat(hasUpload("p1")).isFalse();
  }

  @Test
  void deviceCannotFillTheRegistryWithStores() {
    IntStream.range(0, 300)
        .forEach(index -> recordPull("store" + index, false, new StartPosition.Beginning()));

    assertThat(reloadEpochs()).hasSize(257);
  }

  @Test
  void storesTheMissingChangeCountOfTheLatestPull() {
    cluster.assignPatient("p1", NORTH);
    recordPull(new StartPosition.Beginning());
    assertThat(reloadRow().missingChangeCount()).isNull();
    reader.pullAll();
    writeChanges(3);
    DeviceSync earlierPull = describePull(STORE, false, new StartPosition.At(reader.getCursor()));
    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(earlierPull)));
    assertThat(reloadRow().missingChangeCount()).isEqualTo(3);

    cluster.advanceTime(10);
    reader.pullAll();
    recordPull(new StartPosition.At(reader.getCursor()));
    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(earlierPull)));
    assertThat(reloadRow().missingChangeCount()).isZero();
  }

  @Test
  void endOfACatchUpIsSignificantButNotEachPageOrPoll() {
    DeviceSync pull = describePull(STORE, false, new StartPosition.Beginning());
    DeviceRegistry registry = cluster.getTeam(NORTH).getDeviceRegistry();
    cluster.commitCommand(
        NORTH.partition(), new Command.RecordPulls(List.of(pull.withMissingChangeCount(9_000L))));
    assertThat(registry.isSignificant(pull.withMissingChangeCount(4_000L))).isFalse();
    assertThat(registry.isSignificant(pull.withMissingChangeCount(20L))).isTrue();

    cluster.commitCommand(
        NORTH.partition(), new Command.RecordPulls(List.of(pull.withMissingChangeCount(20L))));
    assertThat(registry.isSignificant(pull.withMissingChangeCount(0L))).isFalse();
  }

  @Test
  void entriesOfLevel5AndExportsHaveNoMissingChangeCount() {
    DeviceSync plain = describePull(STORE, false, new StartPosition.Beginning());
    DeviceSync counted = plain.withMissingChangeCount(7L);

    assertThat(
            replica
                .getPartition()
                .prepareCommand(
                    new Command.RecordPulls(List.of(counted)),
                    FeatureLevel.ROLLING_UPGRADES,
                    cluster.getTimeMillis(),
                    new Reservation(new CountingQuota()),
                    new Prefetch()))
        .isEqualTo(new Command.RecordPulls(List.of(plain)));
    assertThat(ExportEvent.DeviceStore.ofRow(counted).sync()).isEqualTo(plain);
  }

  private void writeChanges(int count) {
    for (int index = 0; index < count; index++) {
      cluster.writeRecords(
          NORTH, "p1", Operation.create("visit-" + index, TestCluster.createField("note", "text")));
    }
  }

  private DeviceSync reloadRow() {
    reloadEpochs();
    return cluster
        .getTeam(NORTH)
        .getDeviceRegistry()
        .streamDevicesAfter("")
        .findFirst()
        .orElseThrow();
  }

  private void recordPull(StartPosition position) {
    recordPull(STORE, false, position);
  }

  private void recordPull(String store, boolean isErasurePending, StartPosition position) {
    DeviceSync sync = describePull(store, isErasurePending, position);
    if (sync != null) {
      cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(sync)));
    }
  }

  private DeviceSync describePull(String store, boolean isErasurePending, StartPosition position) {
    return PullClassifier.describePull(
        cluster.getLeader(NORTH).getPartition(),
        cluster.getTeam(NORTH),
        new DeviceSync.Sender(NURSE, store, null, isErasurePending, uploadPatients),
        position,
        cluster.getTimeMillis());
  }

  private boolean hasUpload(String patient) {
    return cluster
        .getTeam(NORTH)
        .getDeviceRegistry()
        .streamDevicesAfter("")
        .anyMatch(store -> store.mayHaveUpload(patient));
  }

  private List<Long> reloadEpochs() {
    cluster.getLeader(NORTH).writeCheckpoint();
    cluster.getLeader(NORTH).reloadPartition();
    return cluster
        .getTeam(NORTH)
        .getDeviceRegistry()
        .streamDevicesAfter("")
        .filter(DeviceSync::hasCopy)
        .map(DeviceSync::accessEpoch)
        .toList();
  }
}
