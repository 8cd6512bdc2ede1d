package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A suspension ends an administrator's scopes, whatever happens to its caller or directory. */
final class SuspendedAdministratorTest {
  private static final String LEAVER = "leaver";

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode thirdNode =
      scenario.cluster.getNodes().get((scenario.otherNode.getId() + 1) % 3);
  private final AdminService service = scenario.otherNode.getProcess().getAdminService();

  @Test
  void suspensionClearsTheCachesAfterTheCalledNodeHasDied() {
    DirectReader tablet = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    scenario.pullEvents(tablet, scenario.otherNode);
    assertThat(findRefusal(service.authorizeUser(LEAVER))).isNull();
    // Reading the leader's clock takes 200 ms, and the command arrives 100 ms later.
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 0, 0, 0, 0));
    thirdNode.getProcess().getAdminService().setSuspension(AdminCall.of("admin"), LEAVER, true);
    scenario.scheduler.runFor(350);
    thirdNode.killProcess();
    scenario.scheduler.runFor(10_000);

    // The cache is used only while a gate is open.
    scenario.pullEvents(tablet, scenario.otherNode);
    assertThat(findRefusal(service.authorizeUser(LEAVER))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void requestThatWasAdmittedBeforeTheSuspensionNeitherImportsNorResumes() {
    scenario.awaitResult(scenario.administrator.setSuspension(LEAVER, true));
    var patient = new AdminService.ImportedPatient("p1", List.of("north"), Operations.EMPTY);

    assertThat(findRefusal(service.importPatients(AdminCall.of(LEAVER), List.of(patient))))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findRefusal(service.setSuspension(AdminCall.of(LEAVER), LEAVER, false)))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(findRefusal(service.setSuspension(AdminCall.of("other"), "other", false))).isNull();
  }

  private ErrorCode findRefusal(CompletableFuture<?> call) {
    return scenario.awaitResult(
        call.handle(
            (_, failure) -> failure == null ? null : ApiCalls.toApiException(failure).getCode()));
  }
}
