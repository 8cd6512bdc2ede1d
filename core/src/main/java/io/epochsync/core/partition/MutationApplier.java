package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.Decision;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sequences the writes of the patients whose home is in this partition. */
final class MutationApplier {

  private static final WriteOutcome REROUTE = new WriteOutcome.Reroute();

  private final Partition partition;
  private final PushDecider decider;

  /** The mirrors' outboxes on which the result of the current command depends. */
  private final Set<Outbox> dependencies = new LinkedHashSet<>();

  MutationApplier(Partition partition, PushDecider decider) {
    this.partition = partition;
    this.decider = decider;
  }

  /** Applies {@code push}. Without the leader's {@code decided} form, this replica decides it. */
  CommandResult applyPush(
      Command.Push push, Command.@Nullable DecidedPush decided, long timeMillis) {
    List<Mutation> mutations = push.mutations();
    Team team = partition.findTeam(push.team());
    if (team == null) {
      return createResult(Collections.nCopies(mutations.size(), REROUTE));
    }
    boolean isPermitted = WriteAccess.findPermittedTeam(partition, push) != null;
    HomeWriter writer =
        new HomeWriter(
            partition,
            team,
            push.author(),
            partition.getFeatureLevel(),
            decided == null ? timeMillis : decided.timeMillis());
    long headOffset = team.getFeed().getHeadOffset();
    @Nullable PatientCopy[] copies = team.findCopies(mutations);
    List<WriteOutcome> outcomes = new ArrayList<>(copies.length);
    for (int index = 0; index < copies.length; index++) {
      PatientCopy copy = copies[index];
      Mutation mutation = mutations.get(index);
      Decision decision = null;
      if (copy != null) {
        boolean mayWrite =
            isPermitted
                && WriteAccess.maySequence(push.authority(), copy, mutation)
                && prepareWrite(copy);
        if (decided != null) {
          decision = confirmDecision(copy, decided, index, mayWrite);
        } else if (mayWrite) {
          decision = decider.decideLogged(writer, push.authority(), copy, mutation);
        }
      }
      if (copy != null && decision != null) {
        outcomes.add(
            new WriteOutcome.Decided(writer.storeDecision(copy, mutation, decision, timeMillis)));
      } else {
        outcomes.add(
            Objects.requireNonNullElse(isPermitted ? findForward(push, copy) : null, REROUTE));
      }
    }
    if (team.getFeed().getHeadOffset() > headOffset) {
      partition.listener.onTeamChanged(team);
    }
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
    return WriteAccess.findPermittedTeam(partition, push) == null ? null : createResult(outcomes);
  }

  CommandResult releaseGroups(Command.ReleaseGroups release, long timeMillis) {
    return decideHeldWrites(
        release.team(),
        release.patient(),
        release.keys().size(),
        release.actor(),
        timeMillis,
        decision -> decision.releaseGroups(release));
  }

  CommandResult discardHeldWrites(Command.DiscardHeld discard, long timeMillis) {
    return decideHeldWrites(
        discard.team(),
        discard.patient(),
        discard.keys().size(),
        discard.actor(),
        timeMillis,
        decision -> decision.discardWrites(discard.keys()));
  }

  CommandResult replayResolution(Command.ResolveHeld resolve, long timeMillis) {
    return decideHeldWrites(
        resolve.team(),
        resolve.patient(),
        1,
        resolve.actor(),
        timeMillis,
        decision -> List.of(decision.toLegacy().resolveWrite(resolve)));
  }

  CommandResult replayRelease(Command.ReleaseHeld release, long timeMillis) {
    return decideHeldWrites(
        release.team(),
        release.patient(),
        release.keys().size(),
        release.actor(),
        timeMillis,
        decision -> decision.toLegacy().releaseWrites(release));
  }

  /** Reroutes all keys if the team cannot sequence a write to {@code patient} now. */
  private CommandResult decideHeldWrites(
      String teamName,
      String patient,
      int keyCount,
      String actor,
      long timeMillis,
      Function<HeldDecision, List<WriteOutcome>> action) {
    Team team = partition.findTeam(teamName);
    PatientCopy copy = team == null ? null : team.findCopy(patient);
    return createResult(
        team == null || copy == null || !prepareWrite(copy)
            ? Collections.nCopies(keyCount, REROUTE)
            : action.apply(new HeldDecision(partition, team, copy, actor, timeMillis)));
  }

  /**
   * Returns the decision at {@code index} if it holds. Otherwise cancels those that depend on it.
   */
  private static @Nullable Decision confirmDecision(
      PatientCopy copy, Command.DecidedPush decided, int index, boolean mayWrite) {
    Decision decision = decided.decisions().get(index);
    // A canceled decision cancels no newer ones, or a busy patient would never get a write.
    if (decision instanceof Decision.Skip || copy.hasCanceledDecisions(decided.appliedIndex())) {
      return null;
    }
    if (mayWrite && decision.entryCount() == copy.getEntryCount()) {
      return decision;
    }
    copy.cancelDecisions();
    return null;
  }

  private static @Nullable WriteOutcome findForward(Command.Push push, @Nullable PatientCopy copy) {
    return copy != null
            && copy.getRole() == PatientCopy.Role.MIRROR
            && push.authority() instanceof Authority.AsMember
        ? new WriteOutcome.Forward(push.team(), copy.getAssignment().home())
        : null;
  }

  /** Returns whether {@code copy} can sequence a write now, and notes its mirrors' outboxes. */
  private boolean prepareWrite(PatientCopy copy) {
    if (copy.getRole() != PatientCopy.Role.HOME) {
      return false;
    }
    for (TeamRef mirror : copy.getMirrors()) {
      Outbox outbox = partition.getOutbox(mirror.partition());
      if (partition.isFull(outbox)) {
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
