package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Decision;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.GuardCheck;
import io.epochsync.core.patient.HashedEntry;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.core.patient.WriteView;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a pushed mutation is applied, held, rejected or a duplicate. It stores nothing.
 */
public final class WriteRules {
  /** The index keeps versions in 32 bits. */
  private static final long MAX_VERSION = Integer.MAX_VALUE;

  private static final long LOST_VERSION = -1;

  /** Keeps the holds of a push within a log entry. Only implicit dependencies can exceed it. */
  static final int MAX_BASIS_BYTES = 6 << 20;

  private static final String DISCARDED_LIMIT_DETAIL =
      "the patient's held and discarded writes have reached the limit of %d writes or %d bytes; purge discarded writes"
          .formatted(
              Limits.MAX_UNAPPLIED_WRITES_PER_PATIENT, Limits.MAX_UNAPPLIED_BYTES_PER_PATIENT);

  private final Hashes hashes;
  private long scanCost;

  WriteRules(Hashes hashes) {
    this.hashes = hashes;
  }

  /**
   * A {@code isTrial} decision only finds what must be loaded. It assumes that unknown dependencies
   * precede the mutation in its push.
   */
  Decision decideMutation(
      HomeWriter writer,
      Authority authority,
      WriteView view,
      Mutation mutation,
      HashedEntry hashed,
      boolean isTrial) {
    if (writer.hasInitialRules()) {
      return LegacyWriteRules.decideMutation(writer, authority, view, mutation, hashed);
    }
    Set<String> purgedRecords = view.getCopy().findPurgedRecords(mutation.operations());
    Operations operations = mutation.operations().excludeRecords(purgedRecords);
    KeyOutcome previous = view.findOutcome(hashed);
    // After a restore, the purge of a discarded write can precede any repeat of it. The redacted
    // operations of that repeat are deletes, which must be neither applied nor held.
    if ((previous == null || previous.refusal() != null)
        && !view.getCopy().getPurgedRecords().isEmpty()
        && view.getCopy().getPurgedRecords().contains(HeldWrite.createPurgeId(mutation.key()))) {
      return refuseMutation(view, Reason.WRITE_PURGED, null);
    }
    if (previous != null) {
      boolean hasSameContent = previous.matchesContent(operations, hashes);
      return hasSameContent
              && previous.refusal() == Reason.DISCARDED
              && hasCopy(view, mutation.key())
          ? new Decision.Respond(view.getEntryCount(), HeldWrite.COPIED_RESULT)
          : describeRepeat(view, previous, operations, hasSameContent);
    }
    if (authority instanceof Authority.AsImporter && view.getIndex().hasRecords()) {
      return refuseMutation(view, Reason.CONFLICT, null);
    }
    if (operations.isEmpty()) {
      return refuseMutation(view, Reason.PURGED, null);
    }
    List<Basis.Source> sources = findSources(writer, view, mutation, isTrial);
    if (sources == null) {
      return refuseMutation(view, Reason.DEPENDENCY_LOST, null);
    }
    Basis basis =
        new Basis(
            sources,
            mutation.after() != null,
            hasLostBase(view, mutation),
            Basis.Policies.of(mutation.policies(), hashes),
            mutation.guards().isEnforced() ? mutation.guards().elements() : List.of());
    List<String> wholeRecords = mutation.policies().wholeRecords();
    Basis heldBasis = wholeRecords.isEmpty() ? basis : basis.addWholeRecords(wholeRecords);
    Reason reason;
    if (view.mayHaveExpired(hashed.keyMillis(), writer.authorHash())) {
      reason = Reason.KEY_EXPIRED;
    } else if (authority instanceof Authority.Denied denied) {
      reason = denied.reason();
    } else if (authority instanceof Authority.LateNotes late && !isLateNote(late, view, mutation)) {
      reason = Reason.ACCESS_REVOKED;
    } else if (!purgedRecords.isEmpty()) {
      reason = Reason.RECORD_PURGED;
    } else if (basis.isLost()) {
      reason = Reason.BASE_LOST;
    } else if (basis.hasUnappliedSource()) {
      reason = Reason.DEPENDS_ON_HELD;
    } else if (mutation.needsReview()) {
      reason = Reason.UNCONFIRMED_REPLAY;
    } else {
      SeenVersions seen = describeSeen(writer, mutation, basis);
      MutationCheck check =
          MutationCheck.checkPatient(
              mutation,
              hashed.operations(),
              view,
              seen,
              hashes,
              image -> findConflicts(image, mutation.operations(), seen));
      reason = check.findHoldReason(mutation);
      if (reason == null
          && !wholeRecords.isEmpty()
          && hasUnseenChange(view, mutation, heldBasis, seen)) {
        reason = Reason.CONFLICT;
      }
      // Guards that are not enforced are evaluated too, which loads what counting them needs.
      if (reason == null
          && !listViolations(view, mutation).isEmpty()
          && mutation.guards().isEnforced()) {
        reason = Reason.RULE_VIOLATION;
      }
      if (reason == null) {
        return applyWithinLimits(view, operations, check);
      }
    }
    return holdWithinLimits(view, operations.getByteCount(), reason, heldBasis);
  }

