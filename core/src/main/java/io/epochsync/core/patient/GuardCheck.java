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
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Evaluates the {@link Guard}s of a write against its records before the write. */
public final class GuardCheck {
  private GuardCheck() {}

  /**
   * Returns those {@code guards} that fail in {@code view}. It can miss. Unless the index lacks
   * records, only a lock needs the image, and only if it is not known to be open.
   */
  public static List<Guard> listFailures(List<Guard> guards, WriteView view, Hashes hashes) {
    List<Guard> failures = new ArrayList<>(0);
    if (!view.getIndex().hasAllRecords()) {
      view.getImage().loadRecords(guards.stream().map(Guard::record).toList());
    }
    for (Guard guard : guards) {
      RecordStatus status =
          view.getIndex().hasAllRecords()
              ? view.getIndex().getStatus(hashes.hashText(guard.record()))
              : view.getImage().getStatus(guard.record());
      if (isFailed(guard, status, () -> mayBeLocked(guard, status, view, hashes))) {
        failures.add(guard);
      }
    }
    if (failures.stream().anyMatch(guard -> guard.kind() == Guard.Kind.LOCK)) {
      view.getImage().loadRecords(failures.stream().map(Guard::record).toList());
      failures.removeIf(guard -> guard.kind() == Guard.Kind.LOCK && !isLocked(guard, view, hashes));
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
        if (isFailed(guard, record.status, () -> hasLockingValue(guard, record))) {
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

  private static boolean isFailed(Guard guard, RecordStatus status, BooleanSupplier isLocked) {
    return switch (guard.kind()) {
      case CREATE -> status != RecordStatus.LIVE;
      case UPDATE -> status == RecordStatus.LIVE;
      case LOCK -> isLocked.getAsBoolean();
      case DELETE, FIELD, LIMIT -> true;
    };
  }

  private static boolean mayBeLocked(
      Guard lock, RecordStatus status, WriteView view, Hashes hashes) {
    long fieldHash = hashField(lock, hashes);
    long lockHash = hashLock(lock, fieldHash, hashes);
    if (status == RecordStatus.LIVE
        && !isStillOpen(
            Objects.requireNonNull(lock.lockingJson()),
            fieldHash,
            view.getOpenLocks().findVersion(lockHash),
            view.getIndex(),
            hashes)) {
      return true;
    }
    view.getOpenLocks().putVersion(lockHash, view.getVersion());
    return false;
  }

  private static boolean isLocked(Guard lock, WriteView view, Hashes hashes) {
    if (hasLockingValue(lock, view.getImage().getRecord(lock.record()))) {
      return true;
    }
    view.getOpenLocks()
        .putVersion(hashLock(lock, hashField(lock, hashes), hashes), view.getVersion());
    return false;
  }

  private static long hashLock(Guard lock, long fieldHash, Hashes hashes) {
    return hashes.hashPair(fieldHash, hashes.hashText(Objects.requireNonNull(lock.lockingJson())));
  }

  /** Returns whether no write after {@code openVersion} can have set the field to {@code json}. */
  private static boolean isStillOpen(
      String json, long fieldHash, long openVersion, PatientIndex index, Hashes hashes) {
    if (openVersion == OpenLocks.UNKNOWN || !index.hasStampsAfter(openVersion)) {
      return false;
    }
    // The hash of a string leaves out its quotes.
    String value = json.startsWith("\"") ? json.substring(1, json.length() - 1) : json;
    return index.getForeignVersion(fieldHash, SeenVersions.NO_AUTHOR) <= openVersion
        || (!isNumber(json) && !index.mayHaveValue(fieldHash, hashes.hashText(value)));
  }

  /** Stored strings are canonical, but a number keeps the notation of its author. */
  private static boolean hasLockingValue(Guard guard, RecordState record) {
    RecordContent content = record.getContent();
    String json = content == null ? null : content.findJson(Objects.requireNonNull(guard.field()));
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
    return guard.kind() == Guard.Kind.LOCK
        ? record.getHistory().getFieldStamp(hashField(guard, hashes), true).version()
        : 0;
  }

  private static long hashField(Guard guard, Hashes hashes) {
    return hashes.hashPair(
        hashes.hashText(guard.record()), hashes.hashText(Objects.requireNonNull(guard.field())));
  }
}
