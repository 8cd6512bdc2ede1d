package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sequences the writes of the patients whose home is in this partition. */
final class MutationApplier {
  /** Writes to shared patients wait while a mirror's partition lags by this much. */
  private static final long MAX_OUTBOX_BYTES = 128 << 20;

  private static final WriteOutcome REROUTE = new WriteOutcome.Reroute();

  private final Partition partition;
  private final WriteRules rules;

  /** The mirrors' outboxes on which the result of the current command depends. */
  private final Set<Outbox> dependencies = new LinkedHashSet<>();

  private final MutationResolver resolver;

  MutationApplier(Partition partition) {
    this.partition = partition;
    rules = new WriteRules(partition.config.hashes());
    resolver = new MutationResolver(partition.config.hashes());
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
    HomeWriter writer = new HomeWriter(partition, team, push.author(), timeMillis);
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
        outcomes.add(
            new WriteOutcome.Decided(
                rules.applyMutation(writer, push.authority(), copy, resolved)));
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
    if (resolve.release()) {
      return releaseHeldWrites(
          new Command.ReleaseHeld(
              resolve.team(),
              resolve.patient(),
              List.of(resolve.key()),
              Command.ReleaseHeld.OnConflict.OVERWRITE,
              null,
              false,
              resolve.actor()),
          timeMillis);
    }
    HeldDecision decision =
        startDecision(resolve.team(), resolve.patient(), resolve.actor(), timeMillis);
    return createResult(List.of(decision == null ? REROUTE : decision.discardWrite(resolve.key())));
  }

  CommandResult releaseHeldWrites(Command.ReleaseHeld release, long timeMillis) {
    HeldDecision decision =
        startDecision(release.team(), release.patient(), release.actor(), timeMillis);
    return createResult(
        decision == null
            ? Collections.nCopies(release.keys().size(), REROUTE)
            : decision.releaseWrites(release));
  }

  /** Returns null if the team cannot sequence a write to {@code patient} now. */
  private @Nullable HeldDecision startDecision(
      String teamName, String patient, String actor, long timeMillis) {
    Team team = partition.findTeam(teamName);
    PatientCopy copy = team == null ? null : team.findCopy(patient);
    return team == null || copy == null || !prepareWrite(copy)
        ? null
        : new HeldDecision(partition, team, copy, actor, timeMillis);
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
      case Authority.AsMember _, Authority.AsAdministrator _, Authority.AsImporter _ -> true;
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

  private CommandResult createResult(List<WriteOutcome> outcomes) {
    List<OutboxPosition> positions = new ArrayList<>(dependencies.size());
    dependencies.forEach(
        outbox ->
            positions.add(new OutboxPosition(outbox.getDestination(), outbox.getLastSequence())));
    dependencies.clear();
    return new CommandResult.Written(outcomes, positions);
  }
}
