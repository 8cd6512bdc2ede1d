package io.epochsync.simulation.check;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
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
  Reason findFault(Operation operation, AuthorView view) {
    if (isLive() || operation.kind() == Operation.Kind.DELETE) {
      return null;
    }
    if (operation.kind() == Operation.Kind.UPDATE) {
      return hasExisted() ? Reason.RECORD_DELETED : Reason.RECORD_NOT_FOUND;
    }
    return findUnseenDeletion(view).isPresent() ? Reason.RECORD_DELETED : null;
  }

  /**
   * Returns the conflicts of {@code operation} with the version of each change. A push reports a
   * delete's conflicts as the whole record, and one with a record that is still deleted as a fault.
   */
  Map<Conflict, Long> findConflicts(Operation operation, AuthorView view, boolean isRelease) {
    Map<Conflict, Long> conflicts = new LinkedHashMap<>();
    boolean isDelete = operation.kind() == Operation.Kind.DELETE;
    Map<String, Field> written = listFields(operation);
    if (isDelete) {
      revisions.forEach(
          revision ->
              listFields(revision.operation).keySet().forEach(name -> written.put(name, null)));
    } else if (isLive() || isRelease) {
      findUnseenDeletion(view)
          .ifPresent(
              delete -> conflicts.put(new Conflict(operation.record(), null), delete.version));
    }
    if (isRelease && !isDelete && !isLive()) {
      revisions.stream()
          .filter(
              revision ->
                  revision.version > Math.max(0, view.getDeletionVersion(operation.record()))
                      && !view.isOwn().test(revision))
          .findFirst()
          .ifPresent(
              revision ->
                  conflicts.merge(
                      new Conflict(operation.record(), null), revision.version, Math::max));
    }
    written.forEach(
        (name, field) -> {
          if (!Objects.equals(field, getField(name))) {
            findUnseenWrite(name, view)
                .ifPresent(
                    write ->
                        conflicts.put(
                            new Conflict(operation.record(), isDelete && !isRelease ? null : name),
                            write.version));
          }
        });
    return conflicts;
  }

  /** Returns whether {@code operation} sets a field with an unseen write to its current value. */
  boolean repeatsUnseenValue(Operation operation, AuthorView view) {
    return operation.set().stream()
        .anyMatch(
            field ->
                field.equals(getField(field.name()))
                    && findUnseenWrite(field.name(), view).isPresent());
  }

  /** A device has seen the last deletion if it deleted the record last, or created it again. */
  private Optional<Revision> findUnseenDeletion(AuthorView view) {
    List<Revision> current =
        revisions.stream().takeWhile(revision -> !revision.isDelete()).toList();
    return streamEffectiveDeletes()
        .findFirst()
        .filter(delete -> delete.version > view.getDeletionVersion(delete.operation.record()))
        .filter(_ -> !view.isOwn().test(isLive() ? current.getLast() : revisions.getFirst()));
  }

  private Stream<Revision> streamEffectiveDeletes() {
    return revisions.stream()
        .gather(Gatherers.windowSliding(2))
        .filter(pair -> pair.getFirst().isDelete() && !pair.getLast().isDelete())
        .map(List::getFirst);
  }

  /** The import counts only until a later revision replaces what it wrote. */
  private Optional<Revision> findUnseenWrite(String name, AuthorView view) {
    boolean isImportReplaced = streamWrites(name).anyMatch(revision -> revision.version > 0);
    return streamWrites(name)
        .filter(
            revision ->
                (revision.version > 0 || !isImportReplaced) && view.missesField(revision, name))
        .findFirst();
  }

  Field getField(String name) {
    return streamWrites(name)
        .findFirst()
        .map(write -> listFields(write.operation).get(name))
        .orElse(null);
  }

  /** Returns the revisions since the last delete that write the field {@code name}. */
  private Stream<Revision> streamWrites(String name) {
    return revisions.stream()
        .takeWhile(revision -> !revision.isDelete())
        .filter(revision -> listFields(revision.operation).containsKey(name));
  }
}
