package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A patient with a chart at version 1. Each test runs with every kind of interruption. */
@ParameterizedClass
@EnumSource(PatientFixture.Interruption.class)
abstract class PatientFixture {
  static final Author OTHER_DEVICE = new Author("nurse", "phone");
  static final Operation CREATE_CHART = Operation.create("chart", Field.of("pulse", "60"));

  /** What happens before each write. None may change a result. */
  enum Interruption {
    NONE,
    RESTART,
    EVICTION,
    HANDOFF
  }

  final TestCluster cluster = new TestCluster();
  TeamRef home = NORTH;
  @Parameter Interruption interruption;

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", home);
    assertThat(writeOperations("create", CREATE_CHART)).isEqualTo(createApplied(1));
  }

  static MutationResult createApplied(long version) {
    return MutationResult.applied(version, false, List.of());
  }

  static Operation updateChart(String field, int value) {
    return Operation.update("chart", Field.of(field, String.valueOf(value)));
  }

  /** Returns a UUIDv7 whose timestamp is {@code ageMillis} before the cluster's time. */
  String createTimestampedKey(long ageMillis) {
    return new UUID((cluster.getTimeMillis() - ageMillis) << 16 | 0x7000, Long.MIN_VALUE)
        .toString();
  }

  MutationResult writeOperations(String key, Operation... operations) {
    return writeMutation(NURSE, Mutation.of(key, "p1", Operations.of(operations)));
  }

  /** Writes a mutation that is held on a conflict. */
  MutationResult writeAtVersion(
      String key, Author author, long baseVersion, Operation... operations) {
    return writeMutation(
        author, new Mutation(key, "p1", Operations.of(operations), baseVersion, null, true, false));
  }

  /** Writes a mutation that states its dependencies. */
  MutationResult writeAfter(
      String key, long baseVersion, List<Dependency> after, Operation... operations) {
    return writeMutation(NURSE, createDependent(key, baseVersion, after, operations));
  }

  static Mutation createDependent(
      String key, long baseVersion, List<Dependency> after, Operation... operations) {
    return new Mutation(
        key, "p1", Operations.of(operations), baseVersion, null, true, false, null, after);
  }

  /** Returns an unacknowledged dependency that supplied {@code fields} of the chart. */
  static Dependency dependOn(String key, String... fields) {
    return new Dependency(
        key,
        Dependency.UNACKNOWLEDGED,
        Stream.of(fields).map(field -> new Dependency.RecordField("chart", field)).toList(),
        List.of());
  }

  List<WriteOutcome> commitDecision(Function<String, Command> createCommand) {
    applyInterruption();
    return ((CommandResult.Written)
            cluster.commitCommand(home.partition(), createCommand.apply(home.name())))
        .outcomes();
  }

  /** Returns the review of {@code key}, or null if it is neither held nor discarded. */
  HeldReview findReview(String key) {
    applyInterruption();
    PatientImage image = cluster.getTeam(home).findCopy("p1").getImage();
    HeldMutation held = image.getLedger().findHeldMutation(key);
    if (held == null) {
      return null;
    }
    HeldReview review =
        HeldReview.create(image, held, cluster.getLeader(home).getPartition().getHashes());
    assertSamePlanInRanges(key, review.plan());
    return review;
  }

  /** Plans the group of {@code key} again, with each record in a range of its own. */
  private void assertSamePlanInRanges(String key, ReleasePlan expected) {
    TestReplica leader = cluster.getLeader(home);
    Hashes hashes = leader.getPartition().getHashes();
    PatientImage image =
        cluster
            .getTeam(home)
            .findCopy("p1")
            .createSnapshot()
            .loadImage(leader.getStore(), PatientImage.Scope.RECORDS_AND_LEDGER);
    List<HeldMutation> writes = new HeldGroups(image).listGroups(List.of(key));
    var plan = new ReleasePlan(image, new ReleaseInput(image, writes, hashes, 1), null, hashes);

    assertThat(plan.streamRecords()).containsExactlyElementsOf(expected.streamRecords().toList());
    assertThat(describeSteps(plan)).isEqualTo(describeSteps(expected));
  }

  private static List<List<Object>> describeSteps(ReleasePlan plan) {
    return plan.getSteps().stream()
        .map(
            step ->
                List.of(
                    plan.readOperations(step),
                    step.recreations(),
                    step.conflicts(),
                    step.overwrites()))
        .toList();
  }

  MutationResult writeMutation(Author author, Mutation mutation) {
    applyInterruption();
    return cluster.writeMutation(home, author, mutation);
  }

  MutationResult resolveHeldWrite(String key, boolean release) {
    applyInterruption();
    return cluster.resolveHeldWrite(home, "p1", key, release);
  }

  void applyInterruption() {
    switch (interruption) {
      case RESTART -> {
        cluster.getLeader(home).writeCheckpoint();
        cluster.getLeader(home).reloadPartition();
      }
      case EVICTION -> {
        cluster.getLeader(home).writeCheckpoint();
        cluster.getLeader(home).trimCaches();
      }
      case HANDOFF -> {
        home = home.equals(NORTH) ? SOUTH : NORTH;
        cluster.assignPatient("p1", home);
      }
      case NONE -> {}
    }
  }

  Map<String, Map<String, String>> readRecords() {
    TestReader reader = cluster.createReader(home);
    reader.pullAll();
    return reader.getRecords("p1");
  }
}
