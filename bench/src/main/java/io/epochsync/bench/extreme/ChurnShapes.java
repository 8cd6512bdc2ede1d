package io.epochsync.bench.extreme;

import static io.epochsync.bench.extreme.ApiClient.checkEqual;
import static io.epochsync.bench.extreme.ShapeContext.createMemberCall;
import static io.epochsync.bench.extreme.ShapeContext.createOperation;
import static io.epochsync.bench.extreme.ShapeContext.mapIds;

import io.epochsync.bench.load.Tasks;
import java.util.List;
import java.util.Map;

/** Repeats ordinary operations many times, so that memory which each of them retains adds up. */
final class ChurnShapes {
  private static final int NOTES_PER_TEAM = 100;
  private static final int NOTE_BYTES = 1_000;
  private static final int RECORDS_PER_PURGE = 1_000;

  private ChurnShapes() {}

  /** No team gets enough notes to fill a block. */
  static void checkActiveTeams(ShapeContext shape) {
    List<String> teams = shape.createTeams(shape.scaleCount(200));
    shape.api.runCalls(mapIds(teams, team -> createMemberCall("PUT", team, shape.user)));
    shape.api.runCalls(mapIds(teams, team -> ShapeContext.createAssignment(team, List.of(team))));
    for (String team : teams) {
      writeNotes(shape, team, NOTES_PER_TEAM);
    }
    checkEqual(
        "the number of pulled records",
        shape.countFirstSyncRecords(shape.token, teams.getFirst()),
        NOTES_PER_TEAM);
  }

  /** All readers download one team at the same time. */
  static void checkReaders(ShapeContext shape) {
    int noteCount = 1_000;
    writeNotes(shape, shape.patient, noteCount);
    Tasks.runAll(
        shape.drawIds(shape.scaleCount(20)),
        device ->
            checkEqual(
                "the number of pulled records",
                shape.countFirstSyncRecords(shape.api.createToken(shape.user, device), shape.team),
                noteCount));
  }

  /** A patient of 1.5 MB leaves and returns, and is pulled each time. */
  static void checkReassignments(ShapeContext shape) {
    int noteCount = 1_500;
    writeNotes(shape, shape.patient, noteCount);
    List<String> otherTeams = shape.createTeams(1);
    for (int round = 0; round < shape.scaleCount(5); round++) {
      shape.assignPatients(List.of(shape.patient), otherTeams);
      shape.assignPatients(List.of(shape.patient), List.of(shape.team));
      checkEqual("the number of pulled records", shape.countPulledRecords(), noteCount);
    }
    shape.exercisePatient(noteCount);
  }

  static void checkPurgedRecords(ShapeContext shape) {
    List<String> patients = shape.drawIds(shape.scaleCount(20));
    shape.assignPatients(patients, List.of(shape.team));
    for (String patient : patients) {
      List<String> records = shape.drawIds(RECORDS_PER_PURGE);
      List<Object> operations = mapIds(records, id -> createOperation(id, Map.of("value", 1)));
      shape.api.pushMutations(
          shape.token, List.of(shape.createMutation(patient, operations)), "applied");
      shape.api.callAdmin(
          "POST", "purges", Map.of("scope", "records", "patient", patient, "records", records));
    }
    checkEqual("the number of pulled records", shape.countPulledRecords(), 0);
  }

  private static void writeNotes(ShapeContext shape, String patient, int count) {
    shape.api.pushMutations(
        shape.token,
        mapIds(
            shape.drawIds(count),
            id ->
                shape.createMutation(
                    patient,
                    List.of(createOperation(id, Map.of("note", shape.drawText(NOTE_BYTES)))))),
        "applied");
  }
}
