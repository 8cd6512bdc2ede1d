package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.PARTITION_COUNT;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs seeded histories on leaders that never write a checkpoint, and on followers that write
 * checkpoints and restart at random. Both must produce the same results and messages, and readers
 * that alternate between them must reach the state of a model.
 */
final class RandomHistoryTest {
  private static final List<TeamRef> TEAMS = List.of(NORTH, SOUTH, EAST, WEST);
  private static final int STEP_COUNT = 1500;

  private final TestCluster cluster = new TestCluster();
  private final List<Follower> followers = new ArrayList<>();
  private final List<TestReader> readers = new ArrayList<>();
  private final List<Patient> patients = new ArrayList<>();
  private SplittableRandom random;

  private static final class Patient {
    final String id;
    final List<Mutation> mutations = new ArrayList<>();
    final Map<Long, Mutation> appliedMutations = new TreeMap<>();
    final Set<String> purgedRecords = new TreeSet<>();
    List<TeamRef> teams = List.of();

    Patient(String id) {
      this.id = id;
    }
  }

  private final class Follower {
    final TestReplica replica;
    Checkpoint checkpoint;
    boolean isCheckpointWritten;

    Follower(int partition) {
      replica = cluster.createReplica(partition);
    }

    /** Runs one of the three phases of a checkpoint, so that commands apply between them. */
    void advanceCheckpoint() {
      if (checkpoint == null) {
        switch (random.nextInt(7)) {
          case 0 -> replica.getPartition().getSegments().requestFlush();
          case 1 -> replica.getPartition().getSegments().releaseMemory(1);
          case 2 -> replica.getPartition().getTeams().forEach(replica::runBundlePass);
          default -> replica.trimCaches();
        }
        checkpoint = replica.getPartition().captureCheckpoint();
        isCheckpointWritten = false;
      } else if (!isCheckpointWritten) {
        checkpoint.write(replica.getStore());
        isCheckpointWritten = true;
      } else {
        checkpoint.finish();
        checkpoint = null;
      }
    }

    void restartReplica() {
      checkpoint = null;
      replica.getStore().simulatePowerLoss(random);
      replica.reloadPartition();
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasAndReadersAgreeWithTheModel(long seed) {
    random = new SplittableRandom(seed);
    cluster.setChunkBytes(256 << random.nextInt(8));
    IntStream.range(0, PARTITION_COUNT)
        .forEach(partition -> followers.add(new Follower(partition)));
    cluster.setCommitListener(this::compareReplicas);
    TEAMS.forEach(team -> readers.add(cluster.createReader(team)));
    IntStream.range(0, 4).forEach(index -> patients.add(new Patient("p" + index)));
    patients.forEach(this::reassignPatient);
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
    }
    cluster.deliverAll();
    readers.forEach(TestReader::pullAll);
    patients.forEach(this::checkReaders);
    assertThat(patients).anyMatch(patient -> patient.appliedMutations.size() > 5);
  }

  private void runStep() {
    Patient patient = selectElement(patients);
    int choice = random.nextInt(200);
    if (choice < 60) {
      pushMutation(patient);
    } else if (choice < 140) {
      int source = random.nextInt(PARTITION_COUNT);
      IntStream.range(0, 6)
          .forEach(_ -> cluster.deliverFragment(source, random.nextInt(PARTITION_COUNT)));
      cluster.completeFences(source);
    } else if (choice < 165) {
      selectElement(followers).advanceCheckpoint();
    } else if (choice < 188) {
      pullPage(random.nextInt(TEAMS.size()));
    } else if (choice < 193) {
      reassignPatient(patient);
    } else if (choice < 196) {
      selectElement(followers).restartReplica();
    } else if (choice < 199) {
      cluster.truncateFeed(selectElement(TEAMS));
    } else {
      String record = selectRecord();
      patient.purgedRecords.add(record);
      cluster.startOperation(
          Target.ofPatient(patient.id),
          new AccessOperation.PurgePatient("purge" + random.nextLong(), List.of(record), null));
    }
  }

  private void reassignPatient(Patient patient) {
    patient.teams = Stream.generate(() -> selectElement(TEAMS)).limit(random.nextInt(4)).toList();
    cluster.startOperation(
        Target.ofPatient(patient.id), new AccessOperation.AssignPatient(patient.teams, null));
  }

