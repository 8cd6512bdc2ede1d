package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import org.junit.jupiter.api.Test;

/** The release of a patient that was admitted offline without authority. */
final class AdmissionReleaseTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void releaseAssignsThePatientWithoutAFurtherCommand() {
    TeamRef unassigned = TeamRef.getUnassigned(cluster.getDirectoryPartition("p1"));
    cluster.runOperation(Target.ofPatient("p1"), new AccessOperation.RequestAdmission(NORTH));
    cluster.pushMutation(
        unassigned,
        NURSE,
        new Authority.Denied(Reason.ACCESS_REVOKED, 0),
        Mutation.of("key", "p1", Operations.of(Operation.create("chart"))));

    cluster.resolveHeldWrite(unassigned, "p1", "key", true);
    cluster.deliverAll();

    TestReader reader = cluster.createReader(NORTH);
    reader.pullAll();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("chart");
  }
}