  /** Returns the guards of {@code mutation} that fail in {@code view}. It can miss. */
  List<Guard> listViolations(WriteView view, Mutation mutation) {
    return mutation.guards().isEmpty()
        ? List.of()
        : GuardCheck.listFailures(mutation.guards().elements(), view, hashes);
  }

  private static boolean hasCopy(WriteView view, String key) {
    return view.findOutcome(PackedKey.of(ReviewDecider.createCopyKey(key))) != null;
  }

  private static Decision holdWithinLimits(
      WriteView view, int operationBytes, Reason reason, Basis basis) {
    int byteCount = operationBytes + basis.estimateBytes();
    if (exceedsHeldLimit(view, byteCount)) {
      return refuseMutation(view, Reason.HELD_WRITE_QUOTA, null);
    }
    HeldTotals totals = view.getCopy().getHeldTotals();
    if (view.getHeldCount() + totals.discardedCount() >= Limits.MAX_UNAPPLIED_WRITES_PER_PATIENT
        || view.getHeldBytes() + totals.discardedBytes() + byteCount
            > Limits.MAX_UNAPPLIED_BYTES_PER_PATIENT) {
      return refuseMutation(view, Reason.HELD_WRITE_QUOTA, DISCARDED_LIMIT_DETAIL);
    }
    return basis.estimateBytes() > MAX_BASIS_BYTES
        ? refuseMutation(
            view,
            Reason.HELD_WRITE_QUOTA,
            "it depends on " + basis.sources().size() + " held writes; review those first")
        : new Decision.HoldWithBasis(view.getEntryCount(), reason, basis);
  }

  /** Returns the sum of {@link ConflictFinder#getScanCost} over all decisions so far. */
  long getScanCost() {
    return scanCost;
  }

  private ConflictFinder findConflicts(
      PatientImage image, Operations operations, SeenVersions seen) {
    ConflictFinder finder = new ConflictFinder(image, operations, seen, hashes);
    scanCost += finder.getScanCost();
    return finder;
  }

  private boolean hasUnseenChange(
      WriteView view, Mutation mutation, Basis basis, SeenVersions seen) {
    List<String> unwrittenRecords = basis.listUnwrittenRecords(mutation.operations());
    if (unwrittenRecords.isEmpty()
        || !mutation.holdOnConflict()
        || mutation.baseVersion() == Mutation.NO_BASE_VERSION) {
      return false;
    }
    PatientImage image = view.getImage();
    image.loadRecords(unwrittenRecords);
    return !image.listPossibleUnseenPurges(unwrittenRecords, seen.getLowestVersion()).isEmpty()
        // The first conflict ends the search.
        || unwrittenRecords.stream()
            .map(record -> ConflictFinder.createEmptyUpdates(List.of(record)))
            .anyMatch(update -> findConflicts(image, update, seen).hasFindings());
  }

  /** Returns whether {@code mutation} depends on the held writes of its device to its records. */
  static boolean hasImplicitDependencies(Author author, Mutation mutation) {
    return mutation.after() == null
        && mutation.baseVersion() != Mutation.NO_BASE_VERSION
        && mutation.holdOnConflict()
        && !author.isAdministrator();
  }

  /**
   * Returns what {@code mutation} depends on, or null if a restore has lost an acknowledged write.
   */
  private @Nullable List<Basis.Source> findSources(
      HomeWriter writer, WriteView view, Mutation mutation, boolean isTrial) {
    if (hasImplicitDependencies(writer.author(), mutation) && view.getHeldCount() > 0) {
      return view
          .getImage()
          .getLedger()
          .findImplicitDependencies(writer.author(), mutation.operations())
          .stream()
          .map(key -> new Basis.Source(key, Basis.Source.NOT_APPLIED, List.of()))
          .toList();
    }
    List<Dependency> after = mutation.after();
    if (after == null || after.isEmpty()) {
      return List.of();
    }
    List<Basis.Source> sources = new ArrayList<>(after.size());
    for (Dependency dependency : after) {
      long version = findVersion(writer, view, dependency, isTrial);
      if (version == LOST_VERSION) {
        return null;
      }
      sources.add(Basis.Source.of(dependency, version, hashes));
    }
    return sources;
  }

