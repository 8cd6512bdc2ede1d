package io.epochsync.bench.check;

import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.WriteFactory;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Every value of every field of one patient, with its author. Not thread-safe. */
final class ConflictModel {
  /** {@code field} is null while the field does not exist. */
  private record Value(int author, boolean isQueued, @Nullable Field field) {
    /**
     * All administrators have one author index, so none of their writes counts as an own write. A
     * queued write states that it has seen only its own queue.
     */
    boolean isOwnWrite(WriteOutcome outcome) {
      return author == outcome.author()
          && author != Names.ADMINISTRATOR
          && (isQueued || !outcome.write().isQueued());
    }
  }

  private final WriteFactory factory;

  /** The values by record ID, field name and patient version. */
  private final Map<String, Map<String, NavigableMap<Integer, Value>>> records = new HashMap<>();

  private int version;

  ConflictModel(WriteFactory factory, int patient, PatientModel model) {
    this.factory = factory;
    factory
        .createInitialRecords(patient)
        .forEach(operation -> applyOperation(operation, Names.ADMINISTRATOR, false));
    model.visitWrites(
        (write, author) -> {
          version++;
          applyOperation(
              factory.createOperations(write).decode().getFirst(), author, write.isQueued());
        });
  }

  /** Returns whether {@code applied} replaced a value that its author had neither seen nor sent. */
  boolean replacesUnseenValue(WriteOutcome applied) {
    return matchesAnyField(
        applied,
        (values, newField) -> {
          Field replaced = getField(values, applied.version() - 1);
          return replaced != null
              && !replaced.equals(newField)
              && !replaced.equals(getField(values, applied.baseVersion()))
              && values.headMap(applied.version()).values().stream()
                  .noneMatch(value -> value.isOwnWrite(applied) && replaced.equals(value.field));
        });
  }

  /**
   * Returns whether a field of {@code held} had another writer and another value after its base
   * version.
   */
  boolean mayConflict(WriteOutcome held) {
    return matchesAnyField(
        held,
        (values, newField) -> {
          Collection<Value> later = values.tailMap(held.baseVersion(), false).values();
          return later.stream().anyMatch(value -> !value.isOwnWrite(held))
              && later.stream().anyMatch(value -> !Objects.equals(value.field, newField));
        });
  }

  /** Tests the values, and the new value, of each field that {@code outcome} sets or deletes. */
  private boolean matchesAnyField(
      WriteOutcome outcome, BiPredicate<NavigableMap<Integer, Value>, @Nullable Field> predicate) {
    Operation operation = factory.createOperations(outcome.write()).decode().getFirst();
    return operation.kind() == Operation.Kind.DELETE
        ? getFields(operation).values().stream().anyMatch(values -> predicate.test(values, null))
        : operation.set().stream()
            .anyMatch(field -> predicate.test(getValues(operation, field), field));
  }

  private void applyOperation(Operation operation, int author, boolean isQueued) {
    if (operation.kind() == Operation.Kind.DELETE) {
      getFields(operation)
          .values()
          .forEach(values -> values.put(version, new Value(author, isQueued, null)));
    }
    for (Field field : operation.set()) {
      getValues(operation, field).put(version, new Value(author, isQueued, field));
    }
  }

  private Map<String, NavigableMap<Integer, Value>> getFields(Operation operation) {
    return records.computeIfAbsent(operation.record(), _ -> new HashMap<>());
  }

  private NavigableMap<Integer, Value> getValues(Operation operation, Field field) {
    return getFields(operation).computeIfAbsent(field.name(), _ -> new TreeMap<>());
  }

  private static @Nullable Field getField(NavigableMap<Integer, Value> values, int version) {
    Map.Entry<Integer, Value> entry = values.floorEntry(version);
    return entry == null ? null : entry.getValue().field;
  }
}
