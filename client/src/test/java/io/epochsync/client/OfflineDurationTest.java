package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.store.Storage;
import io.epochsync.protocol.Operation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests when a team is hidden, and that the listeners learn of each hidden patient. */
final class OfflineDurationTest extends ScriptedClientTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @Test
  void doesNotCountPageThatWasBufferedDuringSleep() {
    startFollowing();
    ManualTransport.Exchange stream = transport.getOpen(PULL);
    stream.streamPage(createPage("c2"));
    scheduler.shiftWallClock(8 * DAY_MILLIS);

    stream.streamPage(createPage("c3", createPulseChange(4, 70)));

    assertThat(client.getPatient("p1")).isEmpty();
    assertThat(transport.getOpen(PULL)).isNotSameAs(stream);
    transport.getOpen(PULL).streamPage(createPage("c3"));
    assertThat(getPulse()).isEqualTo("70");
  }

  @Test
  void keepsFollowedTeamVisibleBeyondShortDuration() {
    client.close();
    config = config.withMaxOfflineDuration(Duration.ofSeconds(40));
    openClient();
    startFollowing();
    for (int count = 0; count < 12; count++) {
      ManualTransport.Exchange stream = transport.getOpen(PULL);
      stream.streamPage(createPage("c2"));
      if (transport.getOpen(PULL) != stream) {
        transport.getOpen(PULL).streamPage(createPage("c2"));
      }
      scheduler.advance(15_000);
      assertThat(client.listTeams()).containsExactly("north");
    }
  }

  @Test
  void countsTimeWhileOpenAlthoughClockIsSetBack() {
    scheduler.advance(6 * DAY_MILLIS);
    scheduler.shiftWallClock(-5 * DAY_MILLIS);
    scheduler.advance(DAY_MILLIS - 1);
    assertThat(client.listTeams()).containsExactly("north");
    scheduler.advance(2);
    assertThat(client.listTeams()).isEmpty();
  }

  @Test
  void countsTimeBeforeAndAfterClockIsSetBackWhileClosed() {
    scheduler.shiftWallClock(5 * DAY_MILLIS);
    for (long shiftMillis : new long[] {-4 * DAY_MILLIS, DAY_MILLIS}) {
      client.close();
      scheduler.shiftWallClock(shiftMillis);
      openClient();
      assertThat(client.listTeams()).containsExactly("north");
    }
    scheduler.shiftWallClock(DAY_MILLIS + 1);
    assertThat(client.listTeams()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsSleepOverWhichClockIsSetBack(boolean isClosed) {
    for (long sleepMillis : new long[] {3 * DAY_MILLIS, 4 * DAY_MILLIS, 2000}) {
      assertThat(client.listTeams()).containsExactly("north");
      if (isClosed) {
        client.close();
      }
      scheduler.simulateSleep(sleepMillis);
      scheduler.shiftWallClock(-sleepMillis);
      if (isClosed) {
        openClient();
      }
    }
    assertThat(client.listTeams()).isEmpty();
  }

  @Test
  void countsUptimeAfterReboot() {
    client.close();
    scheduler.simulateReboot();
    scheduler.simulateSleep(3_600_000);
    scheduler.shiftWallClock(-3_600_000);
    openClient();
    scheduler.simulateSleep(7 * DAY_MILLIS - 3_600_000);
    assertThat(client.listTeams()).containsExactly("north");
    scheduler.simulateSleep(1);
    assertThat(client.listTeams()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesTeamIfClockIsSetBackOverUnmeasuredTime(boolean hasUptime) {
    client.close();
    scheduler.hasUptime = hasUptime;
    scheduler.simulateReboot();
    scheduler.shiftWallClock(-DAY_MILLIS);
    openClient();
    assertThat(client.listTeams()).isEmpty();

    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2"));
    assertSucceeded(sync);
    assertThat(client.listTeams()).containsExactly("north");
  }

  @Test
  void hidesTeamWithinDurationWhateverTheClockDoes() {
    for (int round = 0; round < 200; round++) {
      CompletableFuture<Void> sync = startSync();
      transport.getOpen(PULL).respond(createPage("c2"));
      assertSucceeded(sync);
      assertThat(client.listTeams()).containsExactly("north");
      for (int dayCount = 0; dayCount < 7; dayCount++) {
        boolean isClosed = random.nextBoolean();
        if (isClosed) {
          client.close();
        }
        scheduler.simulateSleep(DAY_MILLIS + 1000);
        scheduler.shiftWallClock(random.nextInt(-2, 2) * DAY_MILLIS);
        if (isClosed) {
          openClient();
        }
      }
      assertThat(client.listTeams()).isEmpty();
    }
  }

  @Test
  void givesWholeDurationToSyncAfterClockWasSetBack() {
    scheduler.shiftWallClock(-3 * DAY_MILLIS);
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2"));
    assertSucceeded(sync);
    client.close();
    scheduler.shiftWallClock(7 * DAY_MILLIS);
    openClient();
    assertThat(client.listTeams()).containsExactly("north");
    scheduler.shiftWallClock(1);
    assertThat(client.listTeams()).isEmpty();
  }

  @Test
  void namesAdmittedPatientWhenTeamExpiresRightAfterFirstSync() {
    admitPatient();
    scheduler.shiftWallClock(8 * DAY_MILLIS);
    scheduler.advance(60_000);
    assertThat(notifications).containsExactly("changed [p1, p9]");
  }

  @Test
  void namesAdmittedPatientWhenTeamIsRemoved() {
    admitPatient();
    startFollowing();
    transport.getOpen(PULL).respond(REMOVAL);
    scheduler.advance(0);
    assertThat(notifications).contains("changed [p1, p9]");
  }

  @Test
  void storesExpiryOfTeamWithoutWaitingForPeriodicCheck() {
    long syncedMillis = storage.load().teams().get(0).syncedMillis();
    assertThat(syncedMillis).isPositive();
    scheduler.shiftWallClock(8 * DAY_MILLIS);
    assertThat(client.listTeams()).isEmpty();

    scheduler.advance(0);

    // The marker would hide every team after a kill.
    assertThat(storage.hasMarker(Storage.Marker.UNSAVED_REMOVALS)).isFalse();
    assertThat(storage.load().teams())
        .containsExactly(new Storage.TeamRow("north", "c1", 0, syncedMillis));
  }

  private void admitPatient() {
    client.write(Edit.of("p9", Operation.create("chart")).createPatientIn("north"));
    scheduler.advance(0);
    notifications.clear();
  }
}