  /** The key decides while it is known, because a restore gives version numbers out again. */
  private static long findVersion(
      HomeWriter writer, WriteView view, Dependency dependency, boolean isTrial) {
    PackedKey key = PackedKey.of(dependency.key());
    JournalEntry pending = view.findPendingEntry(key);
    if (pending != null) {
      return pending.held() == null ? pending.version() : Basis.Source.NOT_APPLIED;
    }
    KeyOutcome outcome = view.findOutcome(key);
    if (outcome != null) {
      return outcome.refusal() == null ? outcome.version() : Basis.Source.NOT_APPLIED;
    }
    if (dependency.version() == Dependency.UNACKNOWLEDGED) {
      return isTrial ? view.getVersion() + 1 : Basis.Source.NOT_APPLIED;
    }
    return dependency.version() <= view.getVersion()
            && view.mayHaveExpired(
                IdempotencyKeys.getTimestamp(dependency.key()), writer.authorHash())
        ? dependency.version()
        : LOST_VERSION;
  }

  private static boolean isLateNote(Authority.LateNotes late, WriteView view, Mutation mutation) {
    if (!late.keys().contains(mutation.key()) || !hasOnlyCreations(mutation)) {
      return false;
    }
    PatientImage image = view.getImage();
    List<String> records = mutation.operations().listRecords();
    image.loadRecords(records);
    return records.stream().allMatch(record -> image.getStatus(record) == RecordStatus.MISSING);
  }

  public static boolean hasOnlyCreations(Mutation mutation) {
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      if (scanner.getKind() != Operation.Kind.CREATE) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasLostBase(WriteView view, Mutation mutation) {
    long baseVersion = mutation.baseVersion();
    if (baseVersion <= 0 || baseVersion == Mutation.UNSEEN_PATIENT) {
      return false;
    }
    Long restoreId = mutation.findRestoreId();
    return baseVersion > view.getVersion()
        || (restoreId != null
            && baseVersion
                > view.getImage().getLedger().getRestoredVersions().getOrDefault(restoreId, 0L));
  }

  private static SeenVersions describeSeen(HomeWriter writer, Mutation mutation, Basis basis) {
    long baseVersion = mutation.baseVersion();
    // Administrators' programs share subjects, so they have seen only what they state.
    boolean hasSeenOwnWrites = !basis.isStated() && !writer.author().isAdministrator();
    return new SeenVersions(
        baseVersion == Mutation.NO_BASE_VERSION || baseVersion == Mutation.UNSEEN_PATIENT
            ? SeenVersions.NOTHING
            : baseVersion,
        basis.sources(),
        basis.policies(),
        hasSeenOwnWrites ? writer.authorHash() : SeenVersions.NO_AUTHOR);
  }

  public static Decision applyWithinLimits(
      WriteView view, Operations operations, MutationCheck check) {
    String exceededLimit = findExceededLimit(view, operations);
    return exceededLimit == null
        ? new Decision.Apply(view.getEntryCount(), check.conflicts())
        : refuseMutation(view, Reason.TOO_LARGE, exceededLimit);
  }

  private static @Nullable String findExceededLimit(WriteView view, Operations operations) {
    if (view.getVersion() >= MAX_VERSION) {
      return "the patient has reached the highest version, " + MAX_VERSION;
    }
    if (!view.getIndex().mayExceedLimit(operations)) {
      return null;
    }
    PatientImage image = view.getImage();
    view.getIndex().tightenBounds(image.getRecords());
    return view.getIndex().mayExceedLimit(operations) ? image.findExceededLimit(operations) : null;
  }

  public static boolean exceedsHeldLimit(WriteView view, int byteCount) {
    return view.getHeldCount() >= Limits.MAX_HELD_WRITES_PER_PATIENT
        || view.getHeldBytes() + byteCount > Limits.MAX_PATIENT_BYTES;
  }

  public static Decision describeRepeat(
      WriteView view, KeyOutcome previous, Operations operations, boolean hasSameContent) {
    if (!hasSameContent) {
      return refuseMutation(view, Reason.KEY_REUSED, null);
    }
    return previous.refusal() == null && previous.conflicts().length > 0
        ? new Decision.RepeatConflicts(
            view.getEntryCount(), previous.version(), previous.conflicts())
        : new Decision.Respond(view.getEntryCount(), previous.toResult(operations));
  }

  public static Decision refuseMutation(WriteView view, Reason reason, @Nullable String detail) {
    return new Decision.Respond(view.getEntryCount(), MutationResult.refused(reason, detail));
  }
}
