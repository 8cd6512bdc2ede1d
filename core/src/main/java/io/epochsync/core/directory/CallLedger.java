package io.epochsync.core.directory;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The recent administrator calls of one partition, by which a repeat gets the original result. It
 * is replicated state. Idempotency keys are in memory. Operations, of which one request can have
 * thousands, are in the paged entries of their targets. Owned by the state thread.
 *
 * <p>Retention is measured on the ledger's own clock. That clock adds up the intervals between log
 * entries and limits each, so that a jump of a leader's clock removes no call early. Nor does a
 * limit: a leader refuses the calls that do not fit.
 */
public final class CallLedger extends Persistent {
  /** Before feature level 4, the call whose retention ends first is removed above this count. */
  static final int LEGACY_CALL_COUNT = 50_000;

  /** The same for the operations of one target. */
  static final int LEGACY_TARGET_OPERATIONS = 5_000;

  /** A leader adds no operation to a target that has this many. All calls of a batch fit. */
  public static final int MAX_TARGET_OPERATIONS = 6_000;

  /** The additional operations of a target that fit if they only remove access or data. */
  static final int RESERVED_TARGET_OPERATIONS = 1_000;

  static final long MAX_CLOCK_STEP_MILLIS = 10_000;

  private static final int MAX_REMOVALS_PER_ENTRY = 1_000;
  private static final RecordCodec<Call> CALL_CODEC = RecordCodec.of(Call.class);
  private static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);

  private final ChangeTracker changes;
  private final IntSupplier featureLevel;
  private final Map<Long, Call> callsById = new HashMap<>();
  private final NavigableSet<Call> callsByRetention =
      new TreeSet<>(
          Comparator.comparingLong(Call::retainedUntilMillis).thenComparingLong(Call::id));

  private long clockMillis;
  private long lastEntryMillis;

  /** The clock stands still from this time on, at which every operation has expired. */
  private long operationsExpiryMillis;

  /** The time at which the operations of all targets with a quarter of their limit have expired. */
  private long largeTargetExpiryMillis;

  /**
   * An idempotency key.
   *
   * @param fingerprint the hash of the first request with the key
   * @param value the result that was recorded with the key, if any
   */
  public record Call(long id, long retainedUntilMillis, long fingerprint, @Nullable Long value) {}

  /** An access operation, and its result once it has finished. */
  record Operation(long id, long retainedUntilMillis, @Nullable AccessResult result) {}

  private record Head(
      long clockMillis,
      long lastEntryMillis,
      long operationsExpiryMillis,
      @Nullable Long largeTargetExpiryMillis) {}

  CallLedger(ChangeTracker changes, IntSupplier featureLevel) {
    this.featureLevel = featureLevel;
    this.changes = changes;
  }

  public long getClockMillis() {
    return clockMillis;
  }

  /** Returns whether a target that has reached a quarter of its limit has unexpired operations. */
  public boolean hasLargeTarget() {
    return clockMillis < largeTargetExpiryMillis;
  }

  public int getCallCount() {
    return callsById.size();
  }

  public @Nullable Call findCall(long id) {
    return callsById.get(id);
  }

  /**
   * Adds a call or extends its retention, and returns it. The first fingerprint and the first value
   * are kept. With another fingerprint, nothing changes.
   */
  public Call recordCall(long id, long fingerprint, @Nullable Long value, long retentionMillis) {
    Call known = callsById.getOrDefault(id, new Call(id, 0, fingerprint, null));
    if (known.fingerprint != fingerprint) {
      return known;
    }
    if (dropsUnexpiredCalls()
        && callsById.size() == LEGACY_CALL_COUNT
        && !callsById.containsKey(id)) {
      removeFirstCall();
    }
    Call call =
        new Call(
            id,
            Math.max(known.retainedUntilMillis, clockMillis + retentionMillis),
            fingerprint,
            known.value == null ? value : known.value);
    saveCall(call);
    return call;
  }

  /** Takes the time of the next log entry, and removes calls whose retention has ended. */
  public void advanceClock(long entryMillis) {
    if (!callsById.isEmpty() || clockMillis < operationsExpiryMillis) {
      clockMillis += Math.clamp(entryMillis - lastEntryMillis, 0, MAX_CLOCK_STEP_MILLIS);
      changes.markDirty(this);
    }
    lastEntryMillis = entryMillis;
    for (int count = 0;
        count < MAX_REMOVALS_PER_ENTRY
            && !callsById.isEmpty()
            && callsByRetention.first().retainedUntilMillis < clockMillis;
        count++) {
      removeFirstCall();
    }
  }

  @Nullable Operation findOperation(DirectoryEntry entry, long id) {
    for (Operation operation : entry.operations) {
      if (operation.id == id && isRetained(operation)) {
        return operation;
      }
    }
    return null;
  }

  /**
   * Returns null if {@code request} fits {@code entry}, and otherwise when its last operation
   * expires.
   */
  @Nullable Long findSpaceMillis(DirectoryEntry entry, AccessRequest request) {
    int limit =
        MAX_TARGET_OPERATIONS
            + (isRemoval(entry, request.operation()) ? RESERVED_TARGET_OPERATIONS : 0);
    if (entry.operations.size() < limit
        || endsAccess(entry, request.operation())
        || findOperation(entry, request.id()) != null) {
      return null;
    }
    LongSummaryStatistics retentions =
        entry.operations.stream()
            .filter(this::isRetained)
            .mapToLong(Operation::retainedUntilMillis)
            .summaryStatistics();
    return retentions.getCount() < limit ? null : retentions.getMax();
  }

  /** Adds an operation or extends its retention, and returns it. */
  Operation recordOperation(DirectoryEntry entry, long id, long retentionMillis) {
    Operation known =
        Objects.requireNonNullElse(findOperation(entry, id), new Operation(id, 0, null));
    Operation operation =
        new Operation(
            id, Math.max(known.retainedUntilMillis, clockMillis + retentionMillis), known.result);
    saveOperation(entry, operation);
    return operation;
  }

  /**
   * Does nothing unless operation {@code id} is retained. An entry is loaded whole, so it keeps no
   * record IDs of its thousands of results.
   */
  void recordResult(DirectoryEntry entry, long id, AccessResult result) {
    Operation known = findOperation(entry, id);
    if (known != null) {
      saveOperation(
          entry,
          new Operation(id, known.retainedUntilMillis, result.withMissingRecords(List.of())));
    }
  }

  /** No rule sees an expired operation, so each replica can drop them at any time. */
  void dropExpiredOperations(DirectoryEntry entry) {
    if (!entry.operations.isEmpty()) {
      entry.operations = List.copyOf(entry.operations.stream().filter(this::isRetained).toList());
    }
  }

  void load(Store store) {
    Table.CALL.loadRows(store, CALL_CODEC, this::indexCall);
    Table.CALL_HEAD.loadRows(
        store,
        HEAD_CODEC,
        head -> {
          clockMillis = head.clockMillis;
          lastEntryMillis = head.lastEntryMillis;
          operationsExpiryMillis = head.operationsExpiryMillis;
          largeTargetExpiryMillis = Objects.requireNonNullElse(head.largeTargetExpiryMillis, 0L);
        });
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    checkpoint.putRow(
        Table.CALL_HEAD.getPrefix(),
        HEAD_CODEC,
        new Head(clockMillis, lastEntryMillis, operationsExpiryMillis, largeTargetExpiryMillis));
  }

  /**
   * Returns whether {@code operation} ends access that {@code entry} has now, and so fits beyond
   * every limit. Their number is bounded, because the calls that return the access are refused. Any
   * ID can be revoked as a device, so those have a second reserve.
   */
  private static boolean endsAccess(DirectoryEntry entry, AccessOperation operation) {
    return switch (operation) {
      case AccessOperation.SetMembership membership ->
          !membership.isMember()
              && Objects.requireNonNullElse(entry.suspendedTeams, entry.user.teams())
                  .contains(membership.team())
              && entry.user.sourceVersions().stream()
                  .noneMatch(
                      stored ->
                          stored.team().equals(membership.team().name())
                              && membership.sourceVersion() != null
                              && membership.sourceVersion() < stored.value());
      case AccessOperation.SetSuspension suspension ->
          suspension.isSuspended() && entry.suspendedTeams == null;
      case AccessOperation.RevokeDevice revoke ->
          !entry.user.revokedDevices().contains(revoke.device())
              && entry.user.revokedDevices().size() < RESERVED_TARGET_OPERATIONS;
      case AccessOperation.PurgePatient purge ->
          purge.records().isEmpty()
              && entry.patient != null
              && !entry.patient.isPurged()
              && entry.legalHold == null;
      default -> false;
    };
  }

  private static boolean isRemoval(DirectoryEntry entry, AccessOperation operation) {
    return switch (operation.getOriginal()) {
      case AccessOperation.SetMembership membership -> !membership.isMember();
      case AccessOperation.SetSuspension suspension -> suspension.isSuspended();
      case AccessOperation.AssignPatient assign ->
          entry.patient != null
              && Lists.subtract(assign.teams(), entry.patient.assignment().teams()).isEmpty()
              && !assign.teams().containsAll(entry.patient.assignment().teams());
      case AccessOperation.RevokeDevice _,
          AccessOperation.RevokeSharedDevice _,
          AccessOperation.PurgePatient _ ->
          true;
      default -> false;
    };
  }

  private boolean dropsUnexpiredCalls() {
    return featureLevel.getAsInt() < FeatureLevel.ATOMIC_CALLS;
  }

  private boolean isRetained(Operation operation) {
    return operation.retainedUntilMillis >= clockMillis;
  }

  private void saveOperation(DirectoryEntry entry, Operation operation) {
    List<Operation> operations = new ArrayList<>(entry.operations);
    operations.removeIf(other -> other.id == operation.id || !isRetained(other));
    if (dropsUnexpiredCalls() && operations.size() == LEGACY_TARGET_OPERATIONS) {
      operations.remove(
          Collections.min(operations, Comparator.comparingLong(Operation::retainedUntilMillis)));
    }
    operations.add(operation);
    entry.operations = List.copyOf(operations);
    entry.markDirty();
    operationsExpiryMillis = Math.max(operationsExpiryMillis, operation.retainedUntilMillis + 1);
    if (!dropsUnexpiredCalls() && operations.size() >= MAX_TARGET_OPERATIONS / 4) {
      largeTargetExpiryMillis = operationsExpiryMillis;
    }
    changes.markDirty(this);
  }

  private void saveCall(Call call) {
    indexCall(call);
    changes.getNextCheckpoint().putRow(Table.CALL.createKey(call.id), CALL_CODEC, call);
    changes.markDirty(this);
  }

  private void indexCall(Call call) {
    Call replaced = callsById.put(call.id, call);
    if (replaced != null) {
      callsByRetention.remove(replaced);
    }
    callsByRetention.add(call);
  }

  private void removeFirstCall() {
    long id = callsByRetention.removeFirst().id;
    callsById.remove(id);
    changes.getNextCheckpoint().deleteRow(Table.CALL.createKey(id));
  }
}
