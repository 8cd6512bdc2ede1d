package io.epochsync.client.replica;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Page;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a client applies a page. It performs no I/O and keeps no state; the caller
 * runs each {@link #applyPage} in one transaction of the store.
 *
 * <p>Invariants: a copy's version never decreases and advances by exactly one for each change,
 * nothing is applied past a gap, and data of a purged patient or record never reaches the store
 * again.
 */
public final class PageApplier {
  private static final PageOutcome APPLIED = new PageOutcome.Applied();

  private final ReplicaStore store;

  public PageApplier(ReplicaStore store) {
    this.store = store;
  }

  /**
   * Applies {@code page} and stores its cursor.
   *
   * @param answeredCursor the cursor of the request, or of the previous page of the same stream
   */
  public PageOutcome applyPage(String team, @Nullable String answeredCursor, Page page) {
    if (!Objects.equals(answeredCursor, store.getCursor(team))) {
      return new PageOutcome.Stale();
    }
    for (Event event : page.events()) {
      PageOutcome outcome = applyEvent(team, event);
      if (!(outcome instanceof PageOutcome.Applied)) {
        return outcome;
      }
    }
    store.setCursor(team, page.cursor());
    return APPLIED;
  }

  private PageOutcome applyEvent(String team, Event event) {
    if (event instanceof Event.Change change) {
      return applyChange(team, change);
    } else if (event instanceof Event.State state) {
      return applyState(team, state);
    } else if (event instanceof Event.RemoveTeam) {
      store.removeTeam(team);
      return new PageOutcome.TeamRemoved();
    } else if (event instanceof Event.RemovePatient removal) {
      if (removal.reason() == Event.RemoveReason.PURGED) {
        store.purgePatient(removal.patient());
      } else {
        store.removePatient(team, removal.patient());
      }
    } else if (event instanceof Event.RemoveRecord removal) {
      store.purgeRecord(removal.patient(), removal.record());
    } else if (event instanceof Event.Resync resync) {
      switch (resync.reason().getScope()) {
        case TEAM -> store.removeAllPatients(team);
        case CHANGED_PATIENTS -> store.removePartialStates(team);
        case PATIENT -> {
          // The patient's state follows and replaces the copy.
        }
      }
    }
    return APPLIED;
  }

  private PageOutcome applyChange(String team, Event.Change change) {
    String patient = change.patient();
    if (store.isPatientPurged(patient)) {
      return APPLIED;
    }
    long storedVersion = store.getVersion(team, patient);
    if (change.version() > storedVersion + 1) {
      return recordGap(
          team,
          patient,
          "change has version " + change.version() + ", expected " + (storedVersion + 1));
    }
    if (change.version() > storedVersion) {
      Operations operations = change.operations().excludeRecords(store.getPurgedRecords(patient));
      store.applyChange(
          team,
          operations.equals(change.operations()) ? change : change.withOperations(operations));
    }
    return APPLIED;
  }

  private PageOutcome applyState(String team, Event.State state) {
    String patient = state.patient();
    if (store.isPatientPurged(patient)) {
      return APPLIED;
    }
    if (state.first()) {
      store.beginState(team, patient, state.version());
    } else if (store.getPartialStateVersion(team, patient) != state.version()) {
      return recordGap(
          team, patient, "state chunk of version " + state.version() + " has no first chunk");
    }
    store.appendState(
        team, patient, state.records().excludeRecords(store.getPurgedRecords(patient)));
    if (state.last() && state.version() < store.getVersion(team, patient)) {
      // A priority page has delivered a newer state than the one that a scan or a gain shares.
      store.discardState(team, patient);
    } else if (state.last()) {
      store.completeState(team, patient, state.first() ? state.version() : state.throughVersion());
    }
    return APPLIED;
  }

  private PageOutcome recordGap(String team, String patient, String detail) {
    store.setCursor(team, null);
    return new PageOutcome.Gap(patient, detail);
  }
}