  /** Sends a new mutation, a retry or a release to every team. At most the home decides. */
  private void pushMutation(Patient patient) {
    boolean isNew = patient.mutations.isEmpty() || random.nextInt(3) > 0;
    Mutation mutation = isNew ? createMutation(patient) : selectElement(patient.mutations);
    boolean isResolution = !isNew && random.nextBoolean();
    Author author = new Author("nurse", "device" + random.nextInt(3));
    for (TeamRef team : TEAMS) {
      Command command =
          isResolution
              ? cluster.createResolution(team, patient.id, mutation.key(), random.nextInt(4) > 0)
              : new Command.Push(
                  team.name(), author, new Authority.AsAdministrator(), List.of(mutation));
      cluster.getLeader(team).trimCaches();
      // A follower that decides has views which lag behind its copies, and have passed checkpoints.
      TestReplica decider =
          random.nextInt(4) == 0
              ? followers.get(team.partition()).replica
              : cluster.getLeader(team);
      decider.applyLog();
      command = decider.prepareCommand(command, cluster.getTimeMillis());
      var written = (CommandResult.Written) cluster.commitCommand(team.partition(), command);
      if (written.outcomes().getFirst() instanceof WriteOutcome.Decided(MutationResult result)
          && result.status() == MutationResult.Status.APPLIED) {
        assertThat(patient.appliedMutations.containsValue(mutation)).isEqualTo(result.duplicate());
        assertThat(patient.appliedMutations.put(result.version(), mutation))
            .isEqualTo(result.duplicate() ? mutation : null);
      }
    }
  }

  private Mutation createMutation(Patient patient) {
    Operations operations =
        Operations.encode(
            Stream.generate(this::createOperation).limit(random.nextInt(1, 3)).toList());
    int count = patient.mutations.size();
    patient.mutations.add(
        new Mutation(
            "key" + count,
            patient.id,
            operations,
            random.nextInt(-1, patient.appliedMutations.size() + 2),
            null,
            random.nextInt(8) == 0,
            false));
    return patient.mutations.getLast();
  }

  private Operation createOperation() {
    Field field =
        TestCluster.createField(
            "f" + random.nextInt(3), random.nextInt() + "x".repeat(random.nextInt(500)));
    return switch (random.nextInt(20)) {
      case 0 -> Operation.delete(selectRecord());
      case 1, 2, 3, 4, 5 ->
          new Operation(Operation.Kind.UPDATE, selectRecord(), List.of(field), List.of("f0"));
      default -> Operation.create(selectRecord(), field);
    };
  }

  private void pullPage(int teamIndex) {
    TeamRef team = TEAMS.get(teamIndex);
    TestReader reader = readers.get(teamIndex);
    reader.setPageBytes(Limits.MIN_PAGE_BYTES << random.nextInt(4));
    reader
        .startPull(
            random.nextBoolean()
                ? cluster.getLeader(team)
                : followers.get(team.partition()).replica)
        .finishPage();
  }

  private void compareReplicas(int partition, List<CommandResult> leaderResults) {
    TestReplica follower = followers.get(partition).replica;
    assertThat(follower.applyLog()).isEqualTo(leaderResults);
    assertThat(listFragments(follower)).isEqualTo(listFragments(cluster.getLeader(partition)));
  }

  private static List<ByteBuffer> listFragments(TestReplica replica) {
    return replica.getPartition().getOutboxes().stream()
        .flatMap(
            outbox ->
                outbox.getFragmentsAfter(outbox.getTrimmedSequence(), Integer.MAX_VALUE).stream())
        .map(ByteBuffer::wrap)
        .toList();
  }

  private void checkReaders(Patient patient) {
    PatientModel expected = new PatientModel(0);
    for (Mutation mutation : patient.appliedMutations.values()) {
      expected.applyChange(PatientModel.convertUpdatesToCreates(mutation.operations()));
    }
    expected.getRecords().keySet().removeAll(patient.purgedRecords);
    for (int index = 0; index < TEAMS.size(); index++) {
      PatientModel actual = readers.get(index).getPatients().get(patient.id);
      if (patient.teams.contains(TEAMS.get(index))) {
        assertThat(actual.getVersion())
            .isEqualTo(expected.getVersion() + patient.purgedRecords.size());
        assertThat(actual.getRecords()).isEqualTo(expected.getRecords());
      } else {
        assertThat(actual).isNull();
      }
    }
  }

  private String selectRecord() {
    return "r" + random.nextInt(16);
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
