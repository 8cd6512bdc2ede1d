package io.epochsync.bench.load;

import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.plan.Fleet;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.report.Metrics;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates a shard's teams, memberships, patients and records. */
public final class Populator {
  private static final int BATCH_SIZE = 1000;
  private static final int IMPORT_BYTES = 1 << 20;
  private static final int REQUESTS_PER_NODE = 12;

  private final LoadContext context;
  private final Fleet fleet;
  private final Administrator administrator;
  private final int concurrency;

  private Populator(LoadContext context, ConnectionPool pool) {
    this.context = context;
    fleet = context.plan.getFleet();
    administrator = new Administrator(context, pool);
    concurrency =
        Math.ceilDiv(REQUESTS_PER_NODE * context.urls.size(), context.plan.getShard().count());
  }

  /** Returns when every process has created its part of the fleet. */
  public static void populateCluster(LoadContext context, Connector connector, GeneratorMesh mesh) {
    try (ConnectionPool pool = context.createSharedPool(connector, Integer.MAX_VALUE)) {
      Populator populator = new Populator(context, pool);
      List<Integer> teams = Arrays.stream(context.plan.getOwnedTeams()).boxed().toList();
      populator.putAll(teams.stream().map(Administrator::getTeamPath));
      mesh.awaitBarrier();
      populator.grantMemberships();
      mesh.awaitBarrier();
      context.refreshRoutes(pool, context.plan.getShard()::ownsKey);
      // The largest teams start first, so that no long import is left for the end.
      Tasks.runAll(
          teams.stream()
              .sorted(
                  Comparator.comparingLong(team -> -populator.fleet.streamPatients(team).count()))
              .toList(),
          populator.concurrency,
          populator::importTeam);
      mesh.awaitBarrier();
    }
  }

  private void grantMemberships() {
    putAll(
        IntStream.range(0, fleet.getTabletCount())
            .filter(context.plan.getShard()::ownsKey)
            .boxed()
            .flatMap(
                tablet ->
                    Arrays.stream(fleet.getTabletTeams(tablet))
                        .mapToObj(team -> Administrator.getMemberPath(team, tablet))));
  }

  private void putAll(Stream<String> paths) {
    Tasks.runAll(
        paths.gather(Gatherers.windowFixed(BATCH_SIZE)).toList(),
        Math.ceilDiv(concurrency, REQUESTS_PER_NODE),
        administrator::putAll);
  }

  private void importTeam(int team) {
    int[] patients = fleet.streamPatients(team).toArray();
    ByteWriter lines = new ByteWriter();
    for (int index = 0; index < patients.length; ) {
      int firstIndex = index;
      int recordCount = 0;
      for (lines.clear(); index < patients.length && lines.size() < IMPORT_BYTES; index++) {
        writePatient(patients[index], lines);
        recordCount += 1 + fleet.getVisitCount(patients[index]);
      }
      administrator.importPatients(team, lines.toByteArray(), index - firstIndex);
      context.tally.addCount(Metrics.IMPORTED_RECORDS, recordCount);
    }
  }

  /** Appends one JSON line. The plan's identifiers and field names need no escapes. */
  private void writePatient(int patient, ByteWriter output) {
    String teams =
        Arrays.stream(fleet.getPatientTeams(patient))
            .mapToObj(Names::formatTeam)
            .collect(Collectors.joining("\",\""));
    writeText(
        "{\"patient\":\""
            + Names.formatPatient(patient)
            + "\",\"teams\":[\""
            + teams
            + "\"],\"records\":",
        output);
    char recordPrefix = '[';
    for (Operation record : context.plan.getWriteFactory().createInitialRecords(patient)) {
      writeText(recordPrefix + "{\"record\":\"" + record.record() + "\",\"fields\":", output);
      char fieldPrefix = '{';
      for (Field field : record.set()) {
        writeText(fieldPrefix + "\"" + field.name() + "\":", output);
        output.writeRaw(field.json());
        fieldPrefix = ',';
      }
      writeText("}}", output);
      recordPrefix = ',';
    }
    writeText("]}\n", output);
  }

  private static void writeText(String text, ByteWriter output) {
    output.writeRaw(text.getBytes(StandardCharsets.UTF_8));
  }
}
