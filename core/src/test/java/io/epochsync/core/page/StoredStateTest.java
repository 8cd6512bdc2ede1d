package io.epochsync.core.page;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static io.epochsync.core.testing.TestReader.describeEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.Author;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.ObservedStore;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.FoldPass;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which states are sent as their images are stored, and which values those may contain. */
final class StoredStateTest {
  private static final int PATIENT_COUNT = 600;
  private static final Author NEW_MEMBER = new Author("colleague", "tablet");

  private final TestCluster cluster = new TestCluster();
  private final TestReader reader = cluster.createReader(NORTH);
  private final TestReplica leader = cluster.getLeader(NORTH);

  /** The states of a page, built without a cache. */
  private record BuiltStates(int scanCount, Set<String> markers) {}

  @BeforeEach
  void createPatients() {
    IntStream.range(0, PATIENT_COUNT).forEach(index -> cluster.assignPatient("p" + index, NORTH));
    leader.writeCheckpoint();
    writeToAll("first");
    writeToAll("second");
  }

  @Test
  void firstSyncSendsFoldedImagesAndReplaysTheLaterChanges() {
    leader.writeCheckpoint();
    assertThat(buildFirstSync(NURSE).scanCount).isEqualTo(PATIENT_COUNT);
    runPass();
    writeNote("p1", "third");
    leader.writeCheckpoint();
    leader.reloadPartition();

    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(0, Set.of("second")));
    assertThat(describeEvents(reader.pullAll()))
        .filteredOn(event -> event.contains(" p1 "))
        .containsExactly("state p1 v2", "change p1 v3");
    assertThat(reader.getRecords("p1").get("chart").get("note")).contains("third");
  }

  @Test
  void laterMemberGetsNoValueThatWasReplacedOrDeletedBeforeItsGrant() {
    writeNote("p1", "replaced");
    writeNote("p2", "deleted");
    runPass();
    writeNote("p1", "current");
    cluster.writeRecords(NORTH, "p2", Operation.delete("chart"));
    cluster.setMembership(NORTH, NEW_MEMBER, true);
    // This leaves the stored images in the cache.
    assertThat(describeEvents(reader.pullAll())).contains("state p1 v3", "state p2 v3");

    assertThat(buildFirstSync(NEW_MEMBER))
        .isEqualTo(new BuiltStates(2, Set.of("second", "current")));
    assertThat(describeEvents(new TestReader(cluster, NORTH, NEW_MEMBER).pullAll()))
        .contains("state p1 v4", "state p2 v4")
        .noneMatch(event -> event.startsWith("change"));
  }

  @Test
  void imageWithAPurgedRecordIsNotSentBeforeOrWhileItIsRewritten() {
    cluster.writeRecords(NORTH, "p1", Operation.create("visit", createMarkedField("purged")));
    runPass();
    assertThat(buildFirstSync(NURSE).markers).contains("purged");

    cluster.purgePatient("p1", "visit");
    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(1, Set.of("second")));

    leader.getPartition().getSegments().requestFlush();
    Checkpoint checkpoint = leader.getPartition().captureCheckpoint();
    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(1, Set.of("second")));

    checkpoint.write(leader.getStore());
    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(0, Set.of("second")));
  }

  @Test
  void gainedPatientArrivesFoldedOnEveryReplica() {
    reader.pullAll();
    cluster.assignPatient("moved", SOUTH);
    cluster.writeRecords(SOUTH, "moved", Operation.create("chart", createMarkedField("replaced")));
    cluster.getLeader(SOUTH).writeCheckpoint();
    cluster.writeRecords(SOUTH, "moved", Operation.update("chart", createMarkedField("arrived")));
    cluster.assignPatient("moved", NORTH);
    writeNote("moved", "later");
    TestReplica follower = cluster.createReplica(NORTH.partition());
    follower.writeCheckpoint();
    follower.reloadPartition();

    assertThat(buildStates(follower, NURSE, new StartPosition.At(reader.getCursor())))
        .isEqualTo(new BuiltStates(0, Set.of("arrived")));
    assertThat(describeEvents(reader.startPull(follower).finishPage().events()))
        .containsExactly("resync moved ACCESS_GAINED", "state moved v2", "change moved v3");
  }

  @Test
  void resyncBehindTheHorizonSkipsNoChangeThatTheImageLacks() {
    reader.pullAll();
    runPass();
    writeNote("p1", "truncated");
    cluster.truncateFeed(NORTH);

    assertThat(describeEvents(reader.pullAll()))
        .containsExactly("resync TOMBSTONE_HORIZON_PASSED", "state p1 v3");
  }

  @Test
  void passIsDueBeforeTheReplayOutweighsTheStates() {
    runPass();
    assertThat(cluster.getTeam(NORTH).isFoldPassDue()).isFalse();
    // A long feed, of which the later changes are a small part.
    IntStream.range(0, 20).forEach(_ -> writeToAll("second"));
    runPass();

    overwriteHotPatient(1_000);
    assertThat(cluster.getTeam(NORTH).isFoldPassDue()).isTrue();
    assertThat(describeEvents(reader.pullAll())).contains("state p1 v22");

    overwriteHotPatient(2_000);
    assertThat(describeEvents(cluster.createReader(NORTH).pullAll()))
        .hasSize(1 + PATIENT_COUNT)
        .contains("state p1 v3022");
  }

  @Test
  void restartAfterAPassBuffersNoFoldedEntryAgain() {
    leader.writeCheckpointWithoutFlush();
    runPass();
    leader.reloadPartition();
    writeNote("p1", "third");
    leader.writeCheckpoint();
    cluster.truncateFeed(NORTH);

    assertThat(describeEvents(reader.pullAll())).contains("state p1 v3");
  }

  private void overwriteHotPatient(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      cluster.writeRecords(
          NORTH, "p1", Operation.update("chart", createField("note", "x".repeat(400))));
    }
  }

  private void writeToAll(String marker) {
    IntStream.range(0, PATIENT_COUNT).forEach(index -> writeNote("p" + index, marker));
  }

  private void writeNote(String patient, String marker) {
    cluster.writeRecords(NORTH, patient, Operation.create("chart", createMarkedField(marker)));
  }

  private void runPass() {
    assertThat(cluster.getTeam(NORTH).isFoldPassDue()).isTrue();
    FoldPass pass = cluster.getTeam(NORTH).startFoldPass();
    for (boolean isLast = false; !isLast; ) {
      FoldPass.Step step = pass.planStep();
      pass.requestFolds(step);
      leader.writeCheckpointWithoutFlush();
      isLast = step.isLast();
    }
  }

  private BuiltStates buildFirstSync(Author author) {
    return buildStates(leader, author, new StartPosition.Beginning());
  }

  private BuiltStates buildStates(TestReplica replica, Author author, StartPosition start) {
    Team team = replica.getPartition().findTeam(NORTH.name());
    PagePlanner.Budget budget =
        new PagePlanner.Budget(
            Limits.DEFAULT_PAGE_BYTES, Limits.DEFAULT_PAGE_BYTES, SizeEstimator.BINARY);
    List<PagePlan.Part> parts =
        new PagePlanner(replica.getPartition(), team, author, budget).planPage(start).parts();
    int[] scanCount = {0};
    Store store = new ObservedStore(replica.getStore(), () -> scanCount[0]++, _ -> {});
    Set<String> markers = new TreeSet<>();
    for (PagePlan.Part part : parts) {
      if (part instanceof PagePlan.SharedFrame frame
          && frame.payload() instanceof StateBuild build) {
        Payload payload = build.createJob(null).work().apply(store);
        markers.addAll(MarkerScanner.findMarkers(payload.toArray()));
      }
    }
    return new BuiltStates(scanCount[0], markers);
  }
}
