package io.epochsync.bench.check;

import io.epochsync.bench.evidence.FrameSummary;
import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.IntList;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.report.Violation;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;

/** The expected content of one team over time. One thread checks one team. */
final class TeamModel {
  private static final TeamPatient[] NO_PATIENTS = new TeamPatient[0];

  final int team;
  final String id;
  final CheckContext context;
  final AccessHistory access;
  final List<TeamPatient> patients = new ArrayList<>();
  final Map<String, TeamPatient> patientsById = new HashMap<>();
  final Histogram changePropagation = Tally.createHistogram();
  private final Map<Integer, TeamPatient> patientsByIndex = new HashMap<>();

  TeamModel(
      int team,
      CheckContext context,
      AccessHistory access,
      Map<Integer, List<WriteOutcome>> writesByPatient) {
    this.team = team;
    this.id = Names.formatTeam(team);
    this.context = context;
    this.access = access;
    IntList indexes = access.getPatients(team);
    for (int slot = 0; slot < indexes.size(); slot++) {
      int index = indexes.get(slot);
      TeamPatient patient =
          new TeamPatient(
              slot,
              index,
              Names.formatPatient(index),
              access.getAssignment(index, team),
              new PatientModel(
                  context.plan(), index, writesByPatient.getOrDefault(index, List.of())));
      patients.add(patient);
      patientsById.put(patient.id(), patient);
      patientsByIndex.put(index, patient);
    }
  }

  /** Checks what does not depend on the frame's reader. An invalid frame yields no events. */
  CheckedFrame checkFrame(FrameSummary summary) {
    int[] indexes =
        switch (summary) {
          case FrameSummary.States states ->
              states.states().stream().mapToInt(FrameSummary.State::patient).toArray();
          case FrameSummary.Changes changes -> changes.patients();
          case FrameSummary.Notices _, FrameSummary.Malformed _ -> new int[0];
        };
    TeamPatient[] framePatients = new TeamPatient[indexes.length];
    Map<Integer, TeamPatient> restricted = new HashMap<>();
    for (int position = 0; position < indexes.length; position++) {
      TeamPatient patient = patientsByIndex.get(indexes[position]);
      if (patient == null) {
        return rejectFrame(
            Violation.LEAKED,
            "a frame contains "
                + Names.formatPatient(indexes[position])
                + ", which was never in the team");
      }
      framePatients[position] = patient;
      if (patient.assignment() != AccessPeriods.ALWAYS) {
        restricted.put(patient.slot(), patient);
      }
    }
    long[] acknowledgementTimes = new long[indexes.length];
    List<TeamPatient> restrictedPatients = List.copyOf(restricted.values());
    return switch (summary) {
      case FrameSummary.Malformed malformed ->
          rejectFrame(Violation.INVALID_RESPONSE, malformed.detail());
      case FrameSummary.Notices notices ->
          new CheckedFrame(
              summary, notices.events(), framePatients, restrictedPatients, acknowledgementTimes);
      case FrameSummary.States states ->
          new CheckedFrame(
              summary,
              states.states().stream()
                  .map(
                      state ->
                          new Event.State(
                              Objects.requireNonNull(patientsByIndex.get(state.patient())).id(),
                              state.version(),
                              state.first(),
                              state.last(),
                              state.throughVersion(),
                              Operations.EMPTY))
                  .toList(),
              framePatients,
              restrictedPatients,
              acknowledgementTimes);
      case FrameSummary.Changes changes ->
          new CheckedFrame(
              summary,
              checkChanges(changes, framePatients, acknowledgementTimes),
              framePatients,
              restrictedPatients,
              acknowledgementTimes);
    };
  }

  void reportViolation(Violation kind, String detail) {
    context.tally().recordViolation(kind, id + ": " + detail);
  }

  private List<Event> checkChanges(
      FrameSummary.Changes changes, TeamPatient[] framePatients, long[] acknowledgementTimes) {
    List<Event> events = new ArrayList<>(framePatients.length);
    for (int position = 0; position < framePatients.length; position++) {
      TeamPatient patient = framePatients[position];
      int version = changes.versions()[position];
      if (!patient.model().matchesChange(version, changes.hashes()[position])) {
        reportViolation(
            Violation.WRONG_CHANGE,
            "version "
                + version
                + " of "
                + patient.id()
                + " is not the acknowledged write; the last known version is "
                + patient.model().getLastKnownVersion());
      }
      acknowledgementTimes[position] = patient.model().getAcknowledgementTime(version);
      events.add(
          new Event.Change(
              patient.id(), version, "", 0, Operations.EMPTY, changes.offsets()[position]));
    }
    return events;
  }

  private CheckedFrame rejectFrame(Violation kind, String detail) {
    reportViolation(kind, detail);
    return new CheckedFrame(
        new FrameSummary.Malformed(detail), List.of(), NO_PATIENTS, List.of(), new long[0]);
  }
}
