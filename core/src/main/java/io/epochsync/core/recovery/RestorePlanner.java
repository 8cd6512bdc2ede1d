package io.epochsync.core.recovery;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.audit.AuditOrder;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.CopySummary;
import io.epochsync.core.patient.DetachedPatient;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.DeviceSync;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Turns the archived records of some patients, users, teams and backup targets into the items that
 * restore them. It needs all records of each, with those of one stream in their order. Not
 * thread-safe.
 */
public final class RestorePlanner {
  private static final int MAX_PURGED_RECORDS_PER_ITEM = 10_000;

  private final Hashes hashes;
  private final int partitionCount;
  private final long restoreId;
  private final long repeatSinceMillis;
  private final Map<String, TeamRef> teamsByName = new HashMap<>();
  private final Map<String, PatientArchive> patients = new TreeMap<>();
  private final Map<String, Directory.UserListing> users = new TreeMap<>();
  private final Map<String, Purge> purges = new TreeMap<>();
  private final Map<String, DeviceSync> stores = new TreeMap<>();
  private final Map<String, BackupCatalog.Report> reports = new TreeMap<>();
  private final Map<String, Boolean> lateNoteSettings = new TreeMap<>();
  private final AuditOrder auditOrder = new AuditOrder(0);
  private final Map<Integer, List<RestoreItem>> itemsByPartition = new TreeMap<>();
  private int lostWriteCount;

  /**
   * The items of each partition, in their order.
   *
   * @param lostWriteCount the archived writes that are held because an earlier change is missing
   */
  public record Plan(Map<Integer, List<RestoreItem>> itemsByPartition, int lostWriteCount) {}

  /** {@code target} is the new cluster, which must have started the restore and have every team. */
  public RestorePlanner(ClusterManifest target) {
    this(target, Long.MAX_VALUE);
  }

  /** The operator will repeat the calls that completed from {@code repeatSinceMillis} on. */
  public RestorePlanner(ClusterManifest target, long repeatSinceMillis) {
    this.repeatSinceMillis = repeatSinceMillis;
    hashes = new Hashes(target.dataId());
    partitionCount = target.partitionCount();
    restoreId = target.getHistoryId();
    target.teams().forEach(team -> teamsByName.put(team.name(), team));
  }

  /** Returns the teams that restoring {@code event} needs. */
  public static List<TeamRef> listTeams(ExportEvent event) {
    List<TeamRef> teams =
        switch (event) {
          case ExportEvent.Creation creation -> creation.assignment().teams();
          case ExportEvent.DeviceStore store -> List.of(new TeamRef(store.sync().team(), 0));
          case ExportEvent.State state -> state.assignment().teams();
          case ExportEvent.TeamSettings settings -> List.of(new TeamRef(settings.team(), 0));
          case ExportEvent.PatientAccess access -> access.entry().getCurrentAndFormerTeams();
          case ExportEvent.UserAccess(Directory.UserListing user) ->
              Lists.union(
                  Objects.requireNonNullElse(user.suspendedTeams(), user.entry().teams()),
                  user.entry().formerTeams());
          case ExportEvent.FencedPurge fenced -> fenced.purge().teams();
          case ExportEvent.Audit(AuditEvent audit) when isTeamSetting(audit) ->
              List.of(new TeamRef(getAuditOwner(audit), 0));
          default -> List.of();
        };
    return teams.isEmpty() ? teams : teams.stream().filter(team -> !team.isUnassigned()).toList();
  }

  /**
   * Returns the ID whose directory partition gets {@code event}, or null unless that is an audit
   * event or a team's settings. Those stay together with the audit events of their changes.
   */
  public static @Nullable String findAuditOwner(ExportEvent event) {
    return switch (event) {
      case ExportEvent.Audit(AuditEvent audit) -> getAuditOwner(audit);
      case ExportEvent.TeamSettings settings -> settings.team();
      default -> null;
    };
  }

  private static String getAuditOwner(AuditEvent event) {
    return isTeamSetting(event) ? event.teams().getFirst() : event.target().id();
  }

  /** A planner that gets one audit event must get all whose owners have the same directory. */
  public void addRecord(ExportRecord record) {
    addRecord(record, () -> record);
  }

