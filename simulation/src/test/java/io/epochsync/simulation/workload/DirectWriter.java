package io.epochsync.simulation.workload;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.check.WriteChecker;
import io.epochsync.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/**
 * Pushes without the client library: with any base version, dependencies and key timestamp, in any
 * order, and with repeats at any later time.
 */
final class DirectWriter {
  private static final long MAX_KEY_AGE_MILLIS = Duration.ofDays(30).toMillis();

  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Author author;
  private final Choices choices;
  private final OperationGenerator generator;
  private final List<List<Mutation>> pushes = new ArrayList<>();

  DirectWriter(
      SimulatedCluster cluster, Author author, Choices choices, OperationGenerator generator) {
    this.cluster = cluster;
    this.author = author;
    this.choices = choices;
    this.generator = generator;
    checkers = cluster.getCheckers();
  }

  /** Pushes new mutations of {@code patients}, or repeats a push, or asks for its status. */
  void sendRequest(List<String> patients, int maxPushSize) {
    if (!pushes.isEmpty() && choices.drawBoolean(0.4)) {
      List<Mutation> push = choices.selectElement(pushes);
      switch (choices.random().nextInt(4)) {
        case 0 -> readStatuses(push);
        case 1 -> sendPush(push.stream().map(this::excludePurgedRecords).toList());
        default -> sendPush(push);
      }
    } else if (!patients.isEmpty()) {
      pushes.add(new ArrayList<>());
      int count = choices.drawBoolean(0.05) ? choices.drawLogUniform(10, maxPushSize) : 1;
      while (pushes.getLast().size() < count) {
        pushes.getLast().add(createMutation(choices.selectElement(patients)));
      }
      sendPush(pushes.getLast());
    }
  }

  private Mutation createMutation(String patient) {
    long version = checkers.writes().getLastWriteVersion(patient);
    List<Operation> operations = generator.createMutation();
    return new Mutation(
        createKey(),
        patient,
        Operations.encode(operations),
        choices.drawBoolean(0.5)
            ? Mutation.NO_BASE_VERSION
            : Math.max(0, version + 1 - choices.drawLogUniform(1, 20)),
        null,
        choices.drawBoolean(0.7),
        false,
        null,
        choices.drawBoolean(0.5)
            ? null
            : selectDependencies(patient, WriteChecker.listRecords(operations)));
  }

  /** Returns recent own writes that are committed or in the same push, with what each supplies. */
  private List<Dependency> selectDependencies(String patient, List<String> records) {
    List<Mutation> current = pushes.getLast();
    return pushes.reversed().stream()
        .flatMap(push -> push.reversed().stream())
        .filter(other -> other.patient().equals(patient))
        .limit(choices.random().nextInt(4))
        .filter(
            other ->
                checkers.writes().findCommitted(other.key()) != null || current.contains(other))
        .filter(other -> !Collections.disjoint(records, other.operations().listRecords()))
        .map(this::describeDependency)
        .toList();
  }

  private Dependency describeDependency(Mutation other) {
    List<Dependency.RecordField> fields = new ArrayList<>();
    List<String> deletions = new ArrayList<>();
    for (Operation operation : other.operations().decode()) {
      operation
          .set()
          .forEach(
              field -> fields.add(new Dependency.RecordField(operation.record(), field.name())));
      if (operation.kind() == Operation.Kind.DELETE) {
        deletions.add(operation.record());
      }
    }
    long version = checkers.writes().findVersion(other.key());
    boolean isAcknowledged = version > 0 && choices.drawBoolean(0.5);
    return new Dependency(
        other.key(), isAcknowledged ? version : Dependency.UNACKNOWLEDGED, fields, deletions);
  }

  /** Returns a key without a timestamp, or a UUIDv7 of the present, the past or the future. */
  private String createKey() {
    long randomBits = choices.random().nextLong() >>> 2;
    if (choices.drawBoolean(0.3)) {
      return "key" + randomBits;
    }
    long ageMillis =
        choices.drawBoolean(0.5)
            ? 0
            : choices.random().nextLong(-MAX_KEY_AGE_MILLIS / 3, MAX_KEY_AGE_MILLIS);
    return new UUID(
            (cluster.getWallMillis() - ageMillis) << 16 | 0x7000, Long.MIN_VALUE | randomBits)
        .toString();
  }

  private Mutation excludePurgedRecords(Mutation mutation) {
    Operations rest =
        mutation
            .operations()
            .excludeRecords(checkers.access().getFencedRecords(mutation.patient()));
    return rest.isEmpty() ? mutation : mutation.withOperations(rest);
  }

  private void sendPush(List<Mutation> mutations) {
    cluster.pushMutations(choices.selectElement(cluster.getNodes()), author, mutations);
  }

  private void readStatuses(List<Mutation> mutations) {
    cluster.readWriteStatuses(
        choices.selectElement(cluster.getNodes()),
        author,
        mutations.stream().map(SimulatedCluster::createQuery).toList());
  }
}
