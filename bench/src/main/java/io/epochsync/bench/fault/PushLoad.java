package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ClusterCaller.drawElement;
import static io.epochsync.bench.fault.ClusterCaller.drawInt;

import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes and records the pushes of one tablet, whatever access it has. Owned by one thread. */
final class PushLoad {
  private static final int MAX_MUTATIONS_PER_PUSH = 5;
  private static final int MAX_MUTATIONS_PER_BULK_PUSH = 100;
  private static final int PUSHES_PER_BULK_PUSH = 100;
  private static final int MAX_NOTE_BYTES = 1500;
  private static final int REPEAT_DISTANCE = 8;

  private final ClusterCaller caller;
  private final Population population;
  private final ReviewLoad reviews;
  private final Function<Device, String> tokens;
  private final Queue<Runnable> repeats = new ArrayDeque<>();

  /** The entry of {@code after} that names the latest write of a device to a patient. */
  private final Map<DeviceAndPatient, Dependency> latestWrites = new HashMap<>();

  private record DeviceAndPatient(Device device, String patient) {}

  PushLoad(
      ClusterCaller caller,
      Population population,
      ReviewLoad reviews,
      Function<Device, String> tokens) {
    this.caller = caller;
    this.population = population;
    this.reviews = reviews;
    this.tokens = tokens;
  }

