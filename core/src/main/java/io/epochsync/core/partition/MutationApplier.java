package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.command.Decision;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.EncodedChange;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operations;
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

  /**
   * Applies {@code push}, whose decisions hold unless an entry since has changed their premises.
   */
  CommandResult applyPush(Command.EncodedPush push, long timeMillis) {
    DecidedWrites writes = push.writes();
    Team team = partition.findTeam(push.team());
    if (team == null) {
      return createResult(Collections.nCopies(writes.getCount(), REROUTE));
    }
    // The leader decides only for a permitted author.
    boolean isStillPermitted =
        !team.mayHaveOtherMembersThanAt(push.appliedIndex())
            || WriteAccess.isPermitted(team, push.author(), push.authority());
    HomeWriter writer =
        new HomeWriter(
            partition, team, push.author(), partition.getFeatureLevel(), push.timeMillis());
    EncodedChange change = writer.createEncodedChange(timeMillis);
    long headOffset = team.getFeed().getHeadOffset();
    List<WriteOutcome> outcomes = new ArrayList<>(writes.getCount());
    DecidedWrites.Cursor write = writes.new Cursor();
    for (PatientCopy copy : writes.findCopies(team, partition.config.hashes())) {
      write.next();
      if (copy == null || !confirmDecision(copy, push, write, isStillPermitted)) {
        outcomes.add(routeAgain(team, push.author(), push.authority(), copy));
      } else if (write.getForm() == DecidedWrites.Form.CHANGE) {
        write.selectChange(change, copy.getVersion() + 1);
        outcomes.add(new WriteOutcome.Decided(writer.commitChange(copy, change, timeMillis)));
        if (push.authority() instanceof Authority.LateNotes late) {
          JournalEntry entry = change.decodeEntry();
          auditLateNote(writer, late, copy, entry.key(), entry.operations());
        }
      } else {
        DecidedWrites.Write decoded = write.decodeWrite();
        if (push.authority() instanceof Authority.LateNotes late
            && decoded.decision() instanceof Decision.Apply) {
          auditLateNote(
              writer, late, copy, decoded.mutation().key(), decoded.mutation().operations());
        }
        outcomes.add(
            new WriteOutcome.Decided(
                writer.storeDecision(copy, decoded.mutation(), decoded.decision(), timeMillis)));
      }
    }
    return finishPush(team, headOffset, outcomes);
  }

  /** Decides and applies a push that was logged without decisions, as release 0.1.0 did. */
  CommandResult applyPush(Command.Push push, long timeMillis) {
    Team team = WriteAccess.findPermittedTeam(partition, push);
    if (team == null) {
      return createResult(Collections.nCopies(push.mutations().size(), REROUTE));
    }
    HomeWriter writer =
        new HomeWriter(partition, team, push.author(), partition.getFeatureLevel(), timeMillis);
    long headOffset = team.getFeed().getHeadOffset();
    List<WriteOutcome> outcomes = new ArrayList<>();
    for (Mutation mutation : push.mutations()) {
      PatientCopy copy = team.findCopy(mutation.patient());
      if (copy != null
          && WriteAccess.maySequence(push.authority(), copy, mutation)
          && prepareWrite(copy)) {
        Decision decision = decider.decideLogged(writer, push.authority(), copy, mutation);
        outcomes.add(
            new WriteOutcome.Decided(writer.storeDecision(copy, mutation, decision, timeMillis)));
      } else {
        outcomes.add(routeAgain(team, push.author(), push.authority(), copy));
      }
    }
    return finishPush(team, headOffset, outcomes);
  }

  /** See {@link Partition#previewForwards}. */
  @Nullable CommandResult previewForwards(Command.Push push) {
    Team team = partition.findTeam(push.team());
    List<WriteOutcome> outcomes = new ArrayList<>(1);
    for (Mutation mutation : push.mutations()) {
      PatientCopy copy = team == null ? null : team.findCopy(mutation.patient());
      if (team == null
          || !(routeAgain(team, push.author(), push.authority(), copy)
              instanceof WriteOutcome.Forward forward)) {
        return null;
      }
      outcomes.add(forward);
    }
    return createResult(outcomes);
  }

  /** Returns the result of a {@code review} without a decision that holds. */
  CommandResult rerouteReview(Command.Review review) {
    return createResult(Collections.nCopies(review.keys().size(), REROUTE));
  }

  /**
   * Applies the remaining steps of {@code decided}, or only their next part if it {@code
   * isDivisible}. Returns null if steps remain.
   */
  @Nullable CommandResult applyReview(
      Command.DecidedReview decided, long timeMillis, boolean isDivisible) {
    Command.Review review = decided.review();
    PartialReview.Progress progress = partition.partialReview.getProgress();
    if (progress == null) {
      PatientCopy home = partition.findCopy(review.team(), review.patient());
      if (home == null
          || !prepareWrite(home)
          || !decided.precondition().confirmState(home)
          || decided.assignmentEpoch() != home.getAssignment().epoch()) {
        return rerouteReview(review);
      }
      if (decided.steps().isEmpty()) {
        return createResult(decided.outcomes());
      }
      home.cancelDecisions();
      partition.largeReleases.discardDecision(home);
      progress = new PartialReview.Progress(decided, timeMillis, 0, home.getVersion());
    }
    Team team = Objects.requireNonNull(partition.findTeam(review.team()));
    PatientCopy home = Objects.requireNonNull(team.findCopy(review.patient()));
    ReviewApplier applier = new ReviewApplier(partition, team, home, review.actor(), timeMillis);
    List<ReviewStep> steps =
        isDivisible ? partition.partialReview.selectSteps(home, decided) : decided.steps();
    applier.applyPart(steps);
    int stepCount = progress.stepCount() + steps.size();
    if (stepCount < decided.steps().size()) {
      partition.partialReview.setProgress(
          new PartialReview.Progress(decided, timeMillis, stepCount, progress.startVersion()));
      dependencies.clear();
      return null;
    }
    partition.partialReview.setProgress(null);
    applier.finishReview(progress.startVersion(), decided.held());
    home.getMirrors().forEach(mirror -> dependencies.add(partition.getOutbox(mirror.partition())));
    return createResult(decided.outcomes());
  }

  /**
   * Completes a partial review unless {@code next} continues it. That is needed only after a loss
   * of its entry from the log of every replica.
   */
  void completeLostReview(@Nullable LogEntry next) {
    PartialReview.Progress progress = partition.partialReview.getProgress();
    if (progress != null
        && (PartialReview.findReview(next) == null
            || Objects.requireNonNull(next).timeMillis() != progress.timeMillis())) {
      while (partition.store.isIncomplete()) {
        applyReview(progress.review(), progress.timeMillis(), true);
      }
    }
  }

  /** Applies a review that was logged before feature level 3. */
  CommandResult replayReview(
      String team,
      String patient,
      List<String> keys,
      String actor,
      long timeMillis,
      Function<LegacyReview, List<WriteOutcome>> action) {
    ReviewApplier applier = prepareReview(team, patient, actor, timeMillis);
    return createResult(
        applier == null
            ? Collections.nCopies(keys.size(), REROUTE)
            : action.apply(new LegacyReview(applier, keys, partition.config.hashes())));
  }

  /** Returns null if the team cannot sequence a write to {@code patient} now. */
  private @Nullable ReviewApplier prepareReview(
      String teamName, String patient, String actor, long timeMillis) {
    Team team = partition.findTeam(teamName);
    PatientCopy copy = team == null ? null : team.findCopy(patient);
    return team == null || copy == null || !prepareWrite(copy)
        ? null
        : new ReviewApplier(partition, team, copy, actor, timeMillis);
  }

  /**
   * Returns whether the decision of {@code write} holds. Otherwise cancels those that depend on it.
   */
  private boolean confirmDecision(
      PatientCopy copy, Command.EncodedPush push, DecidedWrites.Cursor write, boolean isPermitted) {
    // A canceled decision cancels no newer ones, or a busy patient would never get a write.
    if (write.getForm() == DecidedWrites.Form.SKIP
        || copy.hasCanceledDecisions(push.appliedIndex())) {
      return false;
    }
    if (isPermitted
        && WriteAccess.maySequence(push.authority(), copy)
        && prepareWrite(copy)
        && write.getEntryCount() == copy.getEntryCount()) {
      return true;
    }
    copy.cancelDecisions();
    return false;
  }

  /** Returns the outcome of a write that {@code team} has not decided. */
  private static WriteOutcome routeAgain(
      Team team, Author author, Authority authority, @Nullable PatientCopy copy) {
    return copy != null
            && copy.getRole() == PatientCopy.Role.MIRROR
            && authority instanceof Authority.AsMember
            && WriteAccess.isPermitted(team, author, authority)
        ? new WriteOutcome.Forward(team.getName(), copy.getAssignment().home())
        : REROUTE;
  }

  private void auditLateNote(
      HomeWriter writer,
      Authority.LateNotes late,
      PatientCopy copy,
      String key,
      Operations operations) {
    partition
        .getAuditLog()
        .append(
            AuditEvent.ofLateNote(
                writer.author(),
                late.team(),
                copy.getPatient(),
                key,
                operations.listRecords(),
                writer.timeMillis()));
  }

  private CommandResult finishPush(
      Team team, long previousHeadOffset, List<WriteOutcome> outcomes) {
    if (team.getFeed().getHeadOffset() > previousHeadOffset) {
      partition.listener.onTeamChanged(team);
    }
    return createResult(outcomes);
  }

  /** Returns whether {@code copy} can sequence a write now, and notes its mirrors' outboxes. */
  private boolean prepareWrite(PatientCopy copy) {
    if (copy.getRole() != PatientCopy.Role.HOME) {
      return false;
    }
    List<TeamRef> mirrors = copy.getMirrors();
    for (int index = 0; index < mirrors.size(); index++) {
      Outbox outbox = partition.getOutbox(mirrors.get(index).partition());
      if (partition.isFull(outbox)) {
        return false;
      }
      dependencies.add(outbox);
    }
    return true;
  }

  private CommandResult createResult(List<WriteOutcome> outcomes) {
    if (dependencies.isEmpty()) {
      return new CommandResult.Written(outcomes, List.of());
    }
    List<OutboxPosition> positions = new ArrayList<>(dependencies.size());
    dependencies.forEach(
        outbox ->
            positions.add(new OutboxPosition(outbox.getDestination(), outbox.getLastSequence())));
    dependencies.clear();
    return new CommandResult.Written(outcomes, positions);
  }
}
