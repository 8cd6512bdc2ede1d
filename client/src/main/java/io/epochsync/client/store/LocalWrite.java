package io.epochsync.client.store;

import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A mutation made on this device, and its outcome so far.
 *
 * @param sequence the position in the upload queue
 * @param mutation has only the operations that the device still stores
 * @param result null while the write is queued; never has the status {@code RETRY}
 * @param purgedRecords the records whose operations a purge removed from {@code mutation}
 * @param isCreationObsolete whether {@code mutation} creates a patient that a page has already
 *     delivered or removed, so that this write no longer makes the patient visible
 * @param replacedKey the held write that must be withdrawn before this one is pushed. It is null in
 *     each state but {@link WriteState#REPLACING}.
 */
public record LocalWrite(
    long sequence,
    Mutation mutation,
    @Nullable MutationResult result,
    List<String> purgedRecords,
    boolean isCreationObsolete,
    ReplayState replay,
    PurgeCheck purgeCheck,
    @Nullable String replacedKey) {

  public WriteState getState() {
    if (result == null) {
      return replacedKey == null ? WriteState.QUEUED : WriteState.REPLACING;
    }
    if (result.status() == Status.APPLIED) {
      return replay.retainedAtMillis() == 0 ? WriteState.APPLIED : WriteState.RETAINED;
    }
    if (result.status() == Status.HELD) {
      return WriteState.HELD;
    }
    return result.reason() == Reason.DISCARDED ? WriteState.DISCARDED : WriteState.REJECTED;
  }

  /** Returns this write after {@code event}, without storing it. */
  public LocalWrite applyEvent(WriteEvent event) {
    return WriteStateMachine.applyEvent(this, event);
  }

  /** Returns whether this write is applied, and is kept only for a replay after a restore. */
  public boolean isRetained() {
    return getState() == WriteState.RETAINED;
  }

  public LocalWrite withReplay(ReplayState newReplay) {
    return new LocalWrite(
        sequence,
        mutation,
        result,
        purgedRecords,
        isCreationObsolete,
        newReplay,
        purgeCheck,
        replacedKey);
  }

  public LocalWrite withResyncTeam(@Nullable String team) {
    return withPurgeCheck(new PurgeCheck(team, purgeCheck.stateCount()));
  }

  public LocalWrite withStateCount(long stateCount) {
    return withPurgeCheck(new PurgeCheck(purgeCheck.resyncTeam(), stateCount));
  }

  public boolean isAwaitingResync() {
    return purgeCheck.resyncTeam() != null;
  }

  public LocalWrite withBase(long baseVersion, List<Dependency> after) {
    return withMutation(mutation.withBaseVersion(baseVersion).withAfter(after));
  }

  /** Returns whether this write has no result: it is queued, or will be after a withdrawal. */
  public boolean isQueued() {
    return result == null;
  }

  /** Returns whether this write creates a patient that no page has delivered or removed yet. */
  public boolean createsUndeliveredPatient() {
    return mutation.createPatient() && !isCreationObsolete;
  }

  /** Returns the team in which this write makes an undelivered patient visible, or null. */
  public @Nullable String getAdmissionTeam() {
    return createsUndeliveredPatient() && (isQueued() || hasStatus(Status.APPLIED))
        ? mutation.team()
        : null;
  }

  public boolean hasStatus(Status status) {
    return result != null && result.status() == status;
  }

  public boolean hasOutcome(MutationResult other) {
    return result != null && result.status() == other.status() && result.reason() == other.reason();
  }

  public boolean isHeldOrDiscarded() {
    return hasStatus(Status.HELD) || hasReason(Reason.DISCARDED);
  }

  /**
   * Returns whether the server has stored this write. It keeps a discarded one, but did not before
   * writes had {@code after}.
   */
  public boolean isStoredOnServer() {
    return hasStatus(Status.APPLIED)
        || hasStatus(Status.HELD)
        || (hasReason(Reason.DISCARDED) && mutation.after() != null);
  }

  /** Returns whether this write has text that the server may lack. */
  public boolean isOnlyCopy() {
    return isQueued() || (!isStoredOnServer() && !mutation.operations().isEmpty());
  }

  public boolean hasReason(Reason reason) {
    return result != null && result.reason() == reason;
  }

  /** Returns the distinct records of the stored operations, in order. */
  public Set<String> listRecords() {
    Set<String> records = new LinkedHashSet<>();
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      records.add(scanner.getRecord());
    }
    return records;
  }

  /** Returns this write with {@code newResult}, or in the state {@code QUEUED} if that is null. */
  LocalWrite withResult(@Nullable MutationResult newResult) {
    return new LocalWrite(
        sequence, mutation, newResult, purgedRecords, isCreationObsolete, replay, purgeCheck, null);
  }

  /** Returns this write unchanged if it does not create its patient. */
  public LocalWrite markCreationObsolete() {
    return new LocalWrite(
        sequence,
        mutation,
        result,
        purgedRecords,
        mutation.createPatient(),
        replay,
        purgeCheck,
        replacedKey);
  }

  /** Returns this write with the {@code createPatient} and {@code team} of {@code admission}. */
  public LocalWrite withAdmission(Mutation admission) {
    return withMutation(
        new Mutation(
            mutation.key(),
            mutation.patient(),
            mutation.operations(),
            mutation.baseVersion(),
            admission.team(),
            mutation.holdOnConflict(),
            true,
            mutation.history(),
            mutation.after()));
  }

  public LocalWrite withHistory(Mutation.History history) {
    return withMutation(mutation.withBasis(history, mutation.after()));
  }

  public LocalWrite withAfter(List<Dependency> after) {
    return withMutation(mutation.withAfter(after));
  }

  /** Returns this write with the version that {@code versionGetter} gives each dependency. */
  public LocalWrite withDependencyVersions(ToLongFunction<Dependency> versionGetter) {
    return withMutation(mutation.withDependencyVersions(versionGetter));
  }

  LocalWrite withoutOperations() {
    LocalWrite write = withMutation(mutation.withOperations(Operations.EMPTY));
    return mutation.after() == null ? write : write.withAfter(Collections.emptyList());
  }

  /** Returns this write without the operations on records that {@code isPurged} accepts. */
  LocalWrite excludeRecords(Predicate<String> isPurged) {
    Set<String> excluded = listRecords();
    excluded.removeIf(isPurged.negate());
    if (excluded.isEmpty()) {
      return this;
    }
    Operations remainder = mutation.operations().excludeRecords(excluded);
    List<String> allExcluded = new ArrayList<>(purgedRecords);
    allExcluded.addAll(excluded);
    LocalWrite write =
        new LocalWrite(
            sequence,
            mutation.withOperations(remainder),
            result,
            Collections.unmodifiableList(allExcluded),
            isCreationObsolete,
            replay,
            purgeCheck,
            replacedKey);
    return write.mapDependencies(entry -> excludeRecords(entry, excluded));
  }

  /**
   * Returns the mutation to push. It names each purged record in an update without fields, so that
   * the server holds the other operations instead of applying a part of an atomic change.
   */
  public Mutation toPushedMutation() {
    Mutation pushed = mutation.withNeedsReview(replay.needsReview());
    if (purgedRecords.isEmpty()) {
      return pushed;
    }
    List<Operation> operations = mutation.operations().decode();
    purgedRecords.forEach(record -> operations.add(Operation.update(record)));
    return pushed.withOperations(Operations.encode(operations));
  }

  /** Returns the bytes that a {@link Storage} adapter stores. */
  public byte[] encode() {
    return LocalWriteCodec.encode(this);
  }

  /** Decodes the bytes that this or an earlier release has encoded. */
  public static LocalWrite decode(byte[] bytes) {
    return LocalWriteCodec.decode(bytes);
  }

  private LocalWrite withPurgeCheck(PurgeCheck check) {
    return new LocalWrite(
        sequence, mutation, result, purgedRecords, isCreationObsolete, replay, check, replacedKey);
  }

  private LocalWrite withMutation(Mutation newMutation) {
    return new LocalWrite(
        sequence,
        newMutation,
        result,
        purgedRecords,
        isCreationObsolete,
        replay,
        purgeCheck,
        replacedKey);
  }

  private LocalWrite mapDependencies(UnaryOperator<Dependency> mapper) {
    List<Dependency> after = mutation.after();
    return after == null
        ? this
        : withAfter(after.stream().map(mapper).collect(Collectors.toList()));
  }

  private static Dependency excludeRecords(Dependency entry, Set<String> records) {
    List<Dependency.RecordField> fields = new ArrayList<>(entry.fields());
    fields.removeIf(field -> records.contains(field.record()));
    List<String> deletions = new ArrayList<>(entry.deletions());
    deletions.removeAll(records);
    return new Dependency(entry.key(), entry.version(), fields, deletions);
  }
}