  /**
   * As {@link #addRecord(ExportRecord)}, but gets a change from {@code source} when it needs it.
   */
  public void addRecord(ExportRecord record, Supplier<ExportRecord> source) {
    switch (record.event()) {
      case ExportEvent.UserAccess(Directory.UserListing user) -> users.put(user.user(), user);
      case ExportEvent.Audit audit -> addAuditEvent(audit.event(), record.isFromSnapshot());
      case ExportEvent.TeamSettings(String team, boolean acceptsLateNotes) ->
          lateNoteSettings.put(team, acceptsLateNotes);
      case ExportEvent.DeviceStore(DeviceSync sync) ->
          stores.put(sync.team() + " " + sync.formatPosition(), sync);
      case ExportEvent.BackupReport(BackupCatalog.Report report) ->
          reports.put(report.target(), report);
      default -> {
        if (record.event() instanceof ExportEvent.FencedPurge(Purge purge)) {
          purges.put(purge.id(), purge);
        }
        patients
            .computeIfAbsent(record.event().getSubject(), _ -> new PatientArchive(hashes))
            .addRecord(record, source);
      }
    }
  }

  /** Call it once, after the last record. */
  public Plan planItems() {
    patients.forEach(this::planPatient);
    users.forEach(this::planUser);
    purges.values().forEach(this::planPurge);
    stores.values().forEach(this::planStore);
    reports
        .values()
        .forEach(report -> addItem(BackupCatalog.PARTITION, new RestoreItem.BackupReport(report)));
    List<AuditEvent> auditEvents = auditOrder.listEvents();
    planLateNoteSettings(auditEvents);
    planRepeatedAssignments(auditEvents);
    Map<Integer, Long> eventCounts = new HashMap<>();
    for (AuditEvent event : auditEvents) {
      int partition = getDirectory(getAuditOwner(event));
      addItem(
          partition,
          new RestoreItem.AuditEntry(eventCounts.merge(partition, 1L, Long::sum) - 1, event));
    }
    return new Plan(itemsByPartition, lostWriteCount);
  }

  /** A snapshot has each team's settings, and a later change only its audit event. */
  private static boolean isTeamSetting(AuditEvent event) {
    return event.action() == AuditEvent.Action.LATE_NOTES_ENABLED
        || event.action() == AuditEvent.Action.LATE_NOTES_DISABLED;
  }

  private void addAuditEvent(AuditEvent event, boolean isFromSnapshot) {
    auditOrder.addEvent(event);
    if (event.target().kind() == Target.Kind.DEVICE) {
      for (int partition = 0; partition < partitionCount; partition++) {
        addItem(partition, new RestoreItem.RevokedDevice(event.target().id()));
      }
    }
    // After an earlier restore, a team's events in a snapshot are in two streams.
    if (isTeamSetting(event) && !isFromSnapshot) {
      lateNoteSettings.put(getAuditOwner(event), enablesLateNotes(event));
    }
  }

  private static boolean enablesLateNotes(AuditEvent event) {
    return event.action() == AuditEvent.Action.LATE_NOTES_ENABLED;
  }

  /** A snapshot of release 0.3.0 has no settings, so the newest audit event decides there. */
  private void planLateNoteSettings(List<AuditEvent> auditEvents) {
    auditEvents.reversed().stream()
        .filter(RestorePlanner::isTeamSetting)
        .forEach(
            event -> lateNoteSettings.putIfAbsent(getAuditOwner(event), enablesLateNotes(event)));
    lateNoteSettings.forEach(
        (team, isEnabled) ->
            addItem(
                requireNonNull(teamsByName.get(team)).partition(),
                new RestoreItem.LateNoteSetting(team, isEnabled)));
  }

  /** The repeat of a patient's only assignment undoes no other. */
  private void planRepeatedAssignments(List<AuditEvent> auditEvents) {
    Map<String, List<List<String>>> teamListsByPatient = new TreeMap<>();
    for (AuditEvent event : auditEvents) {
      if (event.action() == AuditEvent.Action.PATIENT_ASSIGNED
          && event.timeMillis() >= repeatSinceMillis) {
        teamListsByPatient
            .computeIfAbsent(event.target().id(), _ -> new ArrayList<>())
            .add(event.teams().stream().distinct().sorted().toList());
      }
    }
    teamListsByPatient.forEach(
        (patient, teamLists) -> {
          if (teamLists.size() > 1) {
            addItem(
                getDirectory(patient),
                new RestoreItem.RepeatedAssignments(patient, restoreId, teamLists));
          }
        });
  }

  private void planPatient(String patient, PatientArchive archive) {
    PatientEntry archived = archive.getDirectoryEntry();
    Assignment assignment =
        new Assignment(
            archived.assignment().epoch(),
            mapTeam(patient, archived.assignment().home()),
            mapTeams(patient, archived.assignment().teams()));
    String purgeId = archive.findPurgeId();
    if (purgeId == null && archive.isPurged()) {
      purgeId = addUnarchivedPurge(patient, archive);
    }
    addItem(
        getDirectory(patient),
        new RestoreItem.DirectoryPatient(
            new Directory.PatientListing(
                patient,
                new PatientEntry(
                    assignment,
                    mapTeams(patient, archived.formerTeams()),
                    archived.sourceVersion(),
                    purgeId),
                archive.getLastTeams(),
                archive.findLegalHold())));
    if (purgeId == null) {
      planCopies(patient, assignment, archive.rebuildContent(restoreId));
    }
  }

