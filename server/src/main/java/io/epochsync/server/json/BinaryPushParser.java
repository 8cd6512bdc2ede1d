package io.epochsync.server.json;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Parses the body of a binary push into the same canonical mutations as {@link PushParser}. */
final class BinaryPushParser {
  /** A valid mutation is encoded in fewer bytes. Its names in {@code after} count as characters. */
  private static final int MAX_ENCODED_BYTES = 3 * Limits.MAX_MUTATION_BYTES;

  private final InputCheck check = new InputCheck();
  private final PushBuilder builder = new PushBuilder(check);

  private BinaryPushParser() {}

  /** See {@link PushFormat#parseIfShort}. */
  static Optional<Push> parseIfShort(byte[] body, int maxMutations) {
    try {
      PushReader reader = new PushReader(body);
      return reader.getMutationCount() > maxMutations
          ? Optional.empty()
          : Optional.of(new BinaryPushParser().readPush(reader));
    } catch (MalformedDataException e) {
      throw JsonInput.createInvalid("body is not a valid binary push: " + e.getMessage());
    }
  }

  private Push readPush(PushReader reader) {
    builder.checkHistories(reader.getHistories());
    while (reader.nextMutation()) {
      if (reader.getMutationBytes() > MAX_ENCODED_BYTES) {
        builder.rejectTooLarge(reader.peekKey(), false);
        continue;
      }
      try {
        builder.addMutation(markUnseenPatient(canonicalizeMutation(reader.readMutation())));
      } catch (MalformedDataException | ApiException e) {
        builder.rejectInvalid(reader.peekKey(), "the mutation is malformed: " + e.getMessage());
      }
    }
    return builder.getPush();
  }

  /**
   * A form that was opened from a copy has that copy's history. Without one, base version 0 does
   * not include the imported records.
   */
  private static Mutation markUnseenPatient(Mutation mutation) {
    return mutation.baseVersion() == 0 && mutation.after() != null && mutation.history() == null
        ? mutation.withBaseVersion(Mutation.UNSEEN_PATIENT)
        : mutation;
  }

  private Mutation canonicalizeMutation(Mutation mutation) {
    if (mutation.estimateBytes() > Limits.MAX_MUTATION_BYTES
        || PlainOperations.isPlain(mutation.operations())) {
      return mutation;
    }
    List<Operation> operations = mutation.operations().decodeStrictly();
    operations.replaceAll(this::canonicalizeOperation);
    return mutation.withOperations(
        check.hasFault() ? Operations.EMPTY : Operations.encode(operations));
  }

  private Operation canonicalizeOperation(Operation operation) {
    List<Field> set = new ArrayList<>(operation.set());
    set.replaceAll(this::canonicalizeField);
    check.sortFields("set", set);
    return builder.createOperation(operation.kind(), operation.record(), set, operation.unset());
  }

  private Field canonicalizeField(Field field) {
    check.checkFieldName("set", field.name());
    return JsonInput.readDocument(
        ByteBuffer.wrap(field.json()),
        "a value of set",
        input -> {
          byte[] json = input.readValue("set");
          String fault = input.takeFault();
          if (fault != null) {
            check.addFault(fault);
          }
          return new Field(field.name(), json);
        });
  }
}
