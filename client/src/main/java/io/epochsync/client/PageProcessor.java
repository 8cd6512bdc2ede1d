package io.epochsync.client;

import io.epochsync.client.replica.PageApplier;
import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Page;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies a page and its effect on local writes in one transaction, then notifies listeners. */
final class PageProcessor {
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

  PageOutcome processPage(String team, @Nullable String answeredCursor, Page page) {
    Set<String> patients = new LinkedHashSet<>();
    List<Event> notices = new ArrayList<>();
    collectEffects(team, page, patients, notices);
    // Removals come first, so a page with anything else, or the last page, completes them.
    boolean completesRemovals = !page.hasMore() || notices.size() < page.events().size();
    if (completesRemovals && !patientReader.isTeamVisible(team)) {
      patients.addAll(context.store.listPatients(team));
    }
    List<LocalWrite> rejectedWrites = new ArrayList<>();
    PageOutcome outcome =
        context.store.runTransaction(
            () -> {
              PageOutcome result = applier.applyPage(team, answeredCursor, page);
              if (completesRemovals && result instanceof PageOutcome.Applied) {
                context.store.setLastSyncMillis(
                    team, context.runtime.scheduler().getWallClockMillis());
              }
              patients.forEach(patient -> writeQueue.reconcileWrites(patient, rejectedWrites));
              return result;
            });
    if (!(outcome instanceof PageOutcome.Stale)) {
      notices.forEach(
          notice -> context.notifyListeners(listener -> listener.onNotice(team, notice)));
      rejectedWrites.forEach(
          write -> context.notifyListeners(listener -> listener.onWriteResolved(write)));
      context.notifyPatientsChanged(patients);
    }
    if (outcome instanceof PageOutcome.Gap gap) {
      context.notifyListeners(listener -> listener.onGap(team, gap.patient(), gap.detail()));
    }
    return outcome;
  }

  private void collectEffects(String team, Page page, Set<String> patients, List<Event> notices) {
    for (Event event : page.events()) {
      if (event instanceof Event.Change change) {
        patients.add(change.patient());
      } else if (event instanceof Event.State state) {
        patients.add(state.patient());
      } else {
        notices.add(event);
        if (event instanceof Event.RemovePatient removal) {
          patients.add(removal.patient());
        } else if (event instanceof Event.RemoveRecord removal) {
          patients.add(removal.patient());
        } else if (!(event instanceof Event.Resync resync)
            || resync.reason().getScope() == Event.ResyncScope.TEAM) {
          patients.addAll(context.store.listPatients(team));
        }
      }
    }
  }
}
