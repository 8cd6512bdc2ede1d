package io.epochsync.consensus.raft;

import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.peer.RaftMessage;
import org.jspecify.annotations.Nullable;

/**
 * Compares a leader's log positions with a follower's committed entries. Raft assumes that they
 * agree, which is false after a majority of the disks has lost committed entries.
 */
final class DivergenceCheck {
  private DivergenceCheck() {}

  /** Returns how {@code message}, from the current leader, contradicts {@code log}, or null. */
  static @Nullable String findContradiction(GroupLog log, RaftMessage message) {
    return switch (message) {
      case RaftMessage.Heartbeat heartbeat -> findContradiction(log, heartbeat.committed());
      case RaftMessage.Append append -> {
        // Logs that agree at one position agree at all earlier ones.
        long previousIndex = append.previous().index();
        int count = Math.clamp(log.getCommitIndex() - previousIndex, 0, append.entries().size());
        yield findContradiction(
            log,
            count == 0
                ? append.previous()
                : new LogPosition(append.entries().get(count - 1).term(), previousIndex + count));
      }
      default -> null;
    };
  }

  private static @Nullable String findContradiction(GroupLog log, LogPosition leaderPosition) {
    LogPosition committed =
        log.getPosition(
            Math.clamp(leaderPosition.index(), log.getBaseIndex(), log.getCommitIndex()));
    // In one log, a higher term has a higher index.
    int termOrder = Integer.signum(leaderPosition.term() - committed.term());
    boolean isConsistent =
        termOrder == 0 || termOrder == Long.signum(leaderPosition.index() - committed.index());
    // A snapshot can come from a later term than the leader that this replica still follows.
    return isConsistent || committed.term() > log.getCurrentTerm()
        ? null
        : "it has diverged: it committed "
            + describeEntry(committed)
            + ", but its leader has "
            + describeEntry(leaderPosition);
  }

  private static String describeEntry(LogPosition position) {
    return "entry " + position.index() + " of term " + position.term();
  }
}
