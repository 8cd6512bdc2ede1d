package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.HomeLedger;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.patient.RecordSet;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sequences the writes of the patients whose home is in this partition. */
final class MutationApplier {
  /** Writes to shared patients wait while a mirror's partition lags by this much. */
  private static final long MAX_OUTBOX_BYTES = 128 << 20;

  /** The index keeps versions in 32 bits. */
  private static final long MAX_VERSION = Integer.MAX_VALUE;

  private static final WriteOutcome REROUTE = new WriteOutcome.Reroute();

  private final Partition partition;
  private final Hashes hashes;

  /** The mirrors' outboxes on which the result of the current command depends. */
  private final Set<Outbox> dependencies = new LinkedHashSet<>();

  private final MutationResolver resolver;

  /** What the mutations of one command have in common. */
  private record Context(
      Team team, Author author, long authorHash, @Nullable Reason denial, long timeMillis) {}

  MutationApplier(Partition partition) {
    this.partition = partition;
    hashes = partition.config.hashes();
    resolver = new MutationResolver(hashes);
  }

  /**
   * Applies {@code pushes} in order, and appends the result of each to {@code results}. A push
   * changes neither the members nor the set of copies of a team, so all are resolved first.
   */
  void applyPushes(List<Command.Push> pushes, long timeMillis, List<CommandResult> results) {
    @Nullable Team[] pushTeams = new Team[pushes.size()];
    List<Team> mutationTeams = new ArrayList<>();
    List<Mutation> mutations = new ArrayList<>();
    for (int index = 0; index < pushTeams.length; index++) {
      Team team = findPermittedTeam(pushes.get(index));
      pushTeams[index] = team;
      if (team != null) {
        for (Mutation mutation : pushes.get(index).mutations()) {
          mutationTeams.add(team);
          mutations.add(mutation);
        }
      }
    }
    Iterator<MutationResolver.Resolved> resolved =
        Arrays.asList(resolver.resolveMutations(mutationTeams, mutations)).iterator();
    for (int index = 0; index < pushTeams.length; index++) {
      Command.Push push = pushes.get(index);
      Team team = pushTeams[index];
      results.add(
          team == null
              ? createResult(Collections.nCopies(push.mutations().size(), REROUTE))
              : applyPush(push, team, resolved, timeMillis));
    }
  }

  private CommandResult applyPush(
      Command.Push push,
      Team team,
      Iterator<MutationResolver.Resolved> remaining,
      long timeMillis) {
    Context context =
        new Context(
            team,
            push.author(),
            hashes.hashAuthor(push.author()),
            push.authority() instanceof Authority.Denied denied ? denied.reason() : null,
            timeMillis);
    List<WriteOutcome> outcomes = new ArrayList<>(push.mutations().size());
    while (outcomes.size() < push.mutations().size()) {
      MutationResolver.Resolved resolved = remaining.next();
      PatientCopy copy = resolved.copy();
      WriteOutcome forward = findForward(push, copy);
      if (forward != null) {
        outcomes.add(forward);
      } else if (copy != null
          && !CommandRedaction.isWithheld(resolved.mutation())
          && isAuthorityCurrent(push.authority(), copy)
          && prepareWrite(copy)) {
        outcomes.add(new WriteOutcome.Decided(applyMutation(context, copy, resolved)));
      } else {
        outcomes.add(REROUTE);
      }
    }
    partition.listener.onTeamChanged(team);
    return createResult(outcomes);
  }

  /** See {@link Partition#previewForwards}. */
  @Nullable CommandResult previewForwards(Command.Push push) {
    Team team = partition.findTeam(push.team());
    List<WriteOutcome> outcomes = new ArrayList<>(1);
    for (Mutation mutation : push.mutations()) {
      WriteOutcome forward =
          findForward(push, team == null ? null : team.findCopy(mutation.patient()));
      if (forward == null) {
        return null;
      }
      outcomes.add(forward);
    }
    return findPermittedTeam(push) == null ? null : createResult(outcomes);
  }

