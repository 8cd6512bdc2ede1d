package io.epochsync.simulation.drill;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.Choices;
import io.epochsync.simulation.workload.NoteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Changes access one call at a time, and keeps the list of those calls that the recovery procedure
 * needs. It is also the model of who may see what.
 */
final class Operator {
  static final List<String> TEAMS = List.of("north", "south", "east");
  private static final long TIMEOUT_MILLIS = 180_000;

  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final Choices choices;
  private final List<Change> changes = new ArrayList<>();
  private final Map<String, List<String>> teamsByPatient = new TreeMap<>();
  private final Map<String, Set<String>> teamsByUser = new HashMap<>();
  private final Map<Change, AdminService.ImportedPatient> imports = new HashMap<>();
  private final Set<String> reimportedPatients = new HashSet<>();
  private final Set<Author> revokedDevices = new HashSet<>();

  /** The purge of each patient and each note. */
  private final Map<String, Change> purges = new HashMap<>();

  private interface Call extends BiFunction<AdminService, AdminCall, CompletableFuture<?>> {}

  /** {@code completion} has the wall time of the call's first acknowledgement. */
  private record Change(String description, Call call, CompletableFuture<Long> completion) {}

  Operator(SimulatedCluster cluster, Administrator administrator, Choices choices) {
    this.cluster = cluster;
    this.administrator = administrator;
    this.choices = choices;
  }

  /** Returns every patient that was imported, purged or not. */
  List<String> listPatients() {
    return List.copyOf(teamsByPatient.keySet());
  }

  boolean maySee(Author author, String patient) {
    return !listVisibleTeams(author, patient).isEmpty();
  }

  List<String> listVisibleTeams(Author author, String patient) {
    return isPurged(patient) || revokedDevices.contains(author)
        ? List.of()
        : teamsByPatient.get(patient).stream().filter(getTeams(author.user())::contains).toList();
  }

  boolean isPurged(String patientOrNote) {
    return purges.containsKey(patientOrNote);
  }

  boolean wasPurgedBefore(String patientOrNote, long timeMillis) {
    return isPurged(patientOrNote)
        && purges.get(patientOrNote).completion.getNow(Long.MAX_VALUE) < timeMillis;
  }

  boolean isImportRepeated(String patient) {
    return reimportedPatients.contains(patient);
  }

  boolean isIdle() {
    return changes.isEmpty() || changes.getLast().completion.isDone();
  }

  void waitUntilIdle() {
    cluster.getScheduler().runUntil("the access change ends", TIMEOUT_MILLIS, this::isIdle);
  }

  void importPatient() {
    var patient =
        new AdminService.ImportedPatient(
            "p" + teamsByPatient.size(), selectTeams(), NoteWriter.NEW_CHART);
    teamsByPatient.put(patient.patient(), patient.teams());
    startChange(
        "import " + patient.patient(),
        (service, call) -> service.importPatients(call, List.of(patient)));
    imports.put(changes.getLast(), patient);
  }

  void setMembership(String team, String user, boolean isMember) {
    if (isMember) {
      getTeams(user).add(team);
    } else {
      getTeams(user).remove(team);
    }
    startChange(
        (isMember ? "grant " : "revoke ") + user + " in " + team,
        (service, call) -> service.setMembership(call, team, user, isMember, null));
  }

  void startRandomChange(List<Author> authors, NoteWriter notes) {
    Author author = choices.selectElement(authors);
    String patient = choices.selectElement(listPatients());
    int choice = choices.random().nextInt(20);
    if (choice < 2 || isPurged(patient)) {
      importPatient();
    } else if (choice < 10) {
      List<String> teams = selectTeams();
      teamsByPatient.put(patient, teams);
      startChange(
          "assign " + patient + " to " + teams,
          (service, call) -> service.assignPatient(call, patient, teams, null));
    } else if (choice < 14) {
      setMembership(choices.selectElement(TEAMS), author.user(), choices.drawBoolean(0.5));
    } else if (choice < 15) {
      revokedDevices.add(author);
      startChange(
          "revoke " + author,
          (service, call) -> service.revokeDevice(call, author.user(), author.device()));
    } else if (choice < 16) {
      startPurge(patient, List.of());
    } else {
      // The other notes are the evidence that no dose was replaced unseen.
      List<String> names =
          notes.listNotes(patient).stream()
              .filter(note -> !note.replacesDose() && !isPurged(note.name()))
              .map(NoteWriter.Note::name)
              .toList();
      choices.selectElements(names, 1).forEach(name -> startPurge(patient, List.of(name)));
    }
  }

  /** Repeats, in their order, the calls that completed at or after {@code sinceMillis}. */
  void repeatChanges(long sinceMillis) {
    waitUntilIdle();
    for (Change change : changes) {
      if (change.completion.join() >= sinceMillis) {
        cluster.getCheckers().statistics().countEvent("repeated access changes");
        awaitCall(change.description, change.call);
        AdminService.ImportedPatient imported = imports.get(change);
        if (imported != null) {

          reimportedPatients.add(imported.patient());
        }
      }
    }
  }

  private void awaitCall(String description, Call call) {
    cluster.getScheduler().awaitResult(sendCall(description, call), TIMEOUT_MILLIS);
  }

  private void startPurge(String patient, List<String> records) {
    var request = new AdminService.PurgeRequest(patient, records, null);
    startChange(
        "purge " + patient + " " + records, (service, call) -> service.purge(call, request));
    purges.put(records.isEmpty() ? patient : records.getFirst(), changes.getLast());
  }

  private void startChange(String description, Call call) {
    changes.add(new Change(description, call, sendCall(description, call)));
  }

  /** Only a repeated call can concern a purged patient, and is then refused. */
  private CompletableFuture<Long> sendCall(String description, Call call) {
    CompletableFuture<Long> completion = new CompletableFuture<>();
    cluster.handleResult(
        administrator.repeatChange(
            description, (node, key) -> call.apply(node.getAdminService(), key), _ -> {}),
        _ -> completion.complete(cluster.getWallMillis()),
        failure -> {
          if (((ApiException) failure).getCode() != ErrorCode.PATIENT_PURGED) {
            throw new AssertionError(description + " is refused: " + failure, failure);
          }
          completion.complete(cluster.getWallMillis());
        });
    return completion;
  }

  private List<String> selectTeams() {
    return choices.selectElements(TEAMS, choices.random().nextInt(1, 3));
  }

  private Set<String> getTeams(String user) {
    return teamsByUser.computeIfAbsent(user, _ -> new HashSet<>());
  }
}
