package io.epochsync.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.server.api.ApiDescription.Endpoint;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tries each endpoint of {@code openapi.yaml} on a real node with wrong tokens, scopes, teams and
 * cursors.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AuthorizationTest {
  private static final String NOTE = "confidential";
  private static final String PHOTO_TEXT = "pixels";
  private static final TestAttachment PHOTO =
      new TestAttachment(PHOTO_TEXT.getBytes(UTF_8), "0".repeat(64));
  private static final List<String> SCOPES =
      List.of(
          "device",
          "admin:access",
          "admin:read",
          "admin:write",
          "admin:purge",
          "admin:cluster",
          "admin:export",
          "admin:legal-hold",
          "",
          "administrator",
          "admin:",
          "ADMIN",
          "admin:*",
          "review:TEAM");

  private final TestNode node;
  private final String purge;
  private final Map<String, String> pullBodies =
      new HashMap<>(
          Map.of(
              "none",
              "{}",
              "head",
              "{'from':'head'}",
              "garbage",
              "{'cursor':'%%%'}",
              "empty",
              "{'cursor':''}"));

  AuthorizationTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    node.createTeam("north", "nurse", "p1", NOTE);
    node.createTeam("south", "outsider", "p2", "other");
    for (String membership :
        List.of("south/members/nurse", "north/members/colleague", "north/members/former")) {
      node.callAsAdmin("PUT /v1/admin/teams/" + membership, "");
    }
    String cursor = pullCursor("nurse", "north");
    Map.of(
            "own",
            cursor,
            "other team's",
            pullCursor("nurse", "south"),
            "other user's",
            pullCursor("colleague", "north"),
            "former member's",
            pullCursor("former", "north"),
            "truncated",
            cursor.substring(0, cursor.length() / 2),
            "altered",
            cursor.substring(0, 12) + (cursor.charAt(12) == 'A' ? 'B' : 'A') + cursor.substring(13))
        .forEach((name, text) -> pullBodies.put(name, "{'cursor':'" + text + "'}"));
    node.callAsAdmin("DELETE /v1/admin/teams/north/members/former", "");
    node.callAsAdmin("DELETE /v1/admin/users/nurse/devices/lost", "");
    pushMutation("nurse", "tablet", "create", "visit-1");
    pushMutation("nurse", "tablet", "create", "chart");
    node.callAsAdmin(
        "PUT /v1/admin/reference/drugs", "{'version':1,'content':[{'name':'warfarin'}]}");
    node.createTeam("north", "nurse", "p3", "other");
    pushAttachment("nurse");
    node.callAsAdmin("PUT /v1/patients/p3/attachments/photo/chunks/0", PHOTO_TEXT);
    purge =
        node.callAsAdmin(
                "POST /v1/admin/purges", "{'scope':'records','patient':'p1','records':['visit-1']}")
            .get("purge")
            .asText();
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  Stream<Endpoint> listProtectedEndpoints() {
    return ApiDescription.listEndpoints().stream()
        .filter(endpoint -> endpoint.path().startsWith("/v1/"));
  }

  @ParameterizedTest
  @MethodSource("listProtectedEndpoints")
  void invalidTokenGets401(Endpoint endpoint) throws Exception {
    String target = createTarget(endpoint);
    assertThat(node.sendRequest(target, endpoint.getExampleBody(), null).statusCode())
        .isEqualTo(401);
    for (Map.Entry<String, String> token : createInvalidTokens().entrySet()) {
      assertThat(node.sendRequest(target, endpoint.getExampleBody(), token.getValue()).statusCode())
          .as(token.getKey())
          .isEqualTo(401);
    }
    JWTClaimsSet.Builder claims = createClaims();
    if (!endpoint.getScopes().contains("device")) {
      assertThat(
              node.sendRequest(target, endpoint.getExampleBody(), signClaims(claims)).statusCode())
          .isEqualTo(403);
      claims.claim("device", null);
    }
    assertAccepted(endpoint, signClaims(claims));
  }

  @ParameterizedTest
  @MethodSource("listProtectedEndpoints")
  void onlyTheDescribedScopesAreAccepted(Endpoint endpoint) throws Exception {
    String target = createTarget(endpoint);
    for (String scope : SCOPES) {
      String token =
          scope.equals("device")
              ? node.createDeviceToken("nurse", "tablet")
              : node.createAdminToken("openid " + scope.replace("TEAM", "north"));
      if (endpoint.getScopes().contains(scope)) {
        assertAccepted(endpoint, token);
      } else {
        assertThat(node.sendRequest(target, endpoint.getExampleBody(), token).statusCode())
            .as("scope '%s'", scope)
            .isEqualTo(403);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      # user   | device | seconds | team    | cursor          | status | reason             | has data
      nurse    | tablet | 600     | north   | own             | 200    | purged             | true
      nurse    | tablet | 600     | north   | none            | 200    | initial_sync       | true
      nurse    | tablet | 600     | north   | other team's    | 200    | cursor_invalid     | true
      nurse    | tablet | 600     | north   | other user's    | 200    | cursor_invalid     | true
      nurse    | tablet | 600     | north   | truncated       | 200    | cursor_invalid     | true
      nurse    | tablet | 600     | north   | altered         | 200    | cursor_invalid     | true
      nurse    | tablet | 600     | north   | garbage         | 200    | cursor_invalid     | true
      nurse    | tablet | 600     | north   | empty           | 200    | cursor_invalid     | true
      nurse    | tablet | 600     | south   | own             | 200    | cursor_invalid     | false
      nurse    | tablet | 600     | unknown | none            | 403    | forbidden          | false
      nurse    | tablet | 600     | unknown | own             | 200    | membership_revoked | false
      nurse    | tablet | -600    | north   | own             | 200    | purged             | false
      nurse    | tablet | -600    | north   | head            | 401    | unauthenticated    | false
      nurse    | lost   | 600     | north   | own             | 200    | device_revoked     | false
      nurse    | lost   | -600    | north   | own             | 200    | device_revoked     | false
      nurse    | lost   | 600     | north   | none            | 403    | forbidden          | false
      outsider | tablet | 600     | north   | none            | 403    | forbidden          | false
      outsider | tablet | 600     | north   | head            | 403    | forbidden          | false
      outsider | tablet | 600     | north   | other user's    | 200    | membership_revoked | false
      outsider | tablet | -600    | north   | other user's    | 401    | unauthenticated    | false
      former   | tablet | 600     | north   | none            | 403    | forbidden          | false
      former   | tablet | 600     | north   | former member's | 200    | membership_revoked | false
      former   | tablet | -600    | north   | former member's | 200    | membership_revoked | false
      """)
  void pullHasDataOnlyForACurrentMember(
      String user,
      String device,
      int validSeconds,
      String team,
      String cursor,
      int status,
      String reason,
      boolean hasData)
      throws Exception {
    String token =
        node.getSecret().createDeviceToken(user, device, Instant.now().plusSeconds(validSeconds));
    HttpResponse<String> response =
        node.sendRequest(
            "POST /v1/teams/" + team + "/pull", requireNonNull(pullBodies.get(cursor)), token);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.body()).contains(reason);
    assertThat(response.body().contains(NOTE)).isEqualTo(hasData);
  }

  @ParameterizedTest
  @CsvSource({
    "outsider, tablet, forbidden",
    "stranger, tablet, forbidden",
    "former, tablet, access_revoked",
    "nurse, lost, device_revoked"
  })
  void pushWithoutAccessIsNotApplied(String user, String device, String reason) throws Exception {
    assertThat(pushMutation(user, device, "create", "unauthorized").path("reason").asText())
        .isEqualTo(reason);
    assertThat(node.callAsAdmin("GET /v1/admin/patients/p1", "").findValuesAsText("record"))
        .containsExactly("chart");
  }

  @ParameterizedTest
  @CsvSource({"admin:access, 200, 403", "admin:purge, 403, 404"})
  void batchAuthorizesEachCall(String scope, int teamStatus, int purgeStatus) throws Exception {
    JsonNode result =
        node.callSuccessfully(
            "POST /v1/admin/batch",
            """
        {'requests': [{'method':'PUT','path':'/v1/admin/teams/east'},
          {'method':'POST','path':'/v1/admin/purges','body':{'scope':'patient','patient':'unknown'}},
          {'method':'GET','path':'/v1/admin/patients/p1'}]}
        """,
            node.createAdminToken(scope));
    assertThat(result.get("responses"))
        .extracting(response -> response.get("status").asInt())
        .containsExactly(teamStatus, purgeStatus, 404);
  }

  private void assertAccepted(Endpoint endpoint, String token) throws Exception {
    boolean isUpload = endpoint.toString().matches("PUT .*/chunks/.*");
    String body = isUpload ? PHOTO_TEXT : endpoint.getExampleBody();
    if (endpoint.path().contains("/export/")) {
      JsonNode cursor = node.callAsAdmin("POST /v1/admin/export", "").at("/streams/0/cursor");
      body = endpoint.path().endsWith("/pages") ? "{'cursor':" + cursor + "}" : body;
    }
    HttpResponse<String> response = node.sendRequest(createTarget(endpoint), body, token);
    if (endpoint.path().contains("/restore-")) {
      assertThat(response.body()).contains("is not from 'epochsync restore'");
      return;
    }
    // The only node of a cluster cannot leave it, and no held write has an expired key or the key
    // of an example.
    assertThat(response.statusCode())
        .as(response.body())
        .isIn(
            endpoint
                    .path()
                    .matches(
                        ".*/(copy|held/release|held/discard|held/withdraw|drain|remove|replace|loss-assessment|declare-lost)")
                ? List.of(404, 409)
                : List.of(200));
  }

  /**
   * Returns the method and the path of {@code endpoint}, with parameters that name existing things.
   */
  private String createTarget(Endpoint endpoint) throws Exception {
    if (endpoint.path().contains("/attachments/")) {
      return endpoint
              .toString()
              .replace("{patient}", "p3")
              .replace("{record}", "photo")
              .replace("{index}", "0")
          + (endpoint.path().contains("/admin/") ? "?key=" + pushAttachment("former") : "");
    }
    String heldKey =
        endpoint.path().contains("{key}")
            ? pushMutation("former", "tablet", "update", "chart").get("key").asText()
            : "";
    return endpoint
        .toString()
        .replace("{team}", "north")
        .replace("{user}", "visitor")
        .replace("{device}", "spare")
        .replace("{patient}", "p1")
        .replace("{key}", heldKey)
        .replace("{purge}", purge)
        .replace("{name}", "drugs")
        .replace("{nodes}", "0")
        .replace("{node}", "0")
        .replace(
            "/admin/held",
            endpoint.path().endsWith("/held") ? "/admin/held?team=north" : "/admin/held");
  }

  private JsonNode pushMutation(String user, String device, String kind, String record)
      throws Exception {
    String body =
        "{'mutations':[{'key':'%s','patient':'p1','team':'north','operations':[{'op':'%s','record':'%s','set':{'note':'%s'}}]}]}"
            .formatted(UUID.randomUUID(), kind, record, NOTE);
    return node.callSuccessfully("POST /v1/push", body, node.createDeviceToken(user, device))
        .at("/results/0");
  }

  /** Returns the key of the write. */
  private String pushAttachment(String user) throws Exception {
    String body =
        "{'mutations':[{'key':'%s','patient':'p3','operations':[%s]}]}"
            .formatted(user, PHOTO.formatOperation("create", "photo"));
    return node.callSuccessfully("POST /v1/push", body, node.createDeviceToken(user, "tablet"))
        .at("/results/0/key")
        .asText();
  }

  private String pullCursor(String user, String team) throws Exception {
    return node.callSuccessfully(
            "POST /v1/teams/" + team + "/pull", "", node.createDeviceToken(user, "tablet"))
        .get("cursor")
        .asText();
  }

  private Map<String, String> createInvalidTokens() throws Exception {
    String valid = signClaims(createClaims());
    return Map.ofEntries(
        Map.entry("not a JWT", "a.b.c"),
        Map.entry("a null header", valid.replaceFirst("[^.]*", "bnVsbA")),
        Map.entry("algorithm none", new PlainJWT(createClaims().build()).serialize()),
        Map.entry("no signature", valid.replaceFirst("[^.]*$", "")),
        Map.entry(
            "another token's signature",
            valid.replaceFirst("[^.]*$", node.createAdminToken("admin").split("\\.")[2])),
        Map.entry(
            "expired", signClaims(createClaims().claim("exp", Instant.now().getEpochSecond() - 1))),
        Map.entry("no exp", signClaims(createClaims().claim("exp", null))),
        Map.entry(
            "not valid yet",
            signClaims(createClaims().claim("nbf", Instant.now().getEpochSecond() + 500))),
        Map.entry("another aud", signClaims(createClaims().audience("other"))),
        Map.entry("no aud", signClaims(createClaims().claim("aud", null))),
        Map.entry("no sub", signClaims(createClaims().subject(null))),
        Map.entry("invalid sub", signClaims(createClaims().subject("a b"))),
        Map.entry("numeric device", signClaims(createClaims().claim("device", 7))));
  }

  /** Returns the valid claims of a tablet, whose scope has no effect. */
  private static JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .audience("epochsync")
        .subject("nurse")
        .claim("device", "tablet")
        .claim("scope", "admin")
        .claim("exp", Instant.now().getEpochSecond() + 600);
  }

  private String signClaims(JWTClaimsSet.Builder claims) throws Exception {
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
    token.sign(new MACSigner(node.getSecret().getKey()));
    return token.serialize();
  }
}
