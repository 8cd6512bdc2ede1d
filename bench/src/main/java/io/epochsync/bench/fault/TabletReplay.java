package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.PatientRead;
import io.epochsync.bench.fault.HistoryEntry.PullWithoutRemovals;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Applies the pages of one device and team by the rules of docs/reference/api.md, and checks each
 * step.
 */
final class TabletReplay {
  private final AccessModel access;
  private final WriteModel writes;
  private final StateChecks states;
  private final Findings findings;
  private final Map<String, Copy> copies = new HashMap<>();
  private final Map<String, Copy> partialCopies = new HashMap<>();
  private boolean hasCursor;

  /** The start of the latest request that made the tablet current. */
  private long currentSince;

  /** The start of the latest request whose removals were checked. */
  private long removalsCheckedSince;

  /** A patient on the tablet. Its values are kept only until they are exact and can be compared. */
  private static final class Copy {
    final long stateVersion;
    final Set<String> records = new HashSet<>();
    final List<RecordEdit> uncheckedEdits = new ArrayList<>();
    long version;
    long throughVersion = Long.MAX_VALUE;

    Copy(long stateVersion) {
      this.stateVersion = stateVersion;
      version = stateVersion;
    }
  }

  TabletReplay(AccessModel access, WriteModel writes, StateChecks states, Findings findings) {
    this.access = access;
    this.writes = writes;
    this.states = states;
    this.findings = findings;
  }

  void applyPage(ReceivedPage page) {
    boolean removesTeam = false;
    for (PageEvent event : page.events()) {
      if (event.hasRecordData()) {
        checkRemovalsFirst(page);
      } else {
        checkTrueReason(page, event);
      }
      switch (event.type()) {
        case REMOVE -> {
          removeData(event.patient(), event.record());
          removesTeam |= event.patient().isEmpty();
        }
        case RESYNC -> applyResync(event);
        case STATE -> applyState(page, event);
        case CHANGE -> applyChange(page, event);
      }
    }
    hasCursor = !removesTeam;
    if (hasCursor && !page.hasMore() && currentSince != page.start()) {
      checkRemovalsFirst(page);
      checkCompleteCatchUp(page);
      currentSince = page.start();
    }
  }

  void checkNothingRemoved(PullWithoutRemovals pull) {
    checkRemovalsFirst(
        new ReceivedPage(
            pull.start(),
            pull.end(),
            pull.url(),
            pull.device(),
            pull.team(),
            pull.start(),
            false,
            List.of(),
            true));
  }

  private void removeData(String patient, String record) {
    for (Map<String, Copy> patients : List.of(copies, partialCopies)) {
      Copy copy = patients.get(patient);
      if (patient.isEmpty()) {
        patients.clear();
      } else if (record.isEmpty()) {
        patients.remove(patient);
      } else if (copy != null) {
        copy.records.remove(record);
        copy.uncheckedEdits.removeIf(edit -> edit.record().equals(record));
      }
    }
  }

  private void applyResync(PageEvent event) {
    if (event.reason().equals("tombstone_horizon_passed")) {
      partialCopies.clear();
    } else if (event.patient().isEmpty()) {
      removeData("", "");
    }
  }

  private void applyState(ReceivedPage page, PageEvent event) {
    if (event.first()) {
      partialCopies.put(event.patient(), new Copy(event.version()));
    }
    Copy copy = partialCopies.get(event.patient());
    Copy previous = copies.get(event.patient());
    if (copy == null
        || copy.version != event.version()
        || (previous != null && previous.version > event.version())) {
      reportOrderViolation(page, event);
      return;
    }
    if (event.last()) {
      copy.throughVersion = Math.max(event.version(), event.throughVersion());
      partialCopies.remove(event.patient());
      copies.put(event.patient(), copy);
    }
    applyEdits(page, event, copy);
  }

  private void applyChange(ReceivedPage page, PageEvent event) {
    Copy copy = copies.get(event.patient());
    if (copy != null && event.version() == copy.version + 1) {
      copy.version++;
      applyEdits(page, event, copy);
    } else if (copy == null
        || event.version() > copy.stateVersion
        || copy.version > copy.stateVersion) {
      // Only the changes that a state includes may be redundant, and only before any newer one.
      reportOrderViolation(page, event);
    }
  }

