package io.epochsync.simulation.check;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The rules for a write to one record.
 *
 * @param revisions every operation that was applied to the record, newest first
 */
record RecordModel(List<Revision> revisions) {
  record Revision(long version, Author author, Operation operation) {
    boolean isDelete() {
      return operation.kind() == Operation.Kind.DELETE;
    }
  }

  /** Returns the fields that {@code operation} writes, by name, with null for those it unsets. */
  static Map<String, Field> listFields(Operation operation) {
    Map<String, Field> fields = new TreeMap<>();
    operation.set().forEach(field -> fields.put(field.name(), field));
    operation.unset().forEach(name -> fields.put(name, null));
    return fields;
  }

  boolean isLive() {
    return !revisions.isEmpty() && !revisions.getFirst().isDelete();
  }

  boolean hasExisted() {
    return !revisions.stream().allMatch(Revision::isDelete);
  }

  /** Returns why the record does not permit a push of {@code operation}, or null. */
  Reason findFault(Operation operation, long baseVersion, Predicate<Revision> isUnseen) {
    if (isLive() || operation.kind() == Operation.Kind.DELETE) {
      return null;
    }
    if (operation.kind() == Operation.Kind.UPDATE) {
      return hasExisted() ? Reason.RECORD_DELETED : Reason.RECORD_NOT_FOUND;
    }
    // A device's own delete counts as seen only until another writer deletes the record too.
    return streamEffectiveDeletes().anyMatch(delete -> delete.version > baseVersion)
            && isUnseen.test(revisions.getFirst())
        ? Reason.RECORD_DELETED
        : null;
  }

  /**
   * Returns the conflicts of {@code operation}. Only a release conflicts with a delete, because a
   * push replaces no value of a deleted record.
   */
  List<Conflict> findConflicts(
      Operation operation, Predicate<Revision> isUnseen, boolean isRelease) {
    List<Conflict> conflicts = new ArrayList<>();
    boolean isDelete = operation.kind() == Operation.Kind.DELETE;
    if ((isLive() ? isDelete : isRelease && !isDelete)
        && revisions.stream().anyMatch(excludeImportAfter(Revision::isDelete, isUnseen))) {
      conflicts.add(new Conflict(operation.record(), null));
    }
    boolean wasRecreated = isRelease && isLive() && streamEffectiveDeletes().anyMatch(isUnseen);
    listFields(operation)
        .forEach(
            (name, field) -> {
              if (!Objects.equals(field, getField(name))
                  && (wasRecreated || hasWrite(name, isUnseen))) {
                conflicts.add(new Conflict(operation.record(), name));
              }
            });
    return conflicts;
  }

  /** Returns whether {@code operation} sets a field with an unseen write to its current value. */
  boolean repeatsUnseenValue(Operation operation, Predicate<Revision> isUnseen) {
    return operation.set().stream()
        .anyMatch(
            field -> field.equals(getField(field.name())) && hasWrite(field.name(), isUnseen));
  }

  private Stream<Revision> streamEffectiveDeletes() {
    return revisions.stream()
        .gather(Gatherers.windowSliding(2))
        .filter(pair -> pair.getFirst().isDelete() && !pair.getLast().isDelete())
        .map(List::getFirst);
  }

  private boolean hasWrite(String name, Predicate<Revision> filter) {
    Predicate<Revision> writesField = revision -> listFields(revision.operation).containsKey(name);
    return streamWrites(name, excludeImportAfter(writesField, filter)).findAny().isPresent();
  }

  /** The import counts only until a later revision replaces what it wrote. */
  private Predicate<Revision> excludeImportAfter(
      Predicate<Revision> isReplacement, Predicate<Revision> filter) {
    Predicate<Revision> followsImport = revision -> revision.version > 0;
    return revisions.stream().anyMatch(followsImport.and(isReplacement))
        ? followsImport.and(filter)
        : filter;
  }

  private Field getField(String name) {
    return streamWrites(name, _ -> true).findFirst().map(fields -> fields.get(name)).orElse(null);
  }

  /**
   * Returns the fields of each revision since the last delete that writes the field {@code name}.
   */
  private Stream<Map<String, Field>> streamWrites(String name, Predicate<Revision> filter) {
    return revisions.stream()
        .takeWhile(revision -> !revision.isDelete())
        .filter(filter)
        .map(revision -> listFields(revision.operation))
        .filter(fields -> fields.containsKey(name));
  }
}
