package io.epochsync.client;

import io.epochsync.client.replica.PageApplier;
import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.StorageException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies a page and its effect on local writes in one transaction, then notifies listeners. If the
 * storage fails, it still hides what the page removes.
 */
final class PageProcessor {
  /**
   * What a page changes.
   *
   * @param removedPatients those of {@code patients} that it removes from the team
   * @param changedViews {@code patients}, the current priority patients, and the admitted ones that
   *     appear or disappear with the team
   * @param notices its removals and resyncs
   * @param completesRemovals whether no later page of the same pull has an older removal
   */
  private record Effects(
      Set<String> patients,
      Set<String> removedPatients,
      Set<String> changedViews,
      List<Event> notices,
      boolean completesRemovals) {
    boolean clearsTeam() {
      return notices.stream().anyMatch(UnsavedRemovals::clearsTeam);
    }
  }

  private final SyncContext context;
  private final PageApplier applier;
  private final WriteQueue writeQueue;
  private final PatientReader patientReader;

  PageProcessor(SyncContext context, WriteQueue writeQueue, PatientReader patientReader) {
    this.context = context;
    this.applier = new PageApplier(context.store);
    this.writeQueue = writeQueue;
    this.patientReader = patientReader;
  }

  /**
   * Removals come first, so a page with record data, a priority event or no successor completes
   * them.
   */
  static boolean completesRemovals(Page page) {
    return !page.hasMore()
        || page.events().stream()
            .anyMatch(
                event ->
                    event instanceof Event.Change
                        || event instanceof Event.State
                        || event instanceof Event.Priority);
  }

  /** Applies {@code page}, which can have waited in a buffer for any time. */
  PageOutcome processPage(
      String team, @Nullable String answeredCursor, Page page, RequestTime requestTime) {
    return processPage(team, answeredCursor, page, requestTime, () -> {});
  }

  /** Also runs {@code appliedAction} in the transaction of {@code page}, if that is applied. */
  PageOutcome processPage(
      String team,
      @Nullable String answeredCursor,
      Page page,
      RequestTime requestTime,
      Runnable appliedAction) {
    Effects effects = collectEffects(team, page);
    try {
      saveRemovals();
      return storePage(team, answeredCursor, page, effects, requestTime, appliedAction);
    } catch (StorageException e) {
      hideRemovals(team, page);
      if (context.unsavedRemovals.isEmpty()) {
        throw e;
      }
      // Once its removals are saved in small transactions, the rest of the page may fit.
      saveRemovals();
      return storePage(
          team,
          effects.clearsTeam() ? null : answeredCursor,
          page,
          effects,
          requestTime,
          appliedAction);
    }
  }

  /**
   * Erases the writes of a device that the stored {@code page} revokes, because it has no token to
   * replay one.
   */
  void finishTokenlessPage(Page page) {
    if (page.events().contains(new Event.RemoveTeam(Event.RemoveReason.DEVICE_REVOKED))) {
      writeQueue.eraseTextWithoutToken(writeQueue.listUnconfirmedWrites());
    }
  }

  /** Hides what {@code page} removes, without storing anything. */
  void hideRemovals(String team, Page page) {
    Effects effects = collectEffects(team, page);
    context.unsavedRemovals.addRemovals(team, effects.notices());
    if (effects.completesRemovals()) {
      context.unsavedRemovals.markVerified(team);
    }
    context.notifyPatientsChanged(effects.changedViews());
  }

  /** Deletes the data that is only hidden so far. */
  void saveRemovals() {
    writeQueue.history.startReplayIfDue();
    context.unsavedRemovals.saveRemovals(
        patient -> {
          writeQueue.reconcileWrites(patient);
          context.changeObserver.accept(Collections.singleton(patient));
        });
  }

  /** Removes from the files all data that is deleted or hidden. */
  void eraseRemovedData() {
    saveRemovals();
    context.store.deleteGarbage();
    context.storage.completeErasure();
  }

  /** Returns whether the files now have no removed text. {@link Maintenance} reports a failure. */
  boolean tryEraseRemovedData() {
    try {
      eraseRemovedData();
      return context.storage.isErasureComplete() && !writeQueue.hasUncheckedText();
    } catch (StorageException e) {
      return false;
    }
  }