  private void applyEdits(ReceivedPage page, PageEvent event, Copy copy) {
    for (RecordEdit edit : event.edits()) {
      if (edit.isDelete()) {
        copy.records.remove(edit.record());
      } else {
        copy.records.add(edit.record());
      }
    }
    if (copy.version <= copy.throughVersion) {
      copy.uncheckedEdits.addAll(event.edits());
    }
    if (copy.version == copy.throughVersion) {
      states.addState(
          new PatientRead(
              page.start(),
              page.end(),
              event.patient(),
              copy.version,
              List.copyOf(copy.uncheckedEdits)));
      copy.uncheckedEdits.clear();
    }
  }

  private void reportOrderViolation(ReceivedPage page, PageEvent event) {
    findings.addViolation(
        Promise.ORDERED_DELIVERY,
        "%s has a %s of %s with version %d, and the tablet has %s"
            .formatted(
                page.describeRequest(),
                event.type(),
                event.patient(),
                event.version(),
                describeCopy(event.patient())));
  }

  private void checkCompleteCatchUp(ReceivedPage page) {
    Interval interval = new Interval(page.start(), page.end());
    for (String patient : access.listPatients()) {
      Copy copy = copies.get(patient);
      long expected = writes.getLog(patient).getAcknowledgedVersion(page.start());
      boolean isComplete =
          copy == null
              ? access.mayBeUnassigned(patient, page.team(), interval)
                  || access.mayBePurged(patient, "", page.end())
              : copy.version >= Math.max(expected, copy.throughVersion);
      if (!isComplete) {
        findings.addViolation(
            Promise.COMPLETE_CATCH_UP,
            "%s leaves %s of %s, expected at least version %d"
                .formatted(page.describeRequest(), describeCopy(patient), patient, expected));
      }
    }
  }

  private void checkRemovalsFirst(ReceivedPage page) {
    if (removalsCheckedSince == page.start()) {
      return;
    }
    removalsCheckedSince = page.start();
    copies.forEach(
        (patient, copy) -> {
          if (!access.mayBeAssigned(patient, page.team(), new Interval(page.start(), page.end()))
              || !access.mayBeMember(
                  page.device().user(), page.team(), new Interval(page.start(), page.end()))
              || access.isRevoked(page.device(), page.start())
              || access.isPurged(patient, "", page.start())
              || copy.records.stream()
                  .anyMatch(record -> access.isPurged(patient, record, page.start()))) {
            findings.addViolation(
                Promise.REMOVALS_FIRST,
                page.describeRequest() + " leaves removed data of " + patient);
          }
        });
  }

  private void checkTrueReason(ReceivedPage page, PageEvent event) {
    Interval interval = new Interval(currentSince, page.end());
    boolean isTrue =
        switch (event.reason()) {
          case "initial_sync" -> !hasCursor;
          case "membership_revoked" ->
              access.mayBeNonMember(
                  page.device().user(), page.team(), new Interval(page.start(), page.end()));
          case "membership_changed" ->
              access.mayBeNonMember(page.device().user(), page.team(), interval);
          case "device_revoked" -> access.mayBeRevoked(page.device(), page.end());
          case "access_revoked", "access_gained" ->
              access.mayBeUnassigned(event.patient(), page.team(), interval);
          case "purged" -> access.mayBePurged(event.patient(), event.record(), page.end());
          case "tombstone_horizon_passed" -> access.mayBeTruncated(interval);
          // No fault of a minority of disks justifies cursor_invalid or history_changed.
          default -> false;
        };
    if (!isTrue) {
      findings.addViolation(
          Promise.TRUE_REASONS, page.describeRequest() + " has no cause for " + event);
    }
  }

  private String describeCopy(String patient) {
    Copy copy = copies.get(patient);
    return copy == null ? "no copy" : "version " + copy.version;
  }
}
