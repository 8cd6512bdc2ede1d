package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharedPatientListingTest {
  /** Has just over 20,000 names of teams. */
  private static final int PATIENT_COUNT = 314;

  private final Scenario scenario = new Scenario(1);

  /** 10,000 such patients would exceed an RPC. */
  @Test
  void pageOfPatientsWithManyTeamsEndsEarly() {
    List<String> teams =
        IntStream.range(0, Limits.MAX_TEAMS_PER_PATIENT).mapToObj(index -> "t" + index).toList();
    teams.forEach(team -> scenario.awaitResult(scenario.administrator.createTeam(team)));
    IntStream.range(0, PATIENT_COUNT)
        .mapToObj(index -> scenario.administrator.assignPatient("p" + (1000 + index), teams))
        .toList()
        .forEach(scenario::awaitResult);

    var first = listPatients(null);
    var second = listPatients(first.next());

    assertThat(first.items()).hasSize(PATIENT_COUNT - 2);
    assertThat(second.items())
        .extracting(ReportService.PatientSummary::patient)
        .containsExactly("p1312", "p1313");
    assertThat(second.next()).isNull();
  }

  private AdminService.Listing<ReportService.PatientSummary> listPatients(String after) {
    return scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.otherNode,
            process -> process.getReportService().listPatients("t0", after, 10_000)));
  }
}
