package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.command.Decision;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.patient.HashedEntry;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides the mutations of a push before it is proposed, so that applying it needs no index or
 * image. A decision holds only if the earlier ones for its patient are applied first, and nothing
 * else has changed the patient; {@link MutationApplier} checks that. Owned by the state thread.
 */
final class PushDecider {
  /** One push loads about this much. The patients beyond it are skipped, and routed again. */
  private static final long MAX_PREFETCH_BYTES = 32 << 20;

  /**
   * One pass over a push scans about this many fields of whole records. The mutations beyond it are
   * skipped, and routed again.
   */
  private static final long MAX_SCAN_COST = 1 << 20;

  private static final Decision SKIP = new Decision.Skip();
  private static final MutationResult QUOTA_RESULT =
      MutationResult.refused(MutationResult.Reason.HELD_WRITE_QUOTA);

  private final Partition partition;
  private final WriteRules rules;

  /** Keeps the compiler from removing the reads that fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  PushDecider(Partition partition) {
    this.partition = partition;
    rules = new WriteRules(partition.config.hashes());
  }

  /**
   * Returns {@code request} with its decisions, which must be proposed before any later ones.
   * Returns null, and decides nothing, if {@code prefetch} has got loads.
   */
  Command.@Nullable EncodedPush decidePush(
      Command.Push request,
      int writeLevel,
      long timeMillis,
      Reservation reservation,
      Prefetch prefetch) {
    @Nullable PatientCopy[] copies = prefetchCopies(request, prefetch);
    Command.Push push =
        copies == null
            ? null
            : partition.store.attempt(prefetch, () -> CommandRedaction.redactPush(request, copies));
    if (copies == null || push == null) {
      return null;
    }
    Batch batch = new Batch(push, copies, writeLevel, timeMillis);
    batch.decideSeparately(prefetch);
    if (prefetch.hasLoads()) {
      return null;
    }
    batch.chainDecisions(reservation);
    return new Command.EncodedPush(
        push.team(),
        push.author(),
        push.authority(),
        DecidedWrites.encode(push.mutations(), batch.keys, Arrays.asList(batch.decisions), copies),
        partition.getAppliedIndex(),
        timeMillis);
  }

  /** Returns the copy of each mutation's patient, or null if {@code prefetch} has got loads. */
  private @Nullable PatientCopy @Nullable [] prefetchCopies(Command.Push push, Prefetch prefetch) {
    Team team = partition.findTeam(push.team());
    if (team == null) {
      return new PatientCopy[push.mutations().size()];
    }
    @Nullable PatientCopy[] copies =
        partition.store.attempt(prefetch, () -> team.findCopies(push.mutations()));
    if (copies == null) {
      push.mutations()
          .forEach(
              mutation ->
                  partition.store.attempt(prefetch, () -> team.findCopy(mutation.patient())));
    }
    return copies;
  }

  /** Collects what the pushes that {@code entry} has without decisions will probably need. */
  void prefetchUndecided(LogEntry entry, Prefetch prefetch) {
    for (Command command : entry.commands()) {
      if (command instanceof Command.Push push) {
        @Nullable PatientCopy[] copies = prefetchCopies(push, prefetch);
        if (copies != null) {
          new Batch(push, copies, entry.featureLevel(), entry.timeMillis())
              .decideSeparately(prefetch);
        }
      }
    }
  }

  /** Decides a mutation that was logged without a decision. */
  Decision decideLogged(
      HomeWriter writer, Authority authority, PatientCopy copy, Mutation mutation) {
    copy.cancelDecisions();
    return rules.decideMutation(
        writer, authority, copy.getView(), mutation, hashMutation(mutation), false);
  }

  private HashedEntry hashMutation(Mutation mutation) {
    return new HashedEntry(
        PackedKey.of(mutation.key()), mutation.operations(), partition.config.hashes());
  }

