package io.epochsync.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadLoaderTest {
  @Test
  void takesOmittedKeysFromTheReferenceExceptEventsAndFaults() {
    Workload workload = WorkloadLoader.parse("name: small\nseed: 1", Map.of("scale", "0.001"));
    assertThat(workload.seed()).isEqualTo(1);
    assertThat(workload.scaleCount(workload.tabletCount())).isEqualTo(380);
    assertThat(workload.scaleCount(workload.purgesPerDay())).isEqualTo(1);
    assertThat(workload.getBacklogHours()).isEqualTo(84);
    assertThat(workload.accessEvents()).isEmpty();
    assertThat(workload.faults()).isEmpty();
  }

  @Test
  void parsesEveryShippedWorkload() throws IOException {
    try (Stream<Path> listing = Files.list(Path.of("../workloads"))) {
      assertThat(listing.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(file)
                      .hasFileName(
                          WorkloadLoader.parse(Files.readString(file), Map.of()).name() + ".yaml"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {seed: 1}                                                  | name is required
      [1]                                                        | must be a YAML map
      {name: a, team_cuont: 5}                                   | unknown key team_cuont
      {name: a, team_count: many}                                | team_count
      {name: a, seed: null}                                      | seed has no value
      {name: a, name: b}                                         | name
      {name: a, scale: 0}                                        | scale is 0
      {name: a, teams_per_tablet: [0.5, 0.4]}                    | weights of teams_per_tablet
      {name: a, backlog: [{hours: 10, writes_per_second: 1}]}    | backlog must cover
      {name: a, live_tablet_count: 380000}                       | live_tablet_count
      {name: a, faults: [{action: explode}]}                     | faults.action
      {name: a, faults: [{action: slow, delay_ms: 5}]}           | faults.resource is required
      {name: a, faults: [{action: slow, resource: disk}]}        | faults.delay_ms is 0
      {name: a, faults: [{action: slow, resource: cpu, delay_ms: 100}]} | faults.delay_ms is 100
      {name: a, faults: [{action: pause, delay_ms: 5}]}          | faults.action is not slow
      {name: a, faults: [{action: crash, node: 1}]}              | unknown key node
      {name: a, write_mix: [{operation: update, weight: 1}]}     | write_mix.content is required
      {name: a, access_events: [{action: purge, undo_after_seconds: 1}]} | a purge has no undo
      """)
  void namesTheInvalidKey(String yaml, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadLoader.parse(yaml, Map.of()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
