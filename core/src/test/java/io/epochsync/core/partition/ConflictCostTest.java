package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The work of checking a whole record that has many fields, all unseen. */
final class ConflictCostTest {
  private static final int FIELD_COUNT = 20_000;
  private static final ConflictPolicies WHOLE_CHART =
      new ConflictPolicies(List.of(), List.of("chart"));
  private static final Operation UPDATE = Operation.update("chart", Field.of("pulse", "60"));

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void createChart() {
    cluster.assignPatient("p1", NORTH);
    Field[] fields =
        IntStream.range(FIELD_COUNT, 2 * FIELD_COUNT)
            .mapToObj(index -> Field.of("f" + index, "1"))
            .toArray(Field[]::new);
    cluster.writeRecords(NORTH, "p1", Operation.create("chart", fields));
  }

  @Test
  void recordIsScannedOnceForAllOperationsOfAMutation() {
    Hashes hashes = new Hashes(TestCluster.DATA_ID);
    ConflictFinder finder =
        new ConflictFinder(
            cluster.getTeam(NORTH).findCopy("p1").getImage(),
            Operations.encode(Collections.nCopies(100, UPDATE)),
            new SeenVersions(
                0, List.of(), Basis.Policies.of(WHOLE_CHART, hashes), SeenVersions.NO_AUTHOR),
            hashes);

    assertThat(finder.hasFindings()).isTrue();
    assertThat(finder.getScanCost()).isBetween((long) FIELD_COUNT, 2L * FIELD_COUNT);
  }

  @Test
  void pushThatNeedsManyScansIsDecidedInParts() {
    List<Mutation> mutations =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    PatientFixture.createDependent("key-" + index, 0, List.of(), UPDATE)
                        .withPolicies(WHOLE_CHART))
            .toList();
    Command push =
        new Command.Push(NORTH.name(), NURSE, new Authority.AsAdministrator(), mutations);

    var written =
        (CommandResult.Written)
            cluster.commitCommand(
                NORTH.partition(),
                cluster.getLeader(NORTH).prepareCommand(push, cluster.getTimeMillis()));

    assertThat(written.outcomes().stream().distinct())
        .containsExactly(
            new WriteOutcome.Decided(MutationResult.refused(MutationResult.Reason.CONFLICT)),
            new WriteOutcome.Reroute());
  }
}
