package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RunningDigest;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.MutationResult;
import java.util.Collection;
import java.util.List;

/**
 * Adds the outcome of each log entry to the digest that a partition's replicas compare. A {@link
 * Team} adds the versions, offsets and epochs that it assigns, and an {@link Outbox} its sequence
 * numbers. No input derives from a field value, because a purge cannot erase it from the digest. A
 * change of the inputs needs a new feature level.
 */
final class OutcomeDigest {
  private OutcomeDigest() {}

  /**
   * Starts the digest after entry {@code index}, the last of {@link FeatureLevel#INITIAL}. Earlier
   * values depend on the replica's checkpoint. The counters expose replicas that differ already.
   */
  static void startDigest(RunningDigest digest, long index, Collection<Team> teams) {
    digest.restoreValue(index, 0);
    for (Team team : teams) {
      digest.add(team.getName().hashCode(), team.getFeed().getHeadOffset());
      digest.add(team.getAccessEpoch(), team.getMembershipEpoch());
    }
  }

  static void addEntry(RunningDigest digest, LogEntry entry, List<CommandResult> results) {
    digest.add(entry.timeMillis(), results.size());
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof CommandResult.Written written) {
        written.outcomes().forEach(outcome -> addOutcome(digest, outcome));
      } else if (results.get(index) instanceof CommandResult.Delivered delivered) {
        digest.add(index, delivered.sequence());
      } else if (entry.commands().get(index) instanceof Command.StartTerm start) {
        digest.add(index, start.timelineId());
      }
    }
  }

  private static void addOutcome(RunningDigest digest, WriteOutcome outcome) {
    if (outcome instanceof WriteOutcome.Decided decided) {
      MutationResult result = decided.result();
      long reason = result.reason() == null ? 0 : result.reason().name().hashCode();
      digest.add(
          result.version(),
          reason << Integer.SIZE | result.conflicts().size() * 2L | (result.duplicate() ? 1 : 0));
    } else {
      digest.add(-1, outcome instanceof WriteOutcome.Forward ? 1 : 0);
    }
  }
}