  /**
   * A mutation whose home can decide it, and its index in the push.
   *
   * @param isChained whether it directly follows a mutation of the same patient
   */
  private record Candidate(
      int index, Mutation mutation, PatientCopy copy, HashedEntry hashed, boolean isChained) {}

  private record PatientKey(String patient, String key) {}

  /** The decisions for one push. */
  private final class Batch {
    final Decision[] decisions;

    /** The key of each mutation that has a decision. */
    final @Nullable PackedKey[] keys;

    private final Authority authority;
    private final @Nullable HomeWriter writer;
    private final List<Candidate> candidates;
    private long initialScanCost = rules.getScanCost();

    /** The versions of the duplicates so far, whose keys a later write of the push can expire. */
    private final Map<PatientKey, Long> duplicateVersions = new HashMap<>();

    /**
     * Alone, a write misses the CPU cache about ten times in sequence. In short loops, the misses
     * overlap.
     */
    Batch(Command.Push push, @Nullable PatientCopy[] copies, int featureLevel, long timeMillis) {
      authority = push.authority();
      decisions = new Decision[push.mutations().size()];
      Arrays.fill(decisions, SKIP);
      keys = new PackedKey[decisions.length];
      candidates = new ArrayList<>(decisions.length);
      Team team = WriteAccess.findPermittedTeam(partition, push);
      writer =
          team == null
              ? null
              : new HomeWriter(partition, team, push.author(), featureLevel, timeMillis);

      for (int index = 0; team != null && index < copies.length; index++) {
        Mutation mutation = push.mutations().get(index);
        PatientCopy copy = copies[index];
        if (copy != null && WriteAccess.maySequence(authority, copy, mutation)) {
          boolean isChained = !candidates.isEmpty() && candidates.getLast().copy.equals(copy);
          candidates.add(new Candidate(index, mutation, copy, hashMutation(mutation), isChained));
          keys[index] = candidates.getLast().hashed.key();
        }
      }
      for (Candidate candidate : candidates) {
        sink += candidate.copy.prefetchEntries(candidate.hashed);
      }
    }

    /** Decides each mutation as if it were the only one, which changes nothing. */
    void decideSeparately(Prefetch prefetch) {
      boolean followsHold = false;
      for (Candidate candidate : candidates) {
        boolean mayLoad =
            candidate.index == candidates.getFirst().index
                || prefetch.getRequestedBytes() < MAX_PREFETCH_BYTES;
        Decision decision =
            attemptDecision(candidate, candidate.isChained, mayLoad ? prefetch : new Prefetch());
        decisions[candidate.index] = decision;
        if (decision.isHold()) {
          partition
              .getHeldListing()
              .prefetchPatient(
                  candidate.mutation.patient(), candidate.copy.getAssignment(), prefetch);
        }
        followsHold &= candidate.isChained;
        if (mayLoad && needsImageLater(candidate, decision, followsHold)) {
          partition.store.attempt(prefetch, () -> candidate.copy.getView().getImage());
        }
        followsHold |= decision.isHold();
      }
    }

    /** Returns whether chaining the decisions can need the image, although this one did not. */
    private boolean needsImageLater(Candidate candidate, Decision decision, boolean followsHold) {
      HomeWriter home = Objects.requireNonNull(writer);
      boolean isExpiringDuplicate =
          (decision instanceof Decision.Respond || decision instanceof Decision.RepeatConflicts)
              && candidate.hashed.keyMillis()
                  < home.timeMillis() - IdempotencyKeys.RETENTION_MILLIS;
      return isExpiringDuplicate
          || (followsHold && WriteRules.hasImplicitDependencies(home.author(), candidate.mutation));
    }