  /**
   * Pushes new mutations, and has some of the held ones decided. A quarter of the pushes is
   * repeated seconds later, when their patients have usually moved.
   */
  void pushRandomMutations(Device device) {
    int firstSlot = drawInt(Population.PATIENT_COUNT - 1);
    int maxCount =
        drawInt(PUSHES_PER_BULK_PUSH) == 0 ? MAX_MUTATIONS_PER_BULK_PUSH : MAX_MUTATIONS_PER_PUSH;
    List<Mutation> mutations =
        Stream.generate(() -> drawDependency(device, drawMutation(device, firstSlot + drawInt(2))))
            .limit(1L + drawInt(maxCount))
            .toList();
    List<Outcome> outcomes = pushMutations(device, mutations);
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      setLatestWrite(device, mutation, outcomes.get(index).version());
    }
    MutationResult.Reason reason = outcomes.getFirst().reason();
    if (reason != null && reason.getStatus() == MutationResult.Status.HELD && drawInt(2) == 0) {
      reviews.decideHeldWrite(mutations.getFirst().patient(), mutations.getFirst().key());
    }
    if (drawInt(4) == 0) {
      repeats.add(() -> pushMutations(device, mutations));
    }
    if (repeats.size() > REPEAT_DISTANCE) {
      repeats.remove().run();
    }
  }

  void pushProbe(Device device, String team) {
    pushMutations(
        device, List.of(createMutation(device, Population.PROBE_PREFIX + team, team, List.of())));
  }

  /** Makes a third of the mutations depend on the device's previous write to their chart. */
  private Mutation drawDependency(Device device, Mutation mutation) {
    Dependency previous = setLatestWrite(device, mutation, Dependency.UNACKNOWLEDGED);
    return previous != null && drawInt(3) == 0 ? mutation.withAfter(List.of(previous)) : mutation;
  }

  /** Returns the entry that {@code mutation} replaces. */
  private @Nullable Dependency setLatestWrite(Device device, Mutation mutation, long version) {
    return latestWrites.put(
        new DeviceAndPatient(device, mutation.patient()),
        new Dependency(mutation.key(), version, List.of(), List.of()));
  }

  private Mutation drawMutation(Device device, int slot) {
    int visitSlot = drawInt(Population.VISITS_PER_PATIENT);
    String visit = population.getVisit(slot, visitSlot);
    List<Operation> operations =
        switch (drawInt(20)) {
          case 0 -> {
            population.replaceVisit(slot, visitSlot);
            yield List.of(Operation.delete(visit));
          }
          case 1, 2 ->
              List.of(
                  new Operation(
                      Operation.Kind.UPDATE, visit, List.of(drawText("plan")), List.of("alert")));
          case 3, 4 -> List.of(Operation.update(visit, drawText("alert")));
          case 5, 6, 7, 8, 9, 10, 11, 12 -> List.of(Operation.create(visit, drawText("note")));
          default -> List.of();
        };
    return createMutation(
        device,
        population.getPatient(slot),
        drawInt(2) == 0 ? drawElement(Population.TEAMS) : null,
        operations);
  }

  /** Adds a write to the chart, in which each user has a field that no other user changes. */
  private Mutation createMutation(
      Device device, String patient, @Nullable String team, List<Operation> visitOperations) {
    String key = drawKey();
    String value = '"' + key + '"';
    List<Operation> operations = new ArrayList<>(visitOperations);
    operations.add(
        Operation.create(
            KeyedWrite.CHART,
            Field.of(KeyedWrite.KEY_FIELD, value),
            Field.of(device.user(), value)));
    operations.replaceAll(operation -> addMarker(operation, patient, key));
    return new Mutation(
        key, patient, Operations.encode(operations), Mutation.NO_BASE_VERSION, team, false, false);
  }

  /**
   * Adds a value that names its patient, record and key, so that a scan of the nodes' files can
   * identify purged data. It has A to J for 0 to 9, because a block stores words and digits apart.
   */
  private static Operation addMarker(Operation operation, String patient, String key) {
    if (operation.kind() == Operation.Kind.DELETE) {
      return operation;
    }
    String name = String.join("--", patient, operation.record(), key).replace('.', '-');
    for (int digit = 0; digit < 10; digit++) {
      name = name.replace((char) ('0' + digit), (char) ('A' + digit));
    }
    List<Field> fields = new ArrayList<>(operation.set());
    fields.add(Field.of("marker", "\"<value_" + name + ">\""));
    return new Operation(operation.kind(), operation.record(), fields, operation.unset());
  }

  /** Returns a UUID of version 4 or 7, because only the keys of version 7 expire. */
  private String drawKey() {
    UUID random = UUID.randomUUID();
    long timeBits = ((caller.getMicros() / 1000) << 16) | 0x7000;
    return (drawInt(2) == 0 ? random : new UUID(timeBits, random.getLeastSignificantBits()))
        .toString();
  }

  private static Field drawText(String name) {
    byte[] bytes = new byte[drawInt(MAX_NOTE_BYTES)];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Field.of(name, '"' + Base64.getUrlEncoder().encodeToString(bytes) + '"');
  }

  private List<Outcome> pushMutations(Device device, List<Mutation> mutations) {
    List<KeyedWrite> writes =
        mutations.stream()
            .map(
                mutation ->
                    new KeyedWrite(
                        mutation.key(),
                        mutation.patient(),
                        RecordEdit.listEdits(mutation.operations()),
                        Stream.ofNullable(mutation.after())
                            .flatMap(List::stream)
                            .map(Dependency::key)
                            .toList()))
            .toList();
    Response finalResponse =
        caller.sendCall(
            Request.createPush(tokens.apply(device), PushCodec.encodePush(mutations)),
            (url, start, response) -> {
              List<Outcome> outcomes = decodeOutcomes(response, mutations);
              caller.recordEntry(
                  new PushAttempt(start, response.receivedMicros(), url, device, writes, outcomes));
              return !outcomes.contains(Outcome.UNKNOWN);
            });
    return decodeOutcomes(finalResponse, mutations);
  }

  private static List<Outcome> decodeOutcomes(Response response, List<Mutation> mutations) {
    Problem problem = response.problem();
    if (problem == null) {
      return PushCodec.decodeResults(response.body(), mutations.getFirst().key(), mutations.size())
          .stream()
          .map(Outcome::of)
          .toList();
    }
    if (!problem.isTransient()) {
      throw new IllegalStateException("a push got " + problem);
    }
    return Collections.nCopies(mutations.size(), Outcome.UNKNOWN);
  }
}
