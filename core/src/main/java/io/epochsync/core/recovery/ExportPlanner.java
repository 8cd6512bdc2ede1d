package io.epochsync.core.recovery;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.export.ExportBlocks;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.DetachedPatient;
import io.epochsync.core.patient.HandoffContent;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Plans the page after {@code cursor} on the state thread. Planning can miss; see {@code
 * CachedStore}.
 *
 * @param timeMillis {@code state} has every entry that was committed before this time
 */
public record ExportPlanner(Partition state, ExportCursor cursor, int maxBytes, long timeMillis) {
  private static final int MAX_PAGE_ITEMS = 512;

  /** A purge or an audit event can have 10,000 record IDs. */
  private static final int MAX_PAGE_RECORD_IDS = 10_000;

  /** The approximate size of a page, and work for any thread that reads it. */
  public record Plan(long estimatedBytes, Function<Store, ExportPage> reader) {}

  private record Item(ExportEvent event, ExportCursor.Key key) {}

  /** Returns the plan of a page that has only {@code home}, or no record if that is deleted. */
  public static Plan planPatient(PatientCopy home) {
    return planPatient(home, home.getAssignment());
  }

  /** As the other form, also for an evicted copy, which lacks the current {@code assignment}. */
  public static Plan planPatient(PatientCopy home, Assignment assignment) {
    Function<Store, Stream<ExportRecord>> reader = captureState(home, assignment);
    return new Plan(
        HandoffContent.estimateBytes(home),
        store -> new ExportPage(reader.apply(store).toList(), null, true, null));
  }

  public Plan planPage() {
    Directory directory = state.getDirectory();
    String after = cursor.after().id();
    return switch (cursor.phase()) {
      case PATIENTS -> planPatients();
      case PATIENT_ACCESS ->
          planEntries(directory.streamPatientsAfter(after).map(ExportEvent.PatientAccess::of));
      case USER_ACCESS ->
          planEntries(directory.streamUsersAfter(after).map(ExportEvent.UserAccess::new));
      case PURGES -> planPurges(directory.getPurgeLedger());
      case AUDIT -> planAudit();
      case DEVICE_STORES -> planStores();
      case BACKUP_REPORTS ->
          planEntries(
              state.getBackups().streamReportsAfter(after).map(ExportEvent.BackupReport::new));
      case TEAM_SETTINGS ->
          planEntries(
              state.getTeams().stream()
                  .filter(team -> team.getName().compareTo(after) > 0)
                  .filter(team -> !new TeamRef(team.getName(), 0).isUnassigned())
                  .map(
                      team ->
                          new ExportEvent.TeamSettings(team.getName(), team.acceptsLateNotes())));
      case CHANGES -> planChanges();
    };
  }

  private Plan planChanges() {
    ExportBlocks blocks = state.getExportLog().captureBlocks();
    ExportCursor current = cursor.advanceTimeline(state);
    return new Plan(
        blocks.estimateBytes(cursor.offset(), maxBytes),
        store -> {
          ExportBlocks.Range range = blocks.readRange(store, cursor.offset(), maxBytes);
          return new ExportPage(
              range.records(),
              current.advanceChanges(range.endOffset()).encode(),
              false,
              range.endOffset() == blocks.getHead() ? timeMillis : null);
        });
  }

  /** A page stays within one team, so that a miss repeats little work. */
  private Plan planPatients() {
    ExportCursor.Key after = cursor.after();
    Team team =
        state.getTeams().stream()
            .filter(candidate -> candidate.getName().compareTo(after.team()) >= 0)
            .findFirst()
            .orElse(null);
    if (team == null) {
      return planItems(_ -> Stream.empty());
    }
    List<PatientCopy> homes = new ArrayList<>();
    long byteCount = 0;
    String lastPatient = after.id();
    Iterator<PatientCopy> copies = team.streamCopiesAfter(lastPatient).iterator();
    for (int count = 0;
        count < MAX_PAGE_ITEMS && byteCount < maxBytes && copies.hasNext();
        count++) {
      PatientCopy copy = copies.next();
      lastPatient = copy.getPatient();
      if (copy.getRole() != PatientCopy.Role.MIRROR) {
        homes.add(copy);
        byteCount += HandoffContent.estimateBytes(copy);
      }
    }
    // The successor of a name sorts before every later name.
    ExportCursor.Key last =
        copies.hasNext()
            ? new ExportCursor.Key(team.getName(), lastPatient, 0, 0)
            : new ExportCursor.Key(team.getName() + '\0', "", 0, 0);
    String next = cursor.advanceTimeline(state).advanceSnapshot(last).encode();
    var readers = homes.stream().map(home -> captureState(home, home.getAssignment())).toList();
    return new Plan(
        byteCount,
        store ->
            new ExportPage(
                readers.stream().flatMap(reader -> reader.apply(store)).toList(),
                next,
                true,
                null));
  }