  CommandResult resolveHeldWrite(Command.ResolveHeld resolve, long timeMillis) {
    Team team = partition.findTeam(resolve.team());
    PatientCopy copy = team == null ? null : team.findCopy(resolve.patient());
    if (team == null || copy == null || !prepareWrite(copy)) {
      return createResult(List.of(REROUTE));
    }
    HomeLedger.HeldMutation held = copy.getImage().getLedger().findHeldMutation(resolve.key());
    if (held == null) {
      KeyOutcome outcome = copy.findOutcome(resolve.key(), hashes.hashText(resolve.key()));
      return createResult(
          List.of(
              outcome == null || !outcome.wasHeld()
                  ? new WriteOutcome.NotHeld()
                  : new WriteOutcome.Decided(describeOutcome(outcome, Operations.EMPTY))));
    }
    MutationResult result;
    if (resolve.release()) {
      Author author = held.write().author();
      result =
          releaseHeldWrite(
              new Context(team, author, hashes.hashAuthor(author), null, timeMillis), copy, held);
    } else {
      copy.appendEntry(
          JournalEntry.of(
              JournalEntry.Kind.DISCARDED, resolve.key(), copy.getVersion(), Operations.EMPTY));
      result = MutationResult.refused(Reason.DISCARDED);
    }
    if (!copy.getHeldWrites().containsKey(resolve.key())) {
      partition.getAuditLog().append(AuditEvent.ofDecision(resolve, timeMillis));
    }
    partition.updateHeldListing(copy);
    partition.listener.onTeamChanged(team);
    return createResult(List.of(new WriteOutcome.Decided(result)));
  }

  private @Nullable Team findPermittedTeam(Command.Push push) {
    Team team = partition.findTeam(push.team());
    return team != null
            && push.authority() instanceof Authority.AsMember
            && team.findDenial(push.author()) != null
        ? null
        : team;
  }

  private static @Nullable WriteOutcome findForward(Command.Push push, @Nullable PatientCopy copy) {
    return copy != null
            && copy.getRole() == PatientCopy.Role.MIRROR
            && push.authority() instanceof Authority.AsMember
        ? new WriteOutcome.Forward(push.team(), copy.getAssignment().home())
        : null;
  }

  private static boolean isAuthorityCurrent(Authority authority, PatientCopy copy) {
    return switch (authority) {
      case Authority.AsMember _, Authority.AsAdministrator _ -> true;
      case Authority.ViaMirror mirror -> copy.getAssignment().includesTeam(mirror.team());
      case Authority.Denied denied -> copy.getAssignment().epoch() == denied.assignmentEpoch();
    };
  }

  /** Returns whether {@code copy} can sequence a write now, and notes its mirrors' outboxes. */
  private boolean prepareWrite(PatientCopy copy) {
    if (copy.getRole() != PatientCopy.Role.HOME) {
      return false;
    }
    for (TeamRef mirror : copy.getMirrors()) {
      Outbox outbox = partition.getOutbox(mirror.partition());
      if (outbox.getByteCount() > MAX_OUTBOX_BYTES) {
        return false;
      }
      dependencies.add(outbox);
    }
    return true;
  }

  private MutationResult applyMutation(
      Context context, PatientCopy copy, MutationResolver.Resolved resolved) {
    Mutation mutation = resolved.mutation();
    PatientIndex index = copy.getIndex();
    MutationCheck check =
        MutationCheck.run(resolved.operations(), mutation.baseVersion(), index, context.authorHash);
    if (check.refusal() == Reason.PURGED) {
      return MutationResult.refused(Reason.PURGED);
    }
    long keyHash = resolved.keyHash();
    KeyOutcome previous = copy.findOutcome(mutation.key(), keyHash);
    if (previous != null) {
      return previous.contentHash() == KeyOutcome.hashContent(mutation.operations(), hashes)
          ? describeOutcome(previous, mutation.operations())
          : MutationResult.refused(Reason.KEY_REUSED);
    }
    long keyMillis = IdempotencyKeys.getTimestamp(mutation.key());
    Reason holdReason = context.denial == null ? check.refusal() : context.denial;
    if (keyMillis
        < Math.max(
            copy.getKeyHorizonMillis(), context.timeMillis - IdempotencyKeys.RETENTION_MILLIS)) {
      holdReason = Reason.KEY_EXPIRED;
    } else if (holdReason == null && mutation.holdOnConflict() && check.conflicts().length > 0) {
      holdReason = Reason.CONFLICT;
    }
    String exceededLimit =
        holdReason == null
            ? findExceededLimit(copy, mutation.operations())
            : findExceededHeldLimit(copy, mutation.operations());
    if (exceededLimit != null) {
      return MutationResult.refused(Reason.TOO_LARGE, exceededLimit);
    }
    index.addKey(keyHash);
    if (holdReason != null) {
      holdMutation(context, copy, mutation, holdReason);
      return MutationResult.refused(holdReason);
    }
    if (keyMillis != IdempotencyKeys.NO_TIMESTAMP) {
      // The horizon never goes back, so it advances only as far as both clocks agree.
      copy.advanceKeyHorizon(
          Math.min(keyMillis, context.timeMillis) - IdempotencyKeys.RETENTION_MILLIS);
    }
    commitChange(
        context,
        copy,
        new JournalEntry(
            JournalEntry.Kind.APPLIED,
            mutation.key(),
            copy.getVersion() + 1,
            context.authorHash,
            check.conflicts(),
            mutation.operations(),
            null),
        resolved.operations());
    return MutationResult.applied(
        copy.getVersion(),
        false,
        MutationCheck.listConflicts(mutation.operations(), check.conflicts()));
  }

