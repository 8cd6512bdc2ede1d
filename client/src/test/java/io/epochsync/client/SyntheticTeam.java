package io.epochsync.client;

import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates the patients of a team of the reference workload, with records of about 400 bytes, and
 * its mix of writes. It keeps the expected records in plain maps.
 */
public final class SyntheticTeam {
  private static final int FIELD_COUNT = 32;
  private static final int BLOCK_CHANGE_COUNT = 2000;
  private static final int STATES_PER_PAGE = 150;

  private final Map<String, Map<String, Map<String, String>>> expectedRecords = new HashMap<>();
  private final String patientPrefix;
  private final int recordsPerPatient;
  private final long[] versions;
  private final int[] recordCounts;
  private final Random random = new Random(1);
  private int pageCount;

  public SyntheticTeam(String patientPrefix, int patientCount, int recordsPerPatient) {
    this.patientPrefix = patientPrefix;
    this.recordsPerPatient = recordsPerPatient;
    versions = new long[patientCount];
    recordCounts = new int[patientCount];
  }

  /** Returns the first state of the patient with the index {@code patient}. */
  public Event.State createState(int patient) {
    Operation[] records = new Operation[recordsPerPatient];
    Arrays.setAll(records, unused -> createRecord(patient, FIELD_COUNT));
    return Pages.createState(patientPrefix + patient, ++versions[patient], records);
  }

  /** Returns the change at {@code index} of a backlog. */
  public Event.Change createChange(int index) {
    int patient = drawPatient();
    return new Event.Change(
        patientPrefix + patient,
        ++versions[patient],
        "nurse-" + patient % 190,
        index,
        Operations.of(createOperation(patient)),
        index % BLOCK_CHANGE_COUNT);
  }

  /** Throws unless {@code recordReader} returns the expected JSON values for every patient. */
  public void checkPatients(Function<String, Map<String, Map<String, String>>> recordReader) {
    expectedRecords.forEach(
        (patient, expected) -> {
          if (!expected.equals(recordReader.apply(patient))) {
            throw new AssertionError("patient " + patient + " differs from the model");
          }
        });
  }

  byte[] generateFirstSync() {
    ByteWriter stream = new ByteWriter();
    List<Event> events = new ArrayList<>(List.of(Pages.INITIAL_SYNC));
    for (int patient = 0; patient < versions.length; patient++) {
      events.add(createState(patient));
      if ((patient + 1) % STATES_PER_PAGE == 0) {
        flushPage(events, patient + 1 < versions.length, stream);
      }
    }
    return stream.toByteArray();
  }

  byte[] generateBacklog(int changeCount, int changesPerPage) {
    ByteWriter stream = new ByteWriter();
    List<Event> events = new ArrayList<>();
    for (int index = 1; index <= changeCount; index++) {
      events.add(createChange(index));
      if (index % changesPerPage == 0 || index == changeCount) {
        flushPage(events, index < changeCount, stream);
      }
    }
    return stream.toByteArray();
  }

  Event removePatient(int patient) {
    versions[patient] = 0;
    expectedRecords.remove(patientPrefix + patient);
    return new Event.RemovePatient(patientPrefix + patient, Event.RemoveReason.ACCESS_REVOKED);
  }

  private int drawPatient() {
    // The square of a uniform value approximates a Zipf distribution with exponent 0.5.
    int patient = (int) (versions.length * Math.pow(random.nextDouble(), 2));
    return versions[patient] > 0 ? patient : drawPatient();
  }

  private void flushPage(List<Event> events, boolean hasMore, ByteWriter stream) {
    stream.writeRaw(Pages.encode(new Page(events, "c" + ++pageCount, hasMore)));
    events.clear();
  }

  private Operation createOperation(int patient) {
    double kind = random.nextDouble();
    if (kind < 0.015) {
      return createRecord(patient, FIELD_COUNT / 2);
    }
    String record =
        "visit-"
            + (random.nextDouble() < 0.75
                ? recordCounts[patient] - 1
                : random.nextInt(recordCounts[patient]));
    Field field =
        Field.of(
            "field-" + random.nextInt(FIELD_COUNT),
            kind < 0.045
                ? createText(800)
                : kind < 0.345 ? createText(50) : Integer.toString(random.nextInt()));
    expectedRecords.get(patientPrefix + patient).get(record).put(field.name(), field.getJsonText());
    return Operation.update(record, field);
  }

  private Operation createRecord(int patient, int fieldCount) {
    String record = "visit-" + recordCounts[patient]++;
    Field[] fields =
        IntStream.range(0, fieldCount)
            .mapToObj(index -> Field.of("field-" + index, createText(12)))
            .toArray(Field[]::new);
    expectedRecords
        .computeIfAbsent(patientPrefix + patient, unused -> new HashMap<>())
        .put(
            record,
            Arrays.stream(fields).collect(Collectors.toMap(Field::name, Field::getJsonText)));
    return Operation.create(record, fields);
  }

  private String createText(int length) {
    StringBuilder text = new StringBuilder();
    while (text.length() < length) {
      text.append(Integer.toString(random.nextInt(500) * 7919, 36)).append(' ');
    }
    return '"' + text.substring(0, length) + '"';
  }
}
