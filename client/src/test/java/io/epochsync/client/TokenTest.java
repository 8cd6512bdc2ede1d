package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.Storage;
import io.epochsync.client.wire.Problem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests tokens of another identity, and a token supplier that fails. */
final class TokenTest extends ScriptedClientTest {
  private static final String OWNER_MEMBERS = "\"user\":\"nurse-1\",\"device\":\"tablet-1\"";
  private static final String UNAUTHENTICATED = "{'code':'unauthenticated'}";

  @Test
  void getsRemovalsWithoutTokenAfterRestart() {
    writePulse(72);
    client.close();
    openClient();
    scheduler.blocksTasks = true;
    client.startFollowing();
    assertThat(transport.getOpen(TEAMS).fetchToken()).isNull();
    long expectedSyncMillis = storage.load().teams().get(0).lastSyncMillis();
    assertThat(transport.getOpen(PULL).getBody()).contains(OWNER_MEMBERS).doesNotContain("follow");
    transport.getOpen(PULL).respond(createPage("c2", createRemoval("p1")));
    assertThat(client.getPatient("p1")).isEmpty();
    assertThat(storage.load().teams().get(0).lastSyncMillis()).isEqualTo(expectedSyncMillis);
    assertThat(transport.getOpen(PULL).getBody()).contains("\"c2\"", OWNER_MEMBERS);
    transport.getOpen(PULL).respond(401, UNAUTHENTICATED);
    scheduler.blocksTasks = false;
    assertThat(transport.getOpen(PULL).fetchToken()).isEqualTo(token);
  }

  @Test
  void getsRemovalsUnderAnotherIdentityAndAfterRefusedToken() {
    writePulse(72);
    startFollowing();
    transport.getOpen(PULL).respond(401, UNAUTHENTICATED);
    assertThat(transport.getOpen(PULL).getBody()).contains(OWNER_MEMBERS);
    transport.getOpen(PULL).respond(401, UNAUTHENTICATED);
    assertThat(measureDelayMillis(PULL)).isPositive();
    token = createToken("nurse-2", "tablet-1");
    assertThat(transport.getOpen(PULL).fetchToken()).isNull();
    assertThat(transport.getOpen(PULL).getBody()).contains(OWNER_MEMBERS);
    transport.getOpen(PULL).respond(REMOVAL);
    assertThat(storage.load().copies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 413, 431})
  void getsRemovalsAfterAnyRefusalOfItsToken(int status) {
    startFollowing();
    transport.getOpen(PULL).fetchToken();
    transport.getOpen(PULL).respond(status, "");
    assertThat(transport.getOpen(PULL).getBody()).contains(OWNER_MEMBERS);
  }