  private void holdMutation(Context context, PatientCopy copy, Mutation mutation, Reason reason) {
    HeldWrite held =
        new HeldWrite(
            mutation.key(),
            context.author,
            reason,
            context.timeMillis,
            mutation.operations().getByteCount());
    copy.appendEntry(
        new JournalEntry(
            JournalEntry.Kind.HELD,
            mutation.key(),
            copy.getVersion(),
            context.authorHash,
            JournalEntry.NO_CONFLICTS,
            mutation.operations(),
            held));
    partition.updateHeldListing(copy);
  }

  private MutationResult releaseHeldWrite(
      Context context, PatientCopy copy, HomeLedger.HeldMutation held) {
    if (held.write().reason() == Reason.KEY_EXPIRED) {
      return MutationResult.refused(Reason.KEY_EXPIRED);
    }
    Map<String, Boolean> isLive = new HashMap<>();
    List<Operation> rewritten = new ArrayList<>();
    for (Operation operation : held.operations().decode()) {
      boolean recreates =
          operation.kind() == Operation.Kind.UPDATE
              && !isLive.getOrDefault(
                  operation.record(), copy.getImage().getRecords().contains(operation.record()));
      rewritten.add(
          recreates
              ? new Operation(
                  Operation.Kind.CREATE, operation.record(), operation.set(), operation.unset())
              : operation);
      isLive.put(operation.record(), operation.kind() != Operation.Kind.DELETE);
    }
    Operations operations = Operations.encode(rewritten);
    String exceededLimit = findExceededLimit(copy, operations);
    if (exceededLimit != null) {
      return MutationResult.refused(Reason.TOO_LARGE, exceededLimit);
    }
    commitChange(
        context,
        copy,
        new JournalEntry(
            JournalEntry.Kind.RELEASED,
            held.write().key(),
            copy.getVersion() + 1,
            context.authorHash,
            JournalEntry.NO_CONFLICTS,
            operations,
            null),
        new HashedOperations(operations, hashes));
    return MutationResult.applied(copy.getVersion(), false, List.of());
  }

  private void commitChange(
      Context context, PatientCopy copy, JournalEntry entry, HashedOperations operations) {
    copy.getIndex().applyEntry(entry, operations);
    context.team.appendChange(copy, entry, context.author.user(), context.timeMillis);
    for (TeamRef mirror : copy.getMirrors()) {
      partition.sendMessage(
          mirror.partition(),
          new Message.Mirror(
              mirror.name(),
              copy.getPatient(),
              entry.version(),
              context.author.user(),
              context.timeMillis,
              entry.operations()));
    }
  }

  private static @Nullable String findExceededLimit(PatientCopy copy, Operations operations) {
    if (copy.getVersion() >= MAX_VERSION) {
      return "the patient has reached the highest version, " + MAX_VERSION;
    }
    if (!copy.getIndex().mayExceedLimit(operations)) {
      return null;
    }
    RecordSet records = copy.getImage().getRecords();
    copy.getIndex().tightenBounds(records);
    return records.findExceededLimit(operations);
  }

  private static @Nullable String findExceededHeldLimit(PatientCopy copy, Operations operations) {
    if (copy.getHeldWrites().size() >= Limits.MAX_HELD_WRITES_PER_PATIENT) {
      return "the patient has " + Limits.MAX_HELD_WRITES_PER_PATIENT + " held writes, the limit";
    }
    return copy.getHeldBytes() + operations.getByteCount() > Limits.MAX_PATIENT_BYTES
        ? "the patient's held writes would exceed " + Limits.MAX_PATIENT_BYTES + " bytes"
        : null;
  }

  private static MutationResult describeOutcome(KeyOutcome outcome, Operations operations) {
    return outcome.refusal() == null
        ? MutationResult.applied(
            outcome.version(), true, MutationCheck.listConflicts(operations, outcome.conflicts()))
        : MutationResult.refused(outcome.refusal());
  }

  private CommandResult createResult(List<WriteOutcome> outcomes) {
    List<OutboxPosition> positions = new ArrayList<>(dependencies.size());
    dependencies.forEach(
        outbox ->
            positions.add(new OutboxPosition(outbox.getDestination(), outbox.getLastSequence())));
    dependencies.clear();
    return new CommandResult.Written(outcomes, positions);
  }
}
