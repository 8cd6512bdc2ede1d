package io.epochsync.simulation.check;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.protocol.MutationResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks that every replica, also after any restart, applies the same entry at each log index (I3,
 * I12) and gets the same results (I1).
 */
public final class LogChecker {
  private record Position(int partition, long index) {}

  private record AppliedEntry(byte[] payload, List<?> results) {}

  private final Violations violations;
  private final WriteChecker writes;
  private final Statistics statistics;
  private final Map<Position, AppliedEntry> entries = new HashMap<>();

  LogChecker(Violations violations, WriteChecker writes, Statistics statistics) {
    this.violations = violations;
    this.writes = writes;
    this.statistics = statistics;
  }

  public void checkEntry(int node, int partition, long index, byte[] payload, List<?> results) {
    Position position = new Position(partition, index);
    AppliedEntry first = entries.putIfAbsent(position, new AppliedEntry(payload, results));
    if (first != null) {
      violations.require(
          Arrays.equals(first.payload, payload),
          "I3, I12: a committed entry was replaced on a node",
          position,
          node);
      violations.require(
          first.results.equals(results),
          "I1: replicas disagree on a result",
          position,
          first.results,
          results);
    } else if (payload.length > 0) {
      violations.scheduler().addToTrace(Arrays.hashCode(payload));
      statistics.countEvent("log entries");
      List<Command> commands = LogEntry.decode(payload).commands();
      for (int commandIndex = 0; commandIndex < commands.size(); commandIndex++) {
        if (results.get(commandIndex) instanceof CommandResult.Written written) {
          checkOutcomes(commands.get(commandIndex), written.outcomes());
        }
      }
    }
  }

  private void checkOutcomes(Command command, List<WriteOutcome> outcomes) {
    for (int index = 0; index < outcomes.size(); index++) {
      if (outcomes.get(index) instanceof WriteOutcome.Decided(MutationResult result)) {
        statistics.countEvent(
            "writes "
                + (result.duplicate()
                    ? "DUPLICATE"
                    : Objects.requireNonNullElse(result.reason(), result.status())));
        if (command instanceof Command.Push push) {
          writes.checkCommit(push.mutations().get(index).key(), result, false);
        } else {
          writes.checkCommit(((Command.ResolveHeld) command).key(), result, true);
        }
      }
    }
  }
}