    /** Advances the views, and decides again what follows another write to the same patient. */
    void chainDecisions(Reservation reservation) {
      initialScanCost = rules.getScanCost();
      Set<PatientCopy> skippedCopies = new HashSet<>();
      long basisBytes = 0;
      for (Candidate candidate : candidates) {
        PatientCopy copy = candidate.copy;
        Decision decision =
            (!skippedCopies.isEmpty() && skippedCopies.contains(copy))
                    || partition.hasFullOutbox(copy)
                ? SKIP
                : decisions[candidate.index];
        if (!(decision instanceof Decision.Skip)
            && (candidate.isChained || decision.entryCount() != copy.getView().getEntryCount())) {
          decision = attemptDecision(candidate, false, new Prefetch());
        }
        if (decision instanceof Decision.HoldWithBasis hold) {
          basisBytes += hold.basis().estimateBytes();
          decision = basisBytes > WriteRules.MAX_BASIS_BYTES ? SKIP : decision;
        }
        boolean exceedsQuota =
            decision.isHold()
                && !reservation.tryReserveHold(
                    candidate.index,
                    Objects.requireNonNull(writer).author(),
                    candidate.mutation.estimateBytes());
        decision =
            exceedsQuota ? new Decision.Respond(decision.entryCount(), QUOTA_RESULT) : decision;
        decisions[candidate.index] = decision;
        if (decision instanceof Decision.Skip
            || (decision instanceof Decision.Respond respond
                && respond.result().status() == MutationResult.Status.RETRY)) {
          skippedCopies.add(copy);
          continue;
        }
        if (decision.getDuplicateVersion() > 0) {
          duplicateVersions.put(
              new PatientKey(candidate.mutation.patient(), candidate.mutation.key()),
              decision.getDuplicateVersion());
        }
        WriteView view = copy.getView();
        if (!candidate.mutation.guards().isEmpty()) {
          reportViolations(view, candidate.mutation, decision);
        }
        JournalEntry entry =
            Objects.requireNonNull(writer)
                .createEntry(
                    copy,
                    view.getVersion(),
                    view.getLastHeldAtMillis(),
                    candidate.hashed.key(),
                    candidate.mutation,
                    decision);
        if (entry != null) {
          reservation.addPendingEntry(view, entry, candidate.hashed);
        }
        if (decision instanceof Decision.Apply) {
          reservation.addFanOut(copy.getMirrors(), candidate.mutation.operations().getByteCount());
        }
      }
    }

    /** Reports the guards that hold {@code mutation}, or would hold it if they were enforced. */
    private void reportViolations(WriteView view, Mutation mutation, Decision decision) {
      boolean isEnforced = mutation.guards().isEnforced();
      if (isEnforced
          ? decision instanceof Decision.HoldWithBasis hold
              && hold.reason() == MutationResult.Reason.RULE_VIOLATION
          : decision instanceof Decision.Apply) {
        List<Guard> violations =
            partition.store.attempt(new Prefetch(), () -> rules.listViolations(view, mutation));
        if (violations != null) {
          violations.forEach(guard -> partition.listener.onRuleViolation(guard, isEnforced));
        }
      }
    }

    /** Returns {@code mutation} as its client would send it after the results so far. */
    private Mutation addDuplicateVersions(Mutation mutation) {
      return duplicateVersions.isEmpty()
          ? mutation
          : mutation.withDependencyVersions(
              entry ->
                  duplicateVersions.getOrDefault(
                      new PatientKey(mutation.patient(), entry.key()), entry.version()));
    }

    private Decision attemptDecision(Candidate candidate, boolean isTrial, Prefetch prefetch) {
      if (rules.getScanCost() - initialScanCost > MAX_SCAN_COST) {
        return SKIP;
      }
      Decision decision =
          partition.store.attempt(
              prefetch,
              () ->
                  rules.decideMutation(
                      Objects.requireNonNull(writer),
                      authority,
                      candidate.copy.getView(),
                      addDuplicateVersions(candidate.mutation),
                      candidate.hashed,
                      isTrial));
      return decision == null ? SKIP : decision;
    }
  }
}
