package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.PullRequest;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the pulls of one store leave in the registry of its team. */
final class DeviceReportTest {
  private final Scenario scenario = new Scenario(1);
  private String lastCursor;

  @Test
  void answeredConfirmationOfATeamRemovalSurvivesItsNode() {
    assertThat(scenario.awaitResult(startPull(null, false, 0))).isNull();
    scenario.awaitResult(
        scenario.administrator.setMembership("north", Scenario.NURSE.user(), false));
    assertThat(listStores()).hasSize(1);

    assertThat(scenario.awaitResult(startPull(null, false, 0))).isEqualTo(ErrorCode.FORBIDDEN);
    scenario.otherNode.killProcess();
    scenario.scheduler.runFor(5_000);

    assertThat(listStores()).isEmpty();
  }

  @Test
  void lastSyncOfAFollowingStoreIsAtMostFiveMinutesOld() {
    startPull(null, true, 0);
    scenario.scheduler.runFor(330_000);

    assertThat(scenario.cluster.getWallMillis() - listStores().getFirst().timeMillis())
        .isLessThan(300_000);
    assertThat(listStores().getFirst().missingChangeCount()).isZero();
  }

  @Test
  void followStreamWithALongWaitGetsHeartbeats() {
    scenario.awaitResult(startPull(null, false, 0));
    var firstPage = startPull(lastCursor, true, 60);
    scenario.scheduler.runFor(16_000);

    assertThat(firstPage).isCompletedWithValue(null);
  }

  /** Completes with null at the first page, or with the code of the refusal. */
  private CompletableFuture<ErrorCode> startPull(String cursor, boolean follow, int waitSeconds) {
    CompletableFuture<ErrorCode> refusal = new CompletableFuture<>();
    scenario.cluster.startPull(
        scenario.otherNode,
        Scenario.NURSE,
        new PullRequest(
            "north",
            cursor,
            false,
            Limits.DEFAULT_PAGE_BYTES,
            waitSeconds,
            follow,
            "s1",
            false,
            false),
        SyncService.PageEncoding.BINARY,
        new SimulatedSocket.Receiver() {
          @Override
          public void onResponse(GatedResponse response) {
            List<PageFrame> frames = ((GatedResponse.Frames) response).frames();
            lastCursor =
                FrameCodec.decodePage(frames.stream().map(PageFrame::toFrame).toList()).cursor();
            refusal.complete(null);
          }

          @Override
          public void onRefusal(ApiException error) {
            refusal.complete(error.getCode());
          }

          @Override
          public void onReset() {}
        });
    return refusal;
  }

  private List<DeviceSync> listStores() {
    return scenario
        .awaitResult(scenario.leader.getProcess().getReportService().listDevices("north", null, 10))
        .items();
  }
}
