package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.WriteState;
import io.epochsync.protocol.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests of {@link SyncClient#replaceWrite}. The fixtures cover the stored states. */
final class ReplacementTest extends ScriptedClientTest {
  private static final String WITHDRAW = "/withdraw";
  private static final String HELD = "{'results':[{'status':'held','reason':'conflict'}]}";
  private static final String DISCARDED =
      "{'results':[{'status':'rejected','reason':'discarded'}]}";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private String heldKey;

  @BeforeEach
  void holdWrite() {
    heldKey = writePulse(72);
    startFollowing();
    transport.getOpen(PUSH).respond(200, HELD);
    client.stopFollowing();
  }

  @Test
  void repeatsWithdrawalAfterRestartBeforeThePatientsWrites() {
    CompletableFuture<String> replacement = replaceHeldWrite();
    String laterKey = writePulse(71);
    client.close();
    scheduler.advance(0);
    openClient();

    startFollowing();
    assertThat(transport.listOpen(PUSH)).isEmpty();
    assertThat(transport.getOpen(WITHDRAW).getBody()).contains(heldKey);
    transport.getOpen(WITHDRAW).respond(200, DISCARDED);

    assertThat(transport.getOpen(PUSH).getBody())
        .containsSubsequence(replacement.getNow(null), laterKey);
    assertThat(listStates()).containsExactly(WriteState.QUEUED, WriteState.QUEUED);
  }

  @Test
  void returnsKeyAfterTimeoutAndLeavesWithdrawalToFollowing() {
    startFollowing();
    CompletableFuture<String> replacement = replaceHeldWrite();
    client.recheckHeldWrites();
    ManualTransport.Exchange firstRequest = transport.getOpen(WITHDRAW);

    scheduler.advance(TIMEOUT.toMillis());

    assertThat(replacement).isCompletedWithValue(client.listWrites().get(1).mutation().key());
    assertThat(transport.getOpen(WITHDRAW)).isNotSameAs(firstRequest);
  }

  @ParameterizedTest
  @CsvSource({
    "403, forbidden, QUEUED",
    "409, conflict, REJECTED",
    "404, not_found, REJECTED",
    "401, unauthenticated, REPLACING",
    "403, '', REPLACING",
    "404, '', REPLACING"
  })
  void keepsEditAfterRefusal(int status, String code, WriteState expected) {
    String body = code.isEmpty() ? "a proxy's page" : "{'code':'" + code + "'}";
    CompletableFuture<String> replacement = replaceHeldWrite();

    transport.getOpen(WITHDRAW).respond(status, body);
    scheduler.advance(0);

    assertThat(listStates()).containsExactly(WriteState.HELD, expected);
    assertThat(replacement).isDone();
    assertThat(replacement.isCompletedExceptionally()).isEqualTo(expected == WriteState.REJECTED);
  }

  @ParameterizedTest
  @CsvSource({"403, forbidden, QUEUED", "409, conflict, REJECTED"})
  void storesRefusalOfRepeatedWithdrawal(int status, String code, WriteState expected) {
    storeUnansweredReplacement();
    startFollowing();

    transport.getOpen(WITHDRAW).respond(status, "{'code':'" + code + "'}");

    assertThat(listStates()).containsExactly(WriteState.HELD, expected);
    assertThat(transport.listOpen(PUSH)).hasSize(expected == WriteState.QUEUED ? 1 : 0);
  }

  @Test
  void refusedWithdrawalFailsSyncAfterOtherPatientsWrites() {
    storeUnansweredReplacement();
    String otherKey =
        client.write(Edit.of("p2", Operation.create("chart")).createPatientIn("north"));
    CompletableFuture<Void> sync = startSync();

    assertThat(transport.getOpen(PUSH).getBody()).contains(otherKey).doesNotContain("pulse");
    transport.getOpen(PUSH).respond(200, "{'results':[{'status':'rejected','reason':'invalid'}]}");
    transport.getOpen(WITHDRAW).respond(403, "a proxy's page");
    transport.getOpen(STATUS).respond(200, HELD);
    transport.getOpen(PULL).respond(createPage("c2"));
    transport.getOpen(PULL).respond(createPage("c2"));

    assertFailed(sync, "403");
    assertThat(listStates()).contains(WriteState.REPLACING);
  }

  @Test
  void repeatsWithdrawalWhoseAnswerTheStorageHasRefused() {
    CompletableFuture<String> replacement = replaceHeldWrite();
    disk.maxRowChanges = 0;
    transport.getOpen(WITHDRAW).respond(200, DISCARDED);
    scheduler.advance(0);
    assertThat(problems).hasSize(1);
    disk.maxRowChanges = Integer.MAX_VALUE;

    startFollowing();
    transport.getOpen(WITHDRAW).respond(200, DISCARDED);

    assertThat(transport.getOpen(PUSH).getBody()).contains(replacement.getNow(null));
  }

  @Test
  void withdrawsNothingIfTheEditIsNotStored() {
    Edit oversizedEdit =
        Edit.of(
            "p1",
            Operation.update(
                "chart",
                Edit.createTextField("photo", "x".repeat(600_000)),
                Edit.createTextField("scan", "x".repeat(600_000))));
    assertThatThrownBy(() -> client.replaceWrite(heldKey, oversizedEdit, TIMEOUT))
        .hasMessageContaining("expected at most");
    disk.maxRowChanges = 0;
    assertThatThrownBy(this::replaceHeldWrite).isInstanceOf(StorageException.class);

    assertThat(transport.listOpen(WITHDRAW)).isEmpty();
  }

  @Test
  void needsForcedWipeAndQueuesNothingAfterIt() {
    CompletableFuture<String> replacement = replaceHeldWrite();
    transport.getOpen(WITHDRAW).respond(200, DISCARDED);

    assertThatThrownBy(() -> client.wipe(false)).hasMessageContaining("rejected writes is 1");
    client.wipe(true);
    scheduler.advance(0);

    assertThat(replacement).isCompletedExceptionally();
    assertThat(client.listWrites()).isEmpty();
  }

  private CompletableFuture<String> replaceHeldWrite() {
    return client.replaceWrite(heldKey, Edit.of("p1", createPulseUpdate(70)), TIMEOUT);
  }

  private void storeUnansweredReplacement() {
    CompletableFuture<String> replacement = replaceHeldWrite();
    scheduler.advance(TIMEOUT.toMillis());
    assertThat(replacement).isCompleted();
  }

  private List<WriteState> listStates() {
    return client.listWrites().stream().map(LocalWrite::getState).toList();
  }
}
