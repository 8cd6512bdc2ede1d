package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates valid protocol values from a seed. */
final class Samples {
  /** A block that release 0.2.0 wrote. */
  static final byte[] LEGACY_BLOCK =
      Base64.getDecoder()
          .decode(
              "AQOYAmgotS/9ZBgA1QIAUgUUHqC1OScYACAKcJH8vd2qmf4vLXs5rheQIndpE5lkCkfzoFPCWt4AbkbUAvCdgckv+cTm13xS4pP4pPZavWrv7T0rWF/RDVVXZ3RQFBCxRk4BABUQVIkCWW954g==");

  private static final String[] TEXT_PARTS = {
    " ", " ", " ", ".", ",", ":", ";", "0", "7", "-", "ö", "a", "wound", "medication"
  };
  private static final String[] JSON_VALUES = {
    "null",
    "true",
    "1.00",
    "9223372036854775807",
    "\"\"",
    "\"\\\"\"",
    "\"größe 🩺\"",
    "[\"a\",{}]",
    '"' + "x".repeat(200) + '"'
  };
  private static final String[] FIELD_NAMES = {"pulse", "note", "größe", "\"", "n".repeat(128)};

  private final SplittableRandom random;

  Samples(long seed) {
    random = new SplittableRandom(seed);
  }

  List<Operation> createOperations() {
    return createList(4, this::createOperation);
  }

  /** Returns changes in offset order, with gaps in offsets and versions and times that go back. */
  List<Event.Change> createChanges(int maxCount) {
    List<Event.Change> changes = new ArrayList<>();
    Map<String, Long> versions = new HashMap<>();
    long offset = random.nextLong(1L << random.nextInt(1, 50));
    for (int remaining = random.nextInt(maxCount + 1); remaining > 0; remaining--) {
      String patient = createPatient();
      long version = versions.merge(patient, random.nextInt(5) == 0 ? 300L : 1L, Long::sum);
      offset += random.nextInt(5) == 0 ? random.nextInt(1, 9) : 1;
      changes.add(
          new Event.Change(
              patient,
              version,
              "nurse-" + random.nextInt(3),
              1_800_000_000_000L + random.nextInt(100_000),
              Operations.encode(createOperations()),
              offset));
    }
    return changes;
  }

  Event.State createState() {
    return new Event.State(
        createPatient(),
        random.nextLong(Long.MAX_VALUE),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextInt(1000),
        Operations.encode(createOperations()));
  }

  List<Event> createNotices() {
    return createList(5, this::createNotice);
  }

  private Event createNotice() {
    Event.ResyncReason resyncReason = choose(Event.ResyncReason.values());
    return switch (random.nextInt(4)) {
      case 0 -> new Event.RemoveTeam(choose(Event.RemoveReason.values()));
      case 1 -> new Event.RemovePatient(createPatient(), choose(Event.RemoveReason.values()));
      case 2 -> new Event.RemoveRecord(createPatient(), "r1");
      default ->
          new Event.Resync(
              resyncReason,
              resyncReason.getScope() == Event.ResyncScope.PATIENT ? createPatient() : null,
              "offset 3 < horizon 9");
    };
  }

  private String createPatient() {
    return "p" + random.nextInt(6);
  }

  private Operation createOperation() {
    Operation.Kind kind = choose(Operation.Kind.values());
    String record = "r" + random.nextInt(4);
    return kind == Operation.Kind.DELETE
        ? Operation.delete(record)
        : new Operation(
            kind,
            record,
            createList(
                random.nextInt(10) == 0 ? 40 : 3,
                () -> Field.of(choose(FIELD_NAMES), createJson())),
            createList(2, () -> choose(FIELD_NAMES)));
  }

  private String createJson() {
    return random.nextBoolean()
        ? choose(JSON_VALUES)
        : '"' + String.join("", createList(12, () -> choose(TEXT_PARTS))) + '"';
  }

  private <T> List<T> createList(int maxSize, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(random.nextInt(maxSize + 1)).toList();
  }

  private <T> T choose(T[] values) {
    return values[random.nextInt(values.length)];
  }
}
