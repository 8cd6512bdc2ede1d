package io.epochsync.core.patient;

import java.util.ArrayList;
import java.util.List;

/**
 * The changes of one command that the views of a follower have yet to apply. Applied together,
 * their misses of the CPU cache overlap. Owned by the state thread.
 */
public final class ViewUpdates {
  private final List<Update> updates = new ArrayList<>();

  /** Keeps the compiler from removing the reads that fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private long sink;

  private record Update(WriteView view, JournalEntry entry, HashedEntry hashed) {}

  void addUpdate(WriteView view, JournalEntry entry, HashedEntry hashed) {
    updates.add(new Update(view, entry, hashed));
  }

  /** Call it before the command ends, and before a view gets any other entry. */
  public void applyUpdates() {
    for (Update update : updates) {
      sink += update.view.getIndex().prefetchEntries(update.hashed);
    }
    for (Update update : updates) {
      update.view.applyEntry(update.entry, update.hashed);
    }
    updates.clear();
  }
}
