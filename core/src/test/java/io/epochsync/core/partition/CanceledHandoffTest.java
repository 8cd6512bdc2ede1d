package io.epochsync.core.partition;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.PARTITION_COUNT;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlapping reassignments and purges, with cancellations and restarts in a random order. */
final class CanceledHandoffTest {
  private static final List<TeamRef> TEAMS = List.of(NORTH, SOUTH, EAST, WEST);
  private static final int OPERATION_COUNT = 6;

  private final TestCluster cluster = new TestCluster();
  private final int directory = cluster.getDirectoryPartition("p1");
  private final Set<String> records = new HashSet<>();
  private final List<Supplier<AccessOutcome>> outcomes = new ArrayList<>();
  private List<TeamRef> expectedTeams = List.of(NORTH);
  private boolean isPurged;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("handoff.seedCount", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void exactlyTheLastTeamsHaveTheUnpurgedRecords(int seed) {
    Random random = new Random(seed);
    cluster.setChunkBytes(100);
    cluster.assignPatient("p1", NORTH);
    for (int index = 0; index < OPERATION_COUNT; index++) {
      String record = "visit" + index;
      records.add(record);
      cluster.writeRecords(NORTH, "p1", Operation.create(record, createMarkedField(record)));
    }

    for (int index = 0; index < OPERATION_COUNT; index++) {
      startOperation(random, index);
      for (int count = random.nextInt(300); count > 0; count--) {
        runStep(random);
      }
    }
    cluster.deliverAll();

    assertThat(outcomes).allMatch(outcome -> outcome.get() != null);
    if (!isPurged) {
      records.add("last");
      cluster.writeRecords(findEntry().assignment().home(), "p1", Operation.create("last"));
      cluster.deliverAll();
    }
    TEAMS.forEach(this::checkTeam);
    IntStream.range(0, PARTITION_COUNT).forEach(this::checkRows);
  }

  private void startOperation(Random random, int index) {
    AccessOperation operation;
    if (index == 0 || random.nextInt(3) > 0) {
      List<TeamRef> teams = new ArrayList<>(TEAMS);
      Collections.shuffle(teams, random);
      expectedTeams = List.copyOf(teams.subList(0, random.nextInt(TEAMS.size() + 1)));
      operation = new AccessOperation.AssignPatient(expectedTeams, null);
    } else {
      List<String> purged = random.nextInt(6) == 0 ? List.of() : List.of("visit" + index);
      isPurged |= purged.isEmpty();
      purged.forEach(records::remove);
      operation = new AccessOperation.PurgePatient(Purge.formatId(directory, index), purged, null);
    }
    outcomes.add(cluster.startOperation(Target.ofPatient("p1"), operation));
  }

  private void runStep(Random random) {
    int partition = random.nextInt(PARTITION_COUNT);
    TestReplica replica = cluster.getLeader(partition);
    switch (random.nextInt(30)) {
      case 0, 1, 2 -> cancelHandoffs(partition);
      case 3, 4, 5, 6 -> cluster.completeFences(partition);
      case 7 -> {
        replica.writeCheckpoint();
        replica.reloadPartition();
      }
      default -> cluster.deliverFragment(partition, random.nextInt(PARTITION_COUNT));
    }
  }

  private void cancelHandoffs(int partition) {
    for (Handoff handoff :
        cluster.getLeader(partition).getPartition().getOutgoingHandoffs().listHandoffs()) {
      if (handoff.getPlan().recipients().stream().noneMatch(this::awaitsHomeCopy)) {
        cluster.commitCommand(partition, new Command.CancelHandoff(handoff.getPlan().id()));
      }
    }
  }

  private boolean awaitsHomeCopy(Handoff.Recipient recipient) {
    PatientCopy copy = findCopy(recipient.team());
    return recipient.role() != PatientCopy.Role.MIRROR
        && (copy == null || copy.getRole() == PatientCopy.Role.MIRROR);
  }

  private void checkTeam(TeamRef team) {
    if (isPurged || !expectedTeams.contains(team)) {
      assertThat(findCopy(team)).as("the copy of %s", team).isNull();
    } else {
      TestReader reader = cluster.createReader(team);
      reader.pullAll();
      assertThat(reader.getRecords("p1").keySet()).as("the records of %s", team).isEqualTo(records);
      assertThat(findCopy(team).getAssignment()).isEqualTo(findEntry().assignment());
    }
  }

  private void checkRows(int partition) {
    TestReplica replica = cluster.getLeader(partition);
    replica.writeCheckpoint();
    List<Table> rows = new ArrayList<>();
    for (Table table :
        List.of(
            Table.PATIENT_CONTENT,
            Table.HANDOFF,
            Table.HANDOFF_ANNOUNCEMENT,
            Table.HANDOFF_PROGRESS)) {
      replica.getStore().scanPrefix(table.getPrefix(), (_, _) -> rows.add(table));
    }
    boolean hasCopy =
        !isPurged
            && findEntry().assignment().teams().stream()
                .anyMatch(team -> team.partition() == partition);
    assertThat(rows).allMatch(table -> hasCopy && table == Table.PATIENT_CONTENT);
  }

  private PatientCopy findCopy(TeamRef team) {
    return cluster.getLeader(team).getPartition().findCopy(team.name(), "p1");
  }

  private PatientEntry findEntry() {
    return cluster.getLeader(directory).getPartition().getDirectory().findPatient("p1");
  }
}