  @Test
  void ignoresWhiteSpaceAroundToken() {
    String expectedToken = token;
    token += "\r\n";
    startFollowing();
    assertThat(transport.getOpen(PULL).fetchToken()).isEqualTo(expectedToken);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\nx", "\u2026"})
  void getsRemovalsIfTokenIsNoHeaderValue(String suffix) {
    token += suffix;
    startFollowing();
    assertThat(transport.getOpen(PULL).fetchToken()).isNull();
    assertThat(transport.getOpen(PULL).getBody()).contains(OWNER_MEMBERS);
  }

  @Test
  void lateTokenOfEarlierCallDoesNotEndRefusal() {
    String ownerToken = token;
    startFollowing();
    transport.getOpen(PULL).fetchToken();
    scheduler.blocksTasks = true;
    transport.getOpen(PULL).fetchToken();
    scheduler.blocksTasks = false;
    token = createToken("nurse-2", "tablet-1");
    transport.getOpen(PULL).fetchToken();

    token = ownerToken;
    scheduler.blockedTask.run();

    assertThatThrownBy(this::getPulse).hasMessageContaining("access refused");
  }

  @Test
  void emptyTokenRefusesNoRead() {
    startFollowing();
    transport.getOpen(PULL).fetchToken();
    token = "";
    assertThat(transport.getOpen(PULL).fetchToken()).isNull();
    assertThat(getPulse()).isEqualTo("60");
  }

  @Test
  void usesLastTokenIfSupplierThrowsCheckedException() {
    client.close();
    config =
        ClientConfig.of(
            List.of("seed"), () -> token != null ? token : throwUndeclared(new IOException()));
    openClient();
    startFollowing();
    String expectedToken = transport.getOpen(PULL).fetchToken();
    token = null;
    assertThat(transport.getOpen(PULL).fetchToken()).isNotNull().isEqualTo(expectedToken);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Exception> String throwUndeclared(Exception exception) throws T {
    throw (T) exception;
  }

  @Test
  void keepsStoreIdThroughWipeAndRestart() {
    String storeId = storage.load().metadata().storeId();
    client.wipe(false);
    client.close();
    openClient();
    startFollowing();
    assertThat(transport.getOpen(PULL).getBody()).contains("\"store\":\"" + storeId + "\"");
  }

  @Test
  void sendsNothingUnderAnotherIdentity() {
    writePulse(72);
    Storage.Contents expected = storage.load();
    for (String otherToken :
        List.of(createToken("nurse-2", "tablet-1"), createToken("nurse-1", "tablet-2"), "opaque")) {
      token = otherToken;
      CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
      while (!sync.isDone()) {
        for (ManualTransport.Exchange exchange : transport.listOpen("")) {
          assertThat(exchange.fetchToken()).isNull();
          if (exchange.getBody().contains(OWNER_MEMBERS)) {
            exchange.respond(401, UNAUTHENTICATED);
          }
        }
        scheduler.advance(100);
      }
      assertFailed(
          sync, "sync failed: the store belongs to user \"nurse-1\" on device \"tablet-1\"");
    }
    assertThat(problems).extracting(Problem::code).containsOnly(Problem.IDENTITY_MISMATCH);
    assertThat(storage.load()).isEqualTo(expected);
  }

  @Test
  void refusesReadsAndWritesUntilOwnersTokenReturns() {
    String ownerToken = token;
    startFollowing();
    transport.getOpen(PULL).fetchToken();
    token = createToken("nurse-2", "tablet-1");
    transport.getOpen(PULL).fetchToken();
    client.stopFollowing();
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            this::getPulse,
            client::listTeams,
            client::listWrites,
            () -> client.listPatients("north"),
            () -> client.listHeldWrites("p1"),
            () -> client.dismissWrite("key"),
            () -> writePulse(72))) {
      assertThatThrownBy(call).hasMessageContaining("access refused: the store belongs to");
    }
    token = ownerToken;
    // A refused call asks for a new token.
    assertThatThrownBy(this::getPulse).isInstanceOf(SyncException.class);
    assertThat(getPulse()).isEqualTo("60");
    assertThat(client.listWrites()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Integer.MAX_VALUE})
  void refusesAccessAfterRestartUntilOwnersTokenReturns(int maxRowChanges) {
    String ownerToken = token;
    startFollowing();
    transport.getOpen(PULL).fetchToken();
    disk.maxRowChanges = maxRowChanges;
    token = createToken("nurse-2", "tablet-1");
    transport.getOpen(PULL).fetchToken();
    client.close();
    disk.maxRowChanges = Integer.MAX_VALUE;
    scheduler.blocksTasks = true;
    openClient();
    assertThatThrownBy(this::getPulse).hasMessageContaining("access refused");
    assertThatThrownBy(() -> writePulse(72)).hasMessageContaining("access refused");

    client.close();
    scheduler.blocksTasks = false;
    token = ownerToken;
    openClient();
    assertThatThrownBy(this::getPulse).hasMessageContaining("access refused");
    assertThat(getPulse()).isEqualTo("60");

    client.close();
    scheduler.blocksTasks = true;
    openClient();
    assertThat(getPulse()).isEqualTo("60");
  }

  @Test
  void opensOnlyForConfiguredUser() {
    client.wipe(false);
    client.close();
    config = config.withUser("nurse-2");
    openClient();
    client.startFollowing();
    assertThat(transport.getOpen(TEAMS).fetchToken()).isNull();
    client.close();
    config = config.withUser("nurse-1");
    assertThatThrownBy(this::openClient)
        .hasMessage(
            "open refused: the store belongs to user \"nurse-2\", but the configured user is \"nurse-1\"");
  }

  @Test
  void wipeStopsRequestsAndAcceptsNewOwner() {
    writePulse(72);
    startFollowing();
    assertThatThrownBy(() -> client.wipe(false))
        .hasMessageContaining("queued and rejected writes is 1");
    ManualTransport.Exchange latePull = transport.getOpen(PULL);
    client.wipe(true);
    latePull.respond(createPage("c2", createState("p2", 1)));
    assertThat(transport.listOpen("")).isEmpty();
    assertThat(storage.load().copies()).isEmpty();
    token = createToken("nurse-2", "tablet-1");
    startFollowing();
    assertThat(transport.getOpen(PULL).fetchToken()).isEqualTo(token);
    assertThat(transport.listOpen(PUSH)).isEmpty();
  }

  @Test
  void usesLastTokenWhileSupplierBlocks() {
    String lastToken = token;
    writePulse(72);
    startFollowing();
    token = lastToken + "-renewed";
    scheduler.blocksTasks = true;
    assertThat(transport.getOpen(PULL).fetchToken()).isEqualTo(lastToken);
    scheduler.blocksTasks = false;
    assertThat(transport.getOpen(PUSH).fetchToken()).isEqualTo(token);
  }

  @Test
  void repeatsRequestAtSameNodeIfThereIsNoToken() {
    startFollowing();
    scheduler.blocksTasks = true;
    assertThat(transport.getOpen(PULL).fetchToken()).isNull();
    measureDelayMillis(PULL);
    assertThat(transport.getOpen(PULL).request.baseUrl()).isEqualTo("leader");
    assertThat(problems).extracting(Problem::code).containsExactly(Problem.TOKEN_FAILED);
  }
}
