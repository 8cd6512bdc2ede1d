package io.epochsync.simulation.workload;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Pushes without the client library: with any base version and key timestamp, in any order, and
 * with repeats at any later time.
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
      pushes.add(
          Stream.generate(() -> createMutation(choices.selectElement(patients)))
              .limit(choices.drawBoolean(0.05) ? choices.drawLogUniform(10, maxPushSize) : 1)
              .toList());
      sendPush(pushes.getLast());
    }
  }

  private Mutation createMutation(String patient) {
    long version = checkers.writes().getLastWriteVersion(patient);
    return new Mutation(
        createKey(),
        patient,
        Operations.encode(generator.createMutation()),
        choices.drawBoolean(0.5)
            ? Mutation.NO_BASE_VERSION
            : Math.max(0, version + 1 - choices.drawLogUniform(1, 20)),
        null,
        choices.drawBoolean(0.7),
        false);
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
    return rest.isEmpty()
        ? mutation
        : new Mutation(
            mutation.key(),
            mutation.patient(),
            rest,
            mutation.baseVersion(),
            null,
            mutation.holdOnConflict(),
            false);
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