  private static Function<Store, Stream<ExportRecord>> captureState(
      PatientCopy home, Assignment assignment) {
    String patient = home.getPatient();
    return DetachedPatient.captureHome(home)
        .andThen(
            content ->
                Stream.ofNullable(content)
                    .map(rows -> new ExportEvent.State(patient, assignment, rows))
                    .map(event -> new ExportRecord(0, event)));
  }

  private Plan planEntries(Stream<ExportEvent> events) {
    List<Item> items =
        events
            .limit(MAX_PAGE_ITEMS)
            .map(event -> new Item(event, new ExportCursor.Key("", event.getSubject(), 0, 0)))
            .toList();
    return planItems(_ -> items.stream());
  }

  private Plan planStores() {
    ExportCursor.Key after = cursor.after();
    List<Item> items = new ArrayList<>();
    for (Team team : state.getTeams()) {
      int order = team.getName().compareTo(after.team());
      if (order >= 0 && items.size() < MAX_PAGE_ITEMS) {
        team.getDeviceRegistry()
            .streamDevicesAfter(order == 0 ? after.id() : "")
            .limit(MAX_PAGE_ITEMS - items.size())
            .map(
                sync ->
                    new Item(
                        ExportEvent.DeviceStore.ofRow(sync),
                        new ExportCursor.Key(sync.team(), sync.formatPosition(), 0, 0)))
            .forEach(items::add);
      }
    }
    return planItems(_ -> items.stream());
  }

  private Plan planPurges(PurgeLedger ledger) {
    ExportCursor.Key after = cursor.after();
    List<String> ids =
        ledger
            .streamIdsAfter(after.id().isEmpty() ? Long.MAX_VALUE : after.timeMillis(), after.id())
            .limit(MAX_PAGE_ITEMS)
            .toList();
    return planItems(
        ledger
            .createReader(ids)
            .andThen(
                purges ->
                    purges.map(
                        purge ->
                            new Item(
                                new ExportEvent.FencedPurge(purge),
                                new ExportCursor.Key("", purge.id(), purge.fencedAtMillis(), 0)))));
  }

  private Plan planAudit() {
    ExportCursor.Key after = cursor.after();
    return planItems(
        state
            .getAuditLog()
            .createRangeReader(after.number(), after.number() + MAX_PAGE_ITEMS)
            .andThen(
                entries ->
                    entries
                        .takeWhile(entry -> entry.sequence() < cursor.auditCount())
                        .map(
                            entry ->
                                new Item(
                                    new ExportEvent.Audit(entry.event()),
                                    new ExportCursor.Key(
                                        "", "", entry.orderMillis(), entry.sequence() + 1)))));
  }

  /** An empty page ends the phase. */
  private Plan planItems(Function<Store, Stream<Item>> source) {
    ExportCursor current = cursor.advanceTimeline(state);
    return new Plan(
        Math.min(maxBytes, MAX_PAGE_ITEMS << 9),
        store -> {
          List<ExportRecord> records = new ArrayList<>();
          ExportCursor.Key last = null;
          Iterator<Item> items = source.apply(store).iterator();
          for (int idCount = 0; idCount < MAX_PAGE_RECORD_IDS && items.hasNext(); ) {
            Item item = items.next();
            records.add(new ExportRecord(0, item.event));
            last = item.key;
            idCount += countRecordIds(item.event);
          }
          return new ExportPage(records, current.advanceSnapshot(last).encode(), true, null);
        });
  }

  private static int countRecordIds(ExportEvent event) {
    return switch (event) {
      case ExportEvent.FencedPurge(Purge purge) -> purge.records().size();
      case ExportEvent.Audit(AuditEvent audit) -> audit.records().size();
      default -> 0;
    };
  }
}
