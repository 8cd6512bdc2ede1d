package io.epochsync.core.partition;

import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HashedEntry;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.WriteView;
import java.util.ArrayList;
import java.util.List;

/**
 * What the decisions of one command occupy until it is applied: entries of views, quota for held
 * writes, and the copies for other teams. Owned by the state thread.
 */
public final class Reservation {
  private final HoldQuota quota;
  private final List<PendingEntry> entries = new ArrayList<>(0);
  private final List<Hold> holds = new ArrayList<>(0);
  private final List<FanOut> copies = new ArrayList<>(0);

  private record PendingEntry(WriteView view, long precedingCount) {}

  private record Hold(int mutationIndex, Author author, int byteCount) {}

  public Reservation(HoldQuota quota) {
    this.quota = quota;
  }

  /** Frees everything. Call it only if the command has certainly not entered the log. */
  public void cancelDecisions() {
    entries.forEach(entry -> entry.view.abandonEntriesAfter(entry.precedingCount));
    holds.forEach(hold -> quota.release(hold.author, hold.byteCount));
  }

  /** Returns the quota of the holds that were canceled when the command was applied. */
  public void releaseUnusedQuota(CommandResult result) {
    for (Hold hold : holds) {
      WriteOutcome outcome = ((CommandResult.Written) result).outcomes().get(hold.mutationIndex);
      if (!(outcome instanceof WriteOutcome.Decided)) {
        quota.release(hold.author, hold.byteCount);
      }
    }
  }

  public List<FanOut> getFanOuts() {
    return copies;
  }

  void addFanOut(List<TeamRef> teams, long byteCount) {
    if (!teams.isEmpty() && byteCount > 0) {
      copies.add(new FanOut(teams, byteCount));
    }
  }

  boolean tryReserveHold(int mutationIndex, Author author, int byteCount) {
    return quota.tryAcquire(author, byteCount)
        && holds.add(new Hold(mutationIndex, author, byteCount));
  }

  void addPendingEntry(WriteView view, JournalEntry entry, HashedEntry hashed) {
    if (entries.isEmpty() || !entries.getLast().view.equals(view)) {
      entries.add(new PendingEntry(view, view.getEntryCount()));
    }
    view.addPendingEntry(entry, hashed);
  }
}
