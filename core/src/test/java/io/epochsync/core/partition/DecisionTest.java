package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.Decision;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.testing.CountingQuota;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's decisions hold exactly if the state that they assume comes about. */
final class DecisionTest {
  private static final Author DOCTOR = new Author("doctor", "tablet");
  private static final WriteOutcome REROUTE = new WriteOutcome.Reroute();

  private final TestCluster cluster = new TestCluster();
  private final CountingQuota quota = new CountingQuota();

  DecisionTest() {
    cluster.setMembership(NORTH, NURSE, true);
    cluster.setMembership(NORTH, DOCTOR, true);
    cluster.assignPatient("p1", NORTH);
  }

  @Test
  void decisionsBuildOnThoseThatAreNotAppliedYet() {
    List<Command> commands =
        List.of(
            decideWrite(NURSE, "a", 0), decideWrite(NURSE, "a", 0), decideWrite(DOCTOR, "b", 0));

    assertThat(commands)
        .map(this::commitWrite)
        .containsExactly(
            createApplied(1, false), createApplied(1, true), createRefused(Reason.CONFLICT));
  }

  @Test
  void followerAppliesADecisionWithoutReadingThePatient() {
    commitWrite(decideWrite(NURSE, "a", 0));

    PatientCopy copy =
        cluster.createReplica(NORTH.partition()).getPartition().findCopy("north", "p1");
    assertThat(copy.getVersion()).isEqualTo(1);
    assertThat(copy.hasView()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerWithAViewDecidesWithoutALoad(boolean isFlushed) {
    TestReplica follower = cluster.createReplica(NORTH.partition());
    Partition partition = follower.getPartition();
    WriteView view = partition.findCopy("north", "p1").getView();
    commitWrite(decideWrite(NURSE, createKey(0), 0));
    follower.applyLog();
    if (isFlushed) {
      follower.writeCheckpoint();
    }

    Command decided = decideWrite(follower, DOCTOR, createKey(1), 0, new Reservation(quota));

    assertThat(partition.findCopy("north", "p1").getView()).isSameAs(view);
    assertThat(commitWrite(decided)).isEqualTo(createRefused(Reason.CONFLICT));
  }

  @Test
  void duplicateOfAWriteThatWasNeverProposedIsNotAcknowledged() {
    decideWrite(NURSE, "a", 0);

    assertThat(commitWrite(decideWrite(NURSE, "a", 0))).isEqualTo(REROUTE);
    assertThat(commitWrite(decideWrite(NURSE, "a", 0))).isEqualTo(createApplied(1, false));
  }

  @Test
  void refusedProposalLeavesNoPendingEntryAndCancelsNoEarlierOne() {
    Command earlier = decideWrite(NURSE, "a", 0);
    Reservation refused = new Reservation(quota);
    decideWrite(DOCTOR, "b", 0, refused);
    assertThat(quota.getUsedCount()).isEqualTo(1);

    refused.cancelDecisions();

    assertThat(quota.getUsedCount()).isZero();
    assertThat(commitWrite(earlier)).isEqualTo(createApplied(1, false));
    assertThat(cluster.getTeam(NORTH).findCopy("p1").hasView()).isFalse();
    assertThat(commitWrite(decideWrite(DOCTOR, "b", 1))).isEqualTo(createApplied(2, false));
  }

  @Test
  void canceledHoldReturnsItsQuota() {
    commitWrite(decideWrite(NURSE, "a", 0));
    Reservation reservation = new Reservation(quota);
    Command hold = decideWrite(DOCTOR, "b", 0, reservation);
    cluster.setMembership(NORTH, DOCTOR, false);
    assertThat(quota.getUsedCount()).isEqualTo(1);

    reservation.releaseUnusedQuota(cluster.commitCommand(NORTH.partition(), hold));

    assertThat(quota.getUsedCount()).isZero();
  }

  @Test
  void revokeCancelsTheDependentDecisionsAndNoLaterOne() {
    Command revoked = decideWrite(NURSE, "a", 0);
    Command dependent = decideWrite(DOCTOR, "b", 0);
    cluster.setMembership(NORTH, NURSE, false);

    assertThat(commitWrite(revoked)).isEqualTo(REROUTE);
    Command later = decideWrite(DOCTOR, "c", 0);
    assertThat(commitWrite(dependent)).isEqualTo(REROUTE);
    assertThat(commitWrite(later)).isEqualTo(createApplied(1, false));
  }

  @Test
  void revokeCancelsADecisionAfterARestart() {
    Command revoked = decideWrite(NURSE, createKey(0), 0);
    cluster.setMembership(NORTH, NURSE, false);
    cluster.getLeader(NORTH).writeCheckpoint();
    cluster.getLeader(NORTH).reloadPartition();

    assertThat(commitWrite(revoked)).isEqualTo(REROUTE);
  }

  @Test
  void viewOfAFollowerKnowsTheKeysAndFieldsOfItsLeader() {
    TestReplica follower = cluster.createReplica(NORTH.partition());
    follower.getPartition().findCopy("north", "p1").getView();
    commitWrite(decideWrite(NURSE, createKey(0), 0));
    follower.applyLog();

    assertThat(commitWrite(decideWrite(follower, NURSE, createKey(0), 0, new Reservation(quota))))
        .isEqualTo(createApplied(1, true));
    assertThat(commitWrite(decideWrite(follower, DOCTOR, createKey(1), 0, new Reservation(quota))))
        .isEqualTo(createRefused(Reason.CONFLICT));
  }

  @Test
  void appliesTheDecisionsThatFeatureLevelTwoLogged() {
    Mutation mutation = Mutation.of(createKey(0), "p1", Operations.of(Operation.create("chart")));
    Command.Push push =
        new Command.Push("north", NURSE, new Authority.AsMember(), List.of(mutation, mutation));
    List<Decision> decisions = List.of(new Decision.Apply(0, new byte[0]), new Decision.Skip());
    long index = cluster.getLeader(NORTH).getPartition().getAppliedIndex();
    cluster.setFeatureLevel(FeatureLevel.CHECKED_WRITES);

    var result =
        (CommandResult.Written)
            cluster.commitCommand(
                NORTH.partition(),
                new Command.DecidedPush(push, decisions, index, cluster.getTimeMillis()));

    assertThat(result.outcomes()).containsExactly(createApplied(1, false), REROUTE);
  }

  @Test
  void purgeCancelsADecision() {
    Command write = decideWrite(NURSE, "a", 0);
    cluster.purgePatient("p1", "chart");

    assertThat(commitWrite(write)).isEqualTo(REROUTE);
  }

  @Test
  void decisionDoesNotHoldForAPatientThatHasLeftAndReturned() {
    Command write = decideWrite(DOCTOR, "a", 0);
    cluster.assignPatient("p1", TestCluster.SOUTH);
    cluster.writeRecords(TestCluster.SOUTH, "p1", Operation.create("chart", Field.of("dose", "1")));
    cluster.assignPatient("p1", NORTH);

    assertThat(commitWrite(write)).isEqualTo(REROUTE);
  }

  @Test
  void trimmedIndexStillFindsOldKeysAndConflicts() {
    String oldKey = createKey(0);
    commitWrite(decideWrite(NURSE, oldKey, 0));
    for (int index = 1; index < 200; index++) {
      Operations operations = Operations.of(Operation.update("chart", Field.of("f" + index, "1")));
      cluster.writeMutation(NORTH, NURSE, Mutation.of(createKey(index), "p1", operations));
    }
    cluster.getLeader(NORTH).trimCaches();

    assertThat(cluster.getTeam(NORTH).findCopy("p1").getView().getIndex().hasStampsAfter(1))
        .isFalse();
    assertThat(commitWrite(decideWrite(NURSE, oldKey, 0))).isEqualTo(createApplied(1, true));
    assertThat(commitWrite(decideWrite(DOCTOR, "b", 0))).isEqualTo(createRefused(Reason.CONFLICT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexKeepsOnlyTheStampsOfTheLastDays(boolean isLoadedAgain) {
    int writesPerDay = 30;
    for (int index = 0; index < 13 * writesPerDay; index++) {
      cluster.advanceTime(86_400_000 / writesPerDay);
      Operations operations = Operations.of(Operation.create("chart", Field.of("f" + index, "1")));
      cluster.writeMutation(NORTH, NURSE, Mutation.of(createKey(0), "p1", operations));
    }
    PatientCopy copy = cluster.getTeam(NORTH).findCopy("p1");
    if (isLoadedAgain) {
      copy.discardView();
    }

    assertThat(copy.getView().getIndex().hasStampsAfter(4L * writesPerDay)).isFalse();
    assertThat(copy.getView().getIndex().hasStampsAfter(10L * writesPerDay)).isTrue();
    Operations operations = Operations.of(Operation.update("chart", Field.of("f1", "2")));
    assertThat(
            cluster.writeMutation(
                NORTH, DOCTOR, new Mutation(createKey(1), "p1", operations, 1, null, true, false)))
        .isEqualTo(MutationResult.refused(Reason.CONFLICT));
  }

  /** The largest count exceeds the capacity for fingerprints. */
  @ParameterizedTest
  @ValueSource(ints = {50, 500, 6_000})
  void repeatedlyTrimmedIndexFindsEveryKey(int keyCount) {
    List<String> keys = writeAndTrimKeys(keyCount);

    for (int index = 0; index < keyCount; index++) {
      assertThat(commitWrite(decideWrite(NURSE, keys.get(index), index)))
          .isEqualTo(createApplied(index + 1, true));
    }
  }

  @Test
  void trimmedIndexDecidesANewKeyWithAnOldTimestampWithoutALoad() {
    String queuedKey = createKey(-86_400);
    writeAndTrimKeys(200);
    Partition partition = cluster.getLeader(NORTH).getPartition();
    WriteView view = partition.findCopy("north", "p1").getView();

    assertThat(view.getIndex().hasStampsAfter(1)).isFalse();
    assertThat(partition.store.findLoaded(() -> view.findOutcome(PackedKey.of(queuedKey)) == null))
        .isTrue();
  }

  private List<String> writeAndTrimKeys(int keyCount) {
    List<String> keys = IntStream.range(0, keyCount).mapToObj(this::createKey).toList();
    for (int index = 0; index < keyCount; index++) {
      commitWrite(decideWrite(NURSE, keys.get(index), index));
      if (index % 50 == 49) {
        cluster.getLeader(NORTH).trimCaches();
      }
    }
    return keys;
  }

  private String createKey(int seconds) {
    return new UUID((cluster.getTimeMillis() + 1000L * seconds) << 16 | 0x7000, Long.MIN_VALUE)
        .toString();
  }

  private Command decideWrite(Author author, String key, long baseVersion) {
    return decideWrite(author, key, baseVersion, new Reservation(new CountingQuota()));
  }

  private Command decideWrite(
      Author author, String key, long baseVersion, Reservation reservation) {
    return decideWrite(cluster.getLeader(NORTH), author, key, baseVersion, reservation);
  }

  private Command decideWrite(
      TestReplica decider, Author author, String key, long baseVersion, Reservation reservation) {
    Operations operations =
        Operations.of(Operation.create("chart", TestCluster.createField("dose", key)));
    Mutation mutation = new Mutation(key, "p1", operations, baseVersion, null, true, false);
    return decider.prepareCommand(
        new Command.Push("north", author, new Authority.AsMember(), List.of(mutation)),
        cluster.getTimeMillis(),
        reservation);
  }

  private WriteOutcome commitWrite(Command command) {
    return ((CommandResult.Written) cluster.commitCommand(NORTH.partition(), command))
        .outcomes()
        .getFirst();
  }

  private static WriteOutcome createApplied(long version, boolean isDuplicate) {
    return new WriteOutcome.Decided(MutationResult.applied(version, isDuplicate, List.of()));
  }

  private static WriteOutcome createRefused(Reason reason) {
    return new WriteOutcome.Decided(MutationResult.refused(reason));
  }
}
