package io.epochsync.simulation.workload;

import io.epochsync.client.Edit;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates random operations in which every value is unique. */
final class OperationGenerator {
  /** The records that can be deleted and purged. */
  static final List<String> VISIT_RECORDS =
      IntStream.range(0, 12).mapToObj(index -> "visit" + index).toList();

  private final Choices choices;
  private final int maxValueBytes;
  private int lastValue;

  OperationGenerator(Choices choices) {
    this.choices = choices;
    maxValueBytes = choices.drawLogUniform(20, 2000);
  }

  Operations createInitialRecords() {
    return Operations.encode(
        VISIT_RECORDS.stream()
            .limit(8)
            .map(record -> Operation.create(record, createField()))
            .toList());
  }

  /** Every mutation writes the chart, so that a record purge never leaves it without operations. */
  List<Operation> createMutation() {
    List<Operation> operations = new ArrayList<>(List.of(Operation.create("chart", createField())));
    for (String record : choices.selectElements(VISIT_RECORDS, choices.random().nextInt(3))) {
      operations.add(
          switch (choices.random().nextInt(30)) {
            case 0 -> Operation.delete(record);
            case 1, 2, 3, 4, 5, 6 -> Operation.update(record, createField());
            case 7, 8 -> new Operation(Operation.Kind.UPDATE, record, List.of(), List.of("field0"));
            default -> Operation.create(record, createField());
          });
    }
    return operations;
  }

  private Field createField() {
    return Edit.createTextField(
        "field" + choices.random().nextInt(3),
        MarkerScanner.createMarker(++lastValue)
            + "x".repeat(choices.drawLogUniform(1, maxValueBytes)));
  }
}
