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
import io.epochsync.core.store.ObservedStore;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.BundleGroup;
import io.epochsync.core.team.BundlePass;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.StoredBundles;
import io.epochsync.core.team.StoredBundles.Staleness;
import io.epochsync.core.team.Team;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which states are sent as they are stored, and which values those may contain. */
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
  void firstSyncSendsStoredBundlesAndReplaysTheLaterChanges() {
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
  void changesAfterAGrantOutdateNoStoredStateAndHideNoEarlierChange() {
    writeNote("p1", "replaced");
    writeNote("p2", "purged");
    runPass();
    writeNote("p1", "current");
    cluster.setMembership(NORTH, NEW_MEMBER, true);
    writeToAll("third");
    writeToAll("fourth");
    cluster.purgePatient("p2", "chart");

    // The two built states are current, and the others are followed by their changes.
    assertThat(buildFirstSync(NEW_MEMBER))
        .isEqualTo(new BuiltStates(2, Set.of("second", "fourth")));
    assertThat(describeEvents(new TestReader(cluster, NORTH, NEW_MEMBER).pullAll()))
        .contains("state p1 v6", "state p3 v2", "change p3 v3", "change p3 v4");
  }

  @Test
  void gapBeforeOneGrantHidesNoChangeFromALaterMember() {
    runPass();
    cluster.setMembership(NORTH, NEW_MEMBER, true);
    writeNote("p1", "replaced");
    writeNote("p1", "current");
    Author laterMember = new Author("later", "tablet");
    cluster.setMembership(NORTH, laterMember, true);
    assertThat(buildFirstSync(laterMember))
        .isEqualTo(new BuiltStates(1, Set.of("second", "current")));

    writeNote("p1", "last");
    assertThat(buildFirstSync(laterMember)).isEqualTo(new BuiltStates(1, Set.of("second", "last")));
  }

  @Test
  void scanThatMovesToAReplicaWithOlderBundlesUsesThem() {
    TestReplica follower = createFollowerWithOlderBundles();
    startScanOnLeader(reader);
    StartPosition position = new StartPosition.At(reader.getCursor());

    assertThat(buildStates(follower, NURSE, position))
        .isEqualTo(new BuiltStates(0, Set.of("second")));
    reader.startPull(follower).finishPage();
    reader.pullAll();
    assertThat(IntStream.range(0, PATIENT_COUNT))
        .allMatch(
            index -> reader.getRecords("p" + index).get("chart").get("note").contains("fourth"));
  }

  @Test
  void scanOfALaterMemberDoesNotReturnToBundlesFromBeforeItsGrant() {
    TestReplica follower = createFollowerWithOlderBundles();
    cluster.setMembership(NORTH, NEW_MEMBER, true);
    TestReader other = new TestReader(cluster, NORTH, NEW_MEMBER);
    startScanOnLeader(other);
    follower.applyLog();

    assertThat(buildStates(follower, NEW_MEMBER, new StartPosition.At(other.getCursor())).markers)
        .containsExactly("fourth");
    assertThat(describeEvents(other.startPull(follower).finishPage().events()))
        .noneMatch(event -> event.startsWith("change"));
  }

  @Test
  void grantMakesAPassDueOnlyIfMostStoredStatesPrecedeIt() {
    StoredBundles bundles = cluster.getTeam(NORTH).getBundles();
    runPass();
    writeNote("p1", "third");
    cluster.setMembership(NORTH, NEW_MEMBER, true);
    assertThat(bundles.isPassDue(Staleness.SEVERE)).isFalse();

    writeToAll("third");
    cluster.setMembership(NORTH, new Author("third", "tablet"), true);
    assertThat(bundles.isPassDue(Staleness.SEVERE)).isTrue();
  }

  @Test
  void firstSyncAfterAnImportSendsTheImagesAndReplaysTheFeed() {
    leader.writeCheckpoint();

    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(0, Set.of()));
    assertThat(describeEvents(reader.pullAll()))
        .filteredOn(event -> event.contains(" p1 "))
        .containsExactly("state p1 v0", "change p1 v1", "change p1 v2");
  }

  @Test
  void purgedRecordLeavesItsStoredAndItsCachedBundle() {
    cluster.writeRecords(NORTH, "p1", Operation.create("visit", createMarkedField("purged")));
    runPass();
    assertThat(buildFirstSync(NURSE).markers).contains("purged");
    reader.pullAll();

    cluster.purgePatient("p1", "visit");

    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(1, Set.of("second")));
    assertThat(describeEvents(cluster.createReader(NORTH).pullAll())).contains("state p1 v4");
  }

  @Test
  void keyOfABuildFromBeforeAPurgeMatchesNoLaterBuild() {
    cluster.writeRecords(NORTH, "p1", Operation.create("visit", createMarkedField("purged")));
    runPass();
    List<SharedBuild<Payload>> earlier = planStates(leader, NURSE, new StartPosition.Beginning());

    cluster.purgePatient("p1", "visit");

    assertThat(planStates(leader, NURSE, new StartPosition.Beginning()))
        .extracting(SharedBuild::getKey)
        .filteredOn(key -> earlier.stream().noneMatch(build -> build.getKey().equals(key)))
        .hasSize(1);
  }

  @Test
  void removedPatientIsLeftOutOfItsStoredBundleWithoutABuild() {
    // The row has the key of the group's last patient, whose removal would hide it.
    String patient =
        BundleGroup.readGroup(cluster.getTeam(NORTH).streamCopiesAfter("p2").iterator())
            .copies()
            .reversed()
            .get(1)
            .getPatient();
    writeNote(patient, "removed");
    runPass();

    cluster.assignPatient(patient, SOUTH);

    assertThat(buildFirstSync(NURSE)).isEqualTo(new BuiltStates(0, Set.of("second")));
    assertThat(describeEvents(reader.pullAll())).hasSize(PATIENT_COUNT);
  }

  @Test
  void returnedPatientDoesNotGetTheStoredStateOfItsFormerAdmission() {
    writeNote("p1", "replaced");
    runPass();
    cluster.assignPatient("p1", SOUTH);
    cluster.writeRecords(SOUTH, "p1", Operation.update("chart", createMarkedField("returned")));
    cluster.assignPatient("p1", NORTH);
    // For this member, a late arrival is part of a bundle.
    IntStream.rangeClosed(0, PATIENT_COUNT).forEach(_ -> writeNote("p2", "second"));
    cluster.setMembership(NORTH, NEW_MEMBER, true);

    for (Author author : List.of(NURSE, NEW_MEMBER)) {
      assertThat(buildFirstSync(author).markers).containsExactly("returned", "second");
    }
  }

  @Test
  void sweepDeletesTheBundlesAndDropsThoseOfARunningStep() {
    writeNote("p1", "purged");
    runPass();
    Team team = cluster.getTeam(NORTH);
    cluster.purgePatient("p1");
    team.startScrub();
    leader.writeCheckpoint();
    assertThat(findBundleMarkers()).isEmpty();

    BundlePass pass = team.getBundles().startPass();
    BundlePass.Step step = pass.planStep();
    List<Payload> payloads = step.buildBundles(leader.getStore());
    team.startScrub();
    pass.finishStep(step, payloads);
    leader.writeCheckpoint();
    assertThat(findBundleMarkers()).isEmpty();

    runPass();
    assertThat(findBundleMarkers()).containsExactly("second");
  }

  @Test
  void pagesThatShrinkUnderLoadHaveTheSameBundles() {
    runPass();
    StartPosition start = new StartPosition.Beginning();
    PagePlanner.Budget shrunk =
        new PagePlanner.Budget(1, Limits.DEFAULT_PAGE_BYTES, SizeEstimator.BINARY, true);

    PagePlan plan =
        new PagePlanner(leader.getPartition(), cluster.getTeam(NORTH), NURSE, shrunk)
            .planPage(start);

    assertThat(plan.scope().patients()).hasSizeGreaterThan(1);
    assertThat(((PagePlan.SharedFrame) plan.parts().getLast()).payload().getKey())
        .isEqualTo(planStates(leader, NURSE, start).getFirst().getKey());
  }

  @Test
  void smallPagesTakePartsOfTheStoredBundles() {
    runPass();
    writeNote("p1", "third");
    reader.setPageBytes(500);

    assertThat(describeEvents(reader.pullAll()))
        .hasSize(2 + PATIENT_COUNT)
        .doesNotHaveDuplicates()
        .contains("state p1 v2", "change p1 v3");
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
  void readersShareTheBundleOfTheArrivalsThatBothLack() {
    reader.pullAll();
    StartPosition earlier = new StartPosition.At(reader.getCursor());
    admitPatients("first", 3);
    reader.pullAll();
    StartPosition later = new StartPosition.At(reader.getCursor());
    admitPatients("second", 25);
    writeNote("second10", "later");
    leader.writeCheckpoint();

    // The epochs from 609 to 624 are a whole window.
    List<SharedBuild<Payload>> builds = planStates(leader, NURSE, later);
    assertThat(builds).hasSize(5 + 1 + 4);
    SharedBuild<Payload> other = planStates(leader, NURSE, earlier).get(3 + 5);
    assertThat(other.getKey()).isEqualTo(builds.get(5).getKey());
    assertThat(other.createJob(null).stamp()).isEqualTo(builds.get(5).getRequiredStamp());
    assertThat(buildStates(leader, NURSE, later)).isEqualTo(new BuiltStates(0, Set.of()));
    assertThat(describeEvents(reader.pullAll()))
        .hasSize(2 * 25 + 1)
        .containsSubsequence(
            "resync second10 ACCESS_GAINED", "state second10 v0", "change second10 v1");
  }

  @Test
  void cachedBundleOfArrivalsIsNotSentAfterARemovalOrForALaterOffset() {
    reader.pullAll();
    StartPosition start = new StartPosition.At(reader.getCursor());
    admitPatients("gained", 30);
    writeNote("gained11", "truncated");
    assertThat(describeEvents(reader.pullAll())).contains("state gained10 v0");

    cluster.assignPatient("gained10", SOUTH);
    assertThat(pullFrom(start))
        .contains("state gained11 v0")
        .noneMatch(event -> event.startsWith("state gained10 "));

    cluster.truncateFeed(NORTH);
    assertThat(pullFrom(start)).contains("state gained11 v1");
  }

  @Test
  void resyncBehindTheHorizonSkipsNoChangeThatTheBundleLacks() {
    reader.pullAll();
    runPass();
    writeNote("p1", "truncated");
    writeNote("p10", "truncated");
    cluster.truncateFeed(NORTH);

    assertThat(describeEvents(reader.pullAll()))
        .containsExactly("resync TOMBSTONE_HORIZON_PASSED", "state p1 v3", "state p10 v3");
  }

  @Test
  void passIsDueBeforeTheReplayOutweighsTheStates() {
    StoredBundles bundles = cluster.getTeam(NORTH).getBundles();
    runPass();
    assertThat(bundles.isPassDue(Staleness.MODERATE)).isFalse();

    overwriteHotPatient(1_000);
    assertThat(bundles.isPassDue(Staleness.MODERATE)).isTrue();
    assertThat(bundles.isPassDue(Staleness.SEVERE)).isFalse();

    overwriteHotPatient(1_000);
    assertThat(bundles.isPassDue(Staleness.SEVERE)).isTrue();
    assertThat(describeEvents(reader.pullAll())).contains("state p2 v2", "change p1 v3");

    overwriteHotPatient(2_000);
    assertThat(describeEvents(cluster.createReader(NORTH).pullAll()))
        .hasSize(1 + PATIENT_COUNT)
        .contains("state p1 v4002");
  }

  private TestReplica createFollowerWithOlderBundles() {
    TestReplica follower = cluster.createReplica(NORTH.partition());
    follower.writeCheckpoint();
    follower.runBundlePass(follower.getPartition().findTeam(NORTH.name()));
    writeToAll("third");
    writeToAll("fourth");
    follower.applyLog();
    follower.writeCheckpoint();
    runPass();
    return follower;
  }

  private static void startScanOnLeader(TestReader scanningReader) {
    scanningReader.setPageBytes(2_000);
    scanningReader.pullPage();
    scanningReader.setPageBytes(Limits.DEFAULT_PAGE_BYTES);
    assertThat(scanningReader.getCursor().scan()).isNotNull();
  }

  private void admitPatients(String prefix, int count) {
    IntStream.range(0, count).forEach(index -> cluster.assignPatient(prefix + index, NORTH));
    leader.writeCheckpoint();
  }

  private List<String> pullFrom(StartPosition start) {
    TestReader other = cluster.createReader(NORTH);
    other.setPosition(start);
    return describeEvents(other.pullAll());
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
    leader.writeCheckpoint();
    leader.runBundlePass(cluster.getTeam(NORTH));
    leader.writeCheckpointWithoutFlush();
  }

  private Set<String> findBundleMarkers() {
    return MarkerScanner.findMarkers(
        sink ->
            leader
                .getStore()
                .scanPrefix(Table.STATE_BUNDLE.getPrefix(), (_, value) -> sink.accept(value)));
  }

  private BuiltStates buildFirstSync(Author author) {
    return buildStates(leader, author, new StartPosition.Beginning());
  }

  private BuiltStates buildStates(TestReplica replica, Author author, StartPosition start) {
    int[] scanCount = {0};
    Store store = new ObservedStore(replica.getStore(), () -> scanCount[0]++, _ -> {});
    Set<String> markers = new TreeSet<>();
    for (SharedBuild<Payload> build : planStates(replica, author, start)) {
      Payload payload = build.createJob(null).work().apply(store);
      markers.addAll(MarkerScanner.findMarkers(payload.toArray()));
    }
    return new BuiltStates(scanCount[0], markers);
  }

  private List<SharedBuild<Payload>> planStates(
      TestReplica replica, Author author, StartPosition start) {
    Team team = replica.getPartition().findTeam(NORTH.name());
    PagePlanner.Budget budget =
        new PagePlanner.Budget(
            Limits.DEFAULT_PAGE_BYTES, Limits.DEFAULT_PAGE_BYTES, SizeEstimator.BINARY, true);
    return new PagePlanner(replica.getPartition(), team, author, budget)
        .planPage(start).parts().stream()
            .flatMap(
                part ->
                    part instanceof PagePlan.SharedFrame frame && frame.type() != Frame.Type.CHANGES
                        ? Stream.of(frame.payload())
                        : Stream.empty())
            .toList();
  }
}
