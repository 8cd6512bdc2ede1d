package io.epochsync.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.page.PagePlanner;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** A tablet's copy of one team. It follows the protocol's rules, and fails the test on a gap. */
public final class TestReader {
  private final TestCluster cluster;
  private final TeamRef team;
  private final Author author;
  private final Map<String, PatientModel> patients = new TreeMap<>();
  private StartPosition position = new StartPosition.Beginning();
  private int pageBytes = Limits.DEFAULT_PAGE_BYTES;
  private String partialPatient;
  private PatientModel partialState;

  /** A page that is planned, but not built. */
  public interface Pull {
    /** Builds and applies the page. */
    TestReplica.BuiltPage finishPage();
  }

  public TestReader(TestCluster cluster, TeamRef team, Author author) {
    this.cluster = cluster;
    this.team = team;
    this.author = author;
  }

  public Map<String, PatientModel> getPatients() {
    return patients;
  }

  public Map<String, Map<String, String>> getRecords(String patient) {
    return patients.get(patient).getRecords();
  }

  public Cursor getCursor() {
    return ((StartPosition.At) position).cursor();
  }

  public void setPosition(StartPosition position) {
    this.position = position;
  }

  public void setPageBytes(int pageBytes) {
    this.pageBytes = pageBytes;
  }

  /** Pulls from the leader until the reader is current, and returns all events. */
  public List<Event> pullAll() {
    List<Event> events = new ArrayList<>();
    for (int pageCount = 0; pageCount < 10_000; pageCount++) {
      TestReplica.BuiltPage page = pullPage();
      events.addAll(page.events());
      if (!page.hasMore()) {
        return events;
      }
    }
    throw new AssertionError("10000 pages did not make the reader current");
  }

  public TestReplica.BuiltPage pullPage() {
    return startPull(cluster.getLeader(team)).finishPage();
  }

  /** Plans a page on {@code replica}. */
  public Pull startPull(TestReplica replica) {
    return startPull(replica, planner -> planner.planPage(position));
  }

  public TestReplica.BuiltPage pullPriorityPage(List<String> priorityPatients) {
    return startPull(
            cluster.getLeader(team),
            planner -> planner.planPriorityPage(position, priorityPatients))
        .finishPage();
  }

  private Pull startPull(TestReplica replica, Function<PagePlanner, PagePlan> planner) {
    Supplier<TestReplica.BuiltPage> builder =
        replica.planPage(team.name(), author, pageBytes, planner);
    return () -> {
      TestReplica.BuiltPage page = builder.get();
      page.events().forEach(this::applyEvent);
      position = new StartPosition.At(page.cursor());
      return page;
    };
  }

  /** Returns one short line for each event, for assertions. */
  public static List<String> describeEvents(List<Event> events) {
    return events.stream().map(TestReader::describeEvent).toList();
  }

  private static String describeEvent(Event event) {
    return switch (event) {
      case Event.RemoveTeam removal -> "remove team " + removal.reason();
      case Event.RemovePatient removal -> "remove " + removal.patient() + " " + removal.reason();
      case Event.RemoveRecord removal -> "remove " + removal.patient() + "/" + removal.record();
      case Event.Resync resync ->
          "resync " + (resync.patient() == null ? "" : resync.patient() + " ") + resync.reason();
      case Event.State state ->
          (state.first() && state.last() ? "state " : "chunk ")
              + state.patient()
              + " v"
              + state.version();
      case Event.Change change -> "change " + change.patient() + " v" + change.version();
      case Event.Priority priority ->
          "priority " + priority.current() + " skipped " + priority.skipped();
    };
  }

  private void applyEvent(Event event) {
    switch (event) {
      case Event.RemoveTeam _ -> patients.clear();
      case Event.RemovePatient removal -> {
        patients.remove(removal.patient());
        partialPatient = removal.patient().equals(partialPatient) ? null : partialPatient;
      }
      case Event.RemoveRecord removal -> removeRecord(removal);
      case Event.Resync resync -> {
        partialPatient = null;
        if (resync.reason().getScope() == Event.ResyncScope.TEAM) {
          patients.clear();
        }
      }
      case Event.State state -> applyState(state);
      case Event.Change change -> applyChange(change);
      case Event.Priority _ -> {}
    }
  }

  private void removeRecord(Event.RemoveRecord removal) {
    if (patients.containsKey(removal.patient())) {
      getRecords(removal.patient()).remove(removal.record());
    }
    if (removal.patient().equals(partialPatient)) {
      partialState.getRecords().remove(removal.record());
    }
  }

  private void applyState(Event.State state) {
    if (state.first() && state.last()) {
      PatientModel whole = new PatientModel(state.version());
      whole.applyOperations(state.records());
      putPatient(state.patient(), whole);
      return;
    }
    if (state.first()) {
      partialPatient = state.patient();
      partialState = new PatientModel(state.version());
    }
    assertThat(state.patient()).as("the patient of a later chunk").isEqualTo(partialPatient);
    assertThat(state.version()).isEqualTo(partialState.getVersion());
    partialState.applyOperations(state.records());
    if (state.last()) {
      putPatient(partialPatient, partialState);
      partialPatient = null;
    }
  }

  private void putPatient(String patient, PatientModel state) {
    patients.merge(
        patient, state, (stored, _) -> state.getVersion() < stored.getVersion() ? stored : state);
  }

  private void applyChange(Event.Change change) {
    PatientModel patient = patients.get(change.patient());
    assertThat(patient).as("the state before %s", change).isNotNull();
    if (change.version() > patient.getVersion()) {
      patient.applyChange(change.operations());
      assertThat(change.version()).as("the next version").isEqualTo(patient.getVersion());
    }
  }
}
