package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Evaluates the {@link Guard}s of a write against its records before the write. */
public final class GuardCheck {
  private GuardCheck() {}

  /**
   * Returns those {@code guards} that fail in {@code view}. It can miss. Only the lock of a live
   * record needs the image, unless the index lacks records.
   */
  public static List<Guard> listFailures(List<Guard> guards, WriteView view, Hashes hashes) {
    PatientIndex index = view.getIndex();
    List<String> loadedRecords = new ArrayList<>();
    for (Guard guard : guards) {
      if (!index.hasAllRecords()
          || (guard.kind() == Guard.Kind.LOCK
              && index.getStatus(hashes.hashText(guard.record())) == RecordStatus.LIVE)) {
        loadedRecords.add(guard.record());
      }
    }
    if (!loadedRecords.isEmpty()) {
      view.getImage().loadRecords(loadedRecords);
    }
    List<Guard> failures = new ArrayList<>(0);
    for (Guard guard : guards) {
      RecordStatus status =
          index.hasAllRecords()
              ? index.getStatus(hashes.hashText(guard.record()))
              : view.getImage().getStatus(guard.record());
      if (isFailed(guard, status, record -> view.getImage().getRecord(record))) {
        failures.add(guard);
      }
    }
    return failures;
  }

  /**
   * Returns the failures of a held write, each with the version of the change that causes it, or 0.
   * A purge can have removed the record of a guard from {@code operations}.
   */
  static List<ConflictFinder.Finding> listFindings(
      List<Guard> guards,
      Operations operations,
      Function<String, RecordState> records,
      Hashes hashes) {
    if (guards.isEmpty()) {
      return List.of();
    }
    List<String> recordIds = operations.listRecords();
    Set<String> remainingIds = new HashSet<>(recordIds);
    List<ConflictFinder.Finding> findings = new ArrayList<>();
    for (Guard guard : guards) {
      if (remainingIds.contains(guard.record())) {
        RecordState record = records.apply(guard.record());
        if (isFailed(guard, record.status, records)) {
          findings.add(
              new ConflictFinder.Finding(guard.toConflict(), findVersion(guard, record, hashes)));
        }
      } else if (guard.kind() == Guard.Kind.LIMIT) {
        MutationResult.Conflict conflict =
            Guard.of(guard.kind(), guard.rule(), recordIds.getFirst()).toConflict();
        findings.add(new ConflictFinder.Finding(conflict, 0));
      }
    }
    return findings;
  }

  private static boolean isFailed(
      Guard guard, RecordStatus status, Function<String, RecordState> records) {
    return switch (guard.kind()) {
      case CREATE -> status != RecordStatus.LIVE;
      case UPDATE -> status == RecordStatus.LIVE;
      case LOCK -> status == RecordStatus.LIVE && isLocked(guard, records.apply(guard.record()));
      case DELETE, FIELD, LIMIT -> true;
    };
  }

  /** Stored strings are canonical, but a number keeps the notation of its author. */
  private static boolean isLocked(Guard guard, RecordState record) {
    RecordContent content = Objects.requireNonNull(record.getContent());
    String json = content.findJson(Objects.requireNonNull(guard.field()));
    String lockingJson = Objects.requireNonNull(guard.lockingJson());
    if (json != null && isNumber(json) && isNumber(lockingJson)) {
      return Double.parseDouble(json) == Double.parseDouble(lockingJson);
    }
    return lockingJson.equals(json);
  }

  private static boolean isNumber(String json) {
    return json.charAt(0) == '-' || Character.isDigit(json.charAt(0));
  }

  private static long findVersion(Guard guard, RecordState record, Hashes hashes) {
    if (guard.kind() != Guard.Kind.LOCK) {
      return 0;
    }
    long fieldHash =
        hashes.hashPair(
            hashes.hashText(guard.record()),
            hashes.hashText(Objects.requireNonNull(guard.field())));
    return record.getHistory().getFieldStamp(fieldHash, true).version();
  }
}
