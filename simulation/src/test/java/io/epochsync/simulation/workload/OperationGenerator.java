package io.epochsync.simulation.workload;

import io.epochsync.client.Edit;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates random operations. Every value is unique, except in the Boolean field {@code flag}. */
final class OperationGenerator {
  /** The records that can be deleted and purged. */
  static final List<String> VISIT_RECORDS =
      IntStream.range(0, 12).mapToObj(index -> "visit" + index).toList();

  private final Choices choices;
  private final int maxValueBytes;
  private final List<String> writtenRecords;
  private int lastValue;

  OperationGenerator(Choices choices) {
    this.choices = choices;
    maxValueBytes = choices.drawLogUniform(20, 2000);
    writtenRecords = choices.selectElements(VISIT_RECORDS, choices.drawLogUniform(3, 24));
  }

  Operations createInitialRecords() {
    return Operations.encode(
        VISIT_RECORDS.stream()
            .limit(8)
            .map(record -> Operation.create(record, createField()))
            .toList());
  }

  /** Returns operations on distinct records. */
  List<Operation> createMutation() {
    List<Operation> operations = new ArrayList<>();
    for (String record : choices.selectElements(writtenRecords, choices.random().nextInt(3))) {
      operations.add(
          switch (choices.random().nextInt(30)) {
            case 0, 1 -> Operation.delete(record);
            case 2, 3, 4, 5, 6 -> Operation.update(record, createField());
            case 7, 8 -> new Operation(Operation.Kind.UPDATE, record, List.of(), List.of("field0"));
            case 9, 10, 11, 12 -> Operation.create(record, createFlag());
            case 13, 14, 15 -> Operation.create(record, createField(), createFlag());
            default -> Operation.create(record, createField());
          });
    }
    if (operations.isEmpty() || choices.drawBoolean(0.5)) {
      operations.addFirst(
          Operation.create("chart", choices.drawBoolean(0.2) ? createFlag() : createField()));
    }
    return operations;
  }

  private Field createFlag() {
    return Field.of("flag", String.valueOf(choices.drawBoolean(0.7)));
  }

  private Field createField() {
    return Edit.createTextField(
        "field" + choices.random().nextInt(3),
        MarkerScanner.createMarker(++lastValue)
            + "x".repeat(choices.drawLogUniform(1, maxValueBytes)));
  }
}