  private void planCopies(String patient, Assignment assignment, PatientArchive.Content home) {
    lostWriteCount += home.lostWriteCount();
    CopySummary homeSummary =
        new CopySummary(
            PatientCopy.Role.HOME,
            assignment,
            home.version(),
            home.keyHorizonMillis(),
            List.of(),
            List.of());
    home.purgedRecords().stream()
        .gather(Gatherers.windowFixed(MAX_PURGED_RECORDS_PER_ITEM))
        .map(homeSummary::withPurgedRecords)
        .forEach(
            part ->
                addItem(
                    assignment.home().partition(),
                    new RestoreItem.PurgedRecords(assignment.home().name(), patient, part)));
    addCopy(assignment.home(), patient, homeSummary, home.held(), home.chunks());
    if (assignment.teams().size() > 1) {
      List<ContentChunk> chunks =
          DetachedPatient.ofChunks(home.chunks(), home.keyHorizonMillis(), List.of())
              .openDraft(PatientImage.Scope.RECORDS, hashes)
              .encodeChunks();
      CopySummary summary =
          new CopySummary(
              PatientCopy.Role.MIRROR,
              assignment,
              home.version(),
              home.keyHorizonMillis(),
              List.of(),
              List.of());
      assignment
          .getMirrors()
          .forEach(mirror -> addCopy(mirror, patient, summary, HeldTotals.of(List.of()), chunks));
    }
  }

  private void addCopy(
      TeamRef team,
      String patient,
      CopySummary summary,
      HeldTotals held,
      List<ContentChunk> chunks) {
    for (ContentChunk chunk : chunks) {
      addItem(
          team.partition(), new RestoreItem.CopyChunk(team.name(), patient, summary, held, chunk));
    }
  }

  /** Records a purge that a team's stream shows, although the directory's stream ends before it. */
  private String addUnarchivedPurge(String patient, PatientArchive archive) {
    String id = Purge.formatId(getDirectory(patient), hashes.hashText(patient + " restore"));
    purges.put(
        id,
        new Purge(
            id,
            0,
            patient,
            List.of(),
            PatientArchive.ACTOR,
            null,
            archive.getLastTimeMillis(),
            archive.getDirectoryEntry().getCurrentAndFormerTeams(),
            Purge.Stage.FENCED,
            0,
            List.of()));
    return id;
  }

  private void planUser(String user, Directory.UserListing listing) {
    UserEntry archived = listing.entry();
    List<TeamRef> suspendedTeams =
        listing.suspendedTeams() == null ? null : mapTeams(user, listing.suspendedTeams());
    UserEntry entry =
        new UserEntry(
            mapTeams(user, archived.teams()),
            mapTeams(user, archived.formerTeams()),
            archived.revokedDevices(),
            archived.sourceVersions());
    addItem(
        getDirectory(user),
        new RestoreItem.DirectoryUser(new Directory.UserListing(user, entry, suspendedTeams)));
    for (TeamRef team : entry.teams()) {
      addItem(
          team.partition(), new RestoreItem.TeamMember(team.name(), user, entry.revokedDevices()));
    }
  }

  private void planPurge(Purge purge) {
    addItem(
        Purge.findPartition(purge.id(), partitionCount).orElseThrow(),
        new RestoreItem.ErasedPurge(purge.withTeams(mapTeams(purge.patient(), purge.teams()))));
    int directory = getDirectory(purge.patient());
    if (!purge.id().startsWith(directory + "-")) {
      addItem(
          directory,
          new RestoreItem.PurgeAlias(purge.id(), purge.patient(), purge.listMissingRecords()));
    }
  }

  private void planStore(DeviceSync sync) {
    if (sync.kind() != DeviceSync.Kind.TEAM_REMOVED) {
      addItem(
          requireNonNull(teamsByName.get(sync.team())).partition(),
          new RestoreItem.DeviceStore(sync));
    }
  }

  private void addItem(int partition, RestoreItem item) {
    itemsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(item);
  }

  private List<TeamRef> mapTeams(String subject, List<TeamRef> teams) {
    return teams.stream().map(team -> mapTeam(subject, team)).toList();
  }

  private TeamRef mapTeam(String subject, TeamRef team) {
    return team.isUnassigned()
        ? TeamRef.getUnassigned(getDirectory(subject))
        : requireNonNull(teamsByName.get(team.name()), () -> "the cluster lacks " + team);
  }

  private int getDirectory(String subject) {
    return hashes.getDirectoryPartition(subject, partitionCount);
  }
}
