package io.epochsync.bench.load;

import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * States what an offline tablet's forms showed, as the client libraries do: each write is made on
 * top of all earlier ones. A mutation has one operation. Not thread-safe.
 */
final class OfflineQueue {
  private final Map<List<String>, List<Mutation>> writesByRecord = new HashMap<>();

  /** Returns {@code mutation} with {@code history} and its {@code after}. */
  Mutation addMutation(Mutation mutation, Mutation.History history) {
    Operation operation = getOperation(mutation);
    List<Mutation> earlierWrites =
        writesByRecord.computeIfAbsent(
            List.of(mutation.patient(), operation.record()), _ -> new ArrayList<>());
    List<Dependency> after = listDependencies(operation, earlierWrites);
    earlierWrites.add(mutation);
    return mutation.withBasis(history, after);
  }

  /** Lists the record's last write, its last deletion and the last write of each written field. */
  private static List<Dependency> listDependencies(
      Operation operation, List<Mutation> earlierWrites) {
    Set<String> writtenFields = listFieldNames(operation);
    Map<String, Mutation> suppliers = new LinkedHashMap<>();
    Mutation deletion = null;
    for (Mutation earlier : earlierWrites) {
      if (getOperation(earlier).kind() == Operation.Kind.DELETE) {
        suppliers.clear();
        deletion = earlier;
      }
      listFieldNames(getOperation(earlier)).stream()
          .filter(name -> operation.kind() == Operation.Kind.DELETE || writtenFields.contains(name))
          .forEach(name -> suppliers.put(name, earlier));
    }
    List<Dependency> after = new ArrayList<>();
    for (Mutation earlier : earlierWrites) {
      List<Dependency.RecordField> fields =
          suppliers.entrySet().stream()
              .filter(entry -> entry.getValue().equals(earlier))
              .map(entry -> new Dependency.RecordField(operation.record(), entry.getKey()))
              .toList();
      List<String> deletions = earlier.equals(deletion) ? List.of(operation.record()) : List.of();
      if (!fields.isEmpty() || !deletions.isEmpty() || earlier.equals(earlierWrites.getLast())) {
        after.add(new Dependency(earlier.key(), Dependency.UNACKNOWLEDGED, fields, deletions));
      }
    }
    return after;
  }

  private static Set<String> listFieldNames(Operation operation) {
    return operation.set().stream().map(Field::name).collect(Collectors.toSet());
  }

  private static Operation getOperation(Mutation mutation) {
    return mutation.operations().decode().getFirst();
  }
}