  private PageOutcome storePage(
      String team,
      @Nullable String answeredCursor,
      Page page,
      Effects effects,
      RequestTime requestTime,
      Runnable appliedAction) {
    PageOutcome outcome =
        context.store.runTransaction(
            () -> {
              PageOutcome result = applyPage(team, answeredCursor, page, effects, requestTime);
              if (result instanceof PageOutcome.Applied) {
                appliedAction.run();
              }
              return result;
            });
    if (outcome instanceof PageOutcome.Applied) {
      context.progress.recordPage(team, page);
    } else if (outcome instanceof PageOutcome.TeamRemoved) {
      context.progress.removeTeam(team);
    }
    if (!(outcome instanceof PageOutcome.Stale)) {
      if (effects.completesRemovals()) {
        context.unsavedRemovals.markVerified(team);
      }
      for (Event notice : effects.notices()) {
        context.notifyListeners(listener -> listener.onNotice(team, notice));
      }
      context.notifyPatientsChanged(effects.changedViews());
    }
    if (outcome instanceof PageOutcome.Gap gap) {
      context.notifyListeners(listener -> listener.onGap(team, gap.patient(), gap.detail()));
    }
    return outcome;
  }

  private PageOutcome applyPage(
      String team,
      @Nullable String answeredCursor,
      Page page,
      Effects effects,
      RequestTime requestTime) {
    PageOutcome outcome = applier.applyPage(team, answeredCursor, page);
    if (outcome instanceof PageOutcome.Stale) {
      return outcome;
    }
    if (effects.completesRemovals() && outcome instanceof PageOutcome.Applied) {
      context.store.setLastSyncMillis(team, requestTime.offlineMillis());
      recordFreshness(team, page, requestTime.wallMillis());
      context.offlineClock.saveIfDue();
    }
    writeQueue.inspectPage(page.events(), effects.patients());
    if (!page.hasMore()) {
      writeQueue.finishPull(team);
    } else if (effects.clearsTeam()) {
      writeQueue.uncheckedWrites.beginResync(team, effects.patients(), effects.completesRemovals());
    } else {
      writeQueue.uncheckedWrites.endResync(team, effects.removedPatients()::contains);
    }
    for (String patient : effects.patients()) {
      if (effects.removedPatients().contains(patient)
          || !context.store.getCopies(patient).isEmpty()) {
        writeQueue.reconcileWrites(patient);
      } else {
        writeQueue.erasePurgedRecords(patient);
      }
    }
    for (Event event : page.events()) {
      if (event instanceof Event.State state && state.last()) {
        writeQueue.recordState(state);
      } else if (event instanceof Event.Resync && UnsavedRemovals.clearsTeam(event)) {
        writeQueue.recordTeamResync(team);
      } else if (event instanceof Event.RemoveTeam removal) {
        writeQueue.recordTeamRemoval(team);
        if (removal.reason() == Event.RemoveReason.DEVICE_REVOKED) {
          writeQueue.expireWritesOfRevokedDevice();
        }
      }
    }
    return outcome;
  }

  private void recordFreshness(String team, Page page, long requestWallMillis) {
    for (Event event : page.events()) {
      if (event instanceof Event.Priority priority) {
        priority
            .current()
            .forEach(patient -> context.store.setSyncedMillis(team, patient, requestWallMillis));
      }
    }
    if (!page.hasMore()) {
      context.store.setSyncedMillis(team, requestWallMillis);
    }
  }

  private Effects collectEffects(String team, Page page) {
    Set<String> patients = new LinkedHashSet<>();
    Set<String> removedPatients = new HashSet<>();
    List<String> currentPatients = new ArrayList<>();
    List<Event> notices = new ArrayList<>();
    for (Event event : page.events()) {
      if (event instanceof Event.Change change) {
        patients.add(change.patient());
      } else if (event instanceof Event.State state) {
        patients.add(state.patient());
      } else if (event instanceof Event.Priority priority) {
        currentPatients.addAll(priority.current());
      } else {
        notices.add(event);
        if (event instanceof Event.RemovePatient removal) {
          removedPatients.add(removal.patient());
          patients.add(removal.patient());
        } else if (event instanceof Event.RemoveRecord removal) {
          patients.add(removal.patient());
        }
      }
    }
    Set<String> changedViews = new LinkedHashSet<>(patients);
    changedViews.addAll(currentPatients);
    Effects effects =
        new Effects(patients, removedPatients, changedViews, notices, completesRemovals(page));
    if (effects.clearsTeam()
        || (effects.completesRemovals() && !patientReader.isTeamVisible(team))) {
      patients.addAll(context.store.listPatients(team));
      changedViews.addAll(patientReader.listStoredPatients(team));
    }
    if (effects.clearsTeam()) {
      removedPatients.addAll(patients);
    }
    return effects;
  }
}
