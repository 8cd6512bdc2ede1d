package io.epochsync.bench.run;

import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.PlannedWrite;
import io.epochsync.bench.plan.Shard;
import io.epochsync.bench.plan.TabletPlan;
import io.epochsync.bench.workload.Workload;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Writes a workload's data as the files that bin/compare-peers gives to PostgreSQL and nginx. */
final class PeerDataExport {
  private PeerDataExport() {}

  /**
   * Writes three tables in the text format of PostgreSQL's COPY: the backlog with a row for each
   * team that finally has the patient, the final assignments, and the storm tablets' cursors.
   */
  static void writeTables(Workload workload, Path directory) throws IOException {
    Plan plan = new Plan(workload, Shard.WHOLE);
    int[][] teamsByPatient = new int[plan.getFleet().getPatientCount()][];
    Arrays.setAll(teamsByPatient, plan.getFleet()::getPatientTeams);
    plan.getOperations().stream()
        .filter(AccessOperation::targetsPatient)
        .forEach(operation -> teamsByPatient[operation.target()] = operation.teams());
    try (Writer assignments = Files.newBufferedWriter(directory.resolve("assignment.tsv"))) {
      for (int patient = 0; patient < teamsByPatient.length; patient++) {
        for (int team : teamsByPatient[patient]) {
          assignments.write(team + "\t" + patient + "\n");
        }
      }
    }
    try (Writer changes = Files.newBufferedWriter(directory.resolve("change.tsv"));
        Writer readers = Files.newBufferedWriter(directory.resolve("reader.tsv"))) {
      writeBacklog(plan, teamsByPatient, changes, readers);
    }
  }

  /** Writes {@code bodies} to files that are numbered from 0. */
  static void writeResponses(Collection<byte[]> bodies, Path directory) throws IOException {
    Path responseDirectory = Files.createDirectories(directory.resolve("responses"));
    int index = 0;
    for (byte[] body : bodies) {
      Files.write(responseDirectory.resolve(Integer.toString(index++)), body);
    }
  }

  private static void writeBacklog(
      Plan plan, int[][] teamsByPatient, Writer changes, Writer readers) throws IOException {
    long sequence = 0;
    for (int index = 0; index <= plan.getTimeline().sliceCount(); index++) {
      Plan.Slice slice = plan.planNextSlice();
      for (TabletPlan tablet : slice.tablets()) {
        if (tablet.category() != TabletPlan.Category.LIVE) {
          for (int team : tablet.cursorTeams()) {
            readers.write(team + "\t" + sequence + "\n");
          }
        }
      }
      for (PlannedWrite planned : slice.batches().stream().flatMap(List::stream).toList()) {
        int patient = planned.write().patient();
        String columns =
            "\t" + ++sequence + "\t" + patient + "\t" + formatChange(plan, planned) + "\n";
        for (int team : teamsByPatient[patient]) {
          changes.write(team + columns);
        }
      }
    }
  }

  /** Returns the change as JSON. Generated names and values need no escapes in JSON or COPY. */
  private static String formatChange(Plan plan, PlannedWrite planned) {
    Operation operation =
        plan.getWriteFactory().createOperations(planned.write()).decode().getFirst();
    return String.format(
        Locale.ROOT,
        "{\"patient\":\"%s\",\"version\":%d,\"user\":\"%s\",\"time\":%d,\"op\":\"%s\",\"record\":\"%s\",\"set\":{%s}}",
        Names.formatPatient(planned.write().patient()),
        planned.baseVersion() + 1,
        Names.formatUser(planned.author()),
        System.currentTimeMillis(),
        operation.kind().getWireName(),
        operation.record(),
        operation.set().stream()
            .map(field -> "\"" + field.name() + "\":" + field.getJsonText())
            .collect(Collectors.joining(",")));
  }
}
