package io.epochsync.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.Shard;
import io.epochsync.bench.workload.Workload;
import io.epochsync.bench.workload.WorkloadLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerDataExportTest {
  private static final String WORKLOAD =
      """
      name: small
      team_count: 3
      tablet_count: 60
      record_count: 3000
      teams_per_tablet: [1]
      teams_per_patient: [1]
      backlog: [{hours: 2, writes_per_second: 0.5}]
      offline_hours: [{weight: 1, range: [1, 1]}]
      storm_tablet_count: 12
      first_time_fraction: 0
      live_tablet_count: 0
      reassignments_per_day: 0
      membership_revocations_per_day: 0
      purges_per_day: 0
      access_events: [{at_seconds: 0, duration_seconds: 0, action: reassign, count: 1}]
      """;

  private final Workload workload = WorkloadLoader.parse(WORKLOAD, Map.of());

  @TempDir private Path directory;

  @BeforeEach
  void writeTables() throws IOException {
    PeerDataExport.writeTables(workload, directory);
  }

  @Test
  void exportsEveryBacklogWriteAsJsonForThePatientsFinalTeam() throws IOException {
    List<List<String>> assignments = readTable("assignment");
    AccessOperation reassignment = new Plan(workload, Shard.WHOLE).getOperations().getFirst();
    assertThat(assignments)
        .filteredOn(row -> Integer.parseInt(row.get(1)) == reassignment.target())
        .extracting(row -> Integer.parseInt(row.get(0)))
        .containsExactly(reassignment.teams()[0]);

    ObjectMapper mapper = new ObjectMapper();
    assertThat(readTable("change"))
        .hasSize(3600)
        .allSatisfy(
            row -> {
              assertThat(assignments).contains(List.of(row.get(0), row.get(2)));
              assertThat(mapper.readTree(row.get(3)).get("patient").asText())
                  .isEqualTo(Names.formatPatient(Integer.parseInt(row.get(2))));
            });
  }

  @Test
  void exportsEachStormTabletsCursorAtTheTimeItWentOffline() throws IOException {
    assertThat(readTable("reader")).hasSize(12).extracting(row -> row.get(1)).containsOnly("1800");
  }

  private List<List<String>> readTable(String name) throws IOException {
    return Files.readAllLines(directory.resolve(name + ".tsv")).stream()
        .map(line -> List.of(line.split("\t")))
        .toList();
  }
}
