package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.testing.Conditions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Suspensions, devices that are revoked for all users, and legal holds, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AccessBlockTest {
  private static final String CREATE_VISIT =
      "{'op':'create','record':'visit','set':{'note':'new'}}";

  private final TestNode node;

  AccessBlockTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void suspendedAdministratorIsRefusedUntilAnotherOneResumesThem() throws Exception {
    node.createTeam("office", "clerk", "p-office", "note");
    String token = node.createAdminToken("manager", "admin");
    String suspension = " /v1/admin/users/manager/suspension";
    String read = "GET /v1/admin/patients/p-office";
    node.callSuccessfully(read, "", token);
    assertThat(node.sendRequest("PUT" + suspension, "", token).statusCode()).isEqualTo(409);
    node.callSuccessfully(read, "", token);

    node.callAsAdmin("PUT" + suspension, "");

    for (String call :
        List.of(
            read,
            "DELETE" + suspension,
            "PUT /v1/admin/users/operator/suspension",
            "GET /v1/admin/patients/unknown",
            "GET /v1/admin/export/patients/p-office",
            "PUT /v1/admin/teams/office/members/accomplice",
            "POST /v1/admin/batch",
            "POST /v1/push",
            "GET /v1/admin/session",
            "GET /v1/admin/cluster")) {
      var refusal = node.sendRequest(call, "", token);
      assertThat(refusal.statusCode()).as(call).isEqualTo(403);
      assertThat(refusal.body()).contains("user manager is suspended");
    }
    node.callAsAdmin("DELETE" + suspension, "");
    node.callSuccessfully(read, "", token);
  }

  @Test
  void rosterSyncTakesEffectOnlyAfterTheSuspension() throws Exception {
    node.createTeam("kept", "leaver", "p1", "note");
    node.createTeam("lost", "leaver", "p2", "note");
    node.createTeam("gained", "other", "p3", "note");
    String token = node.createDeviceToken("leaver", "tablet");
    String suspension = " /v1/admin/users/leaver/suspension";

    assertThat(node.callAsAdmin("PUT" + suspension, "").get("affectedTeams"))
        .extracting(JsonNode::asText)
        .containsExactly("kept", "lost");
    for (String team : List.of("kept", "gained")) {
      JsonNode grant =
          node.callAsAdmin(
              "PUT /v1/admin/teams/" + team + "/members/leaver", "{'sourceVersion':9}");
      assertThat(grant.get("isSuspended").asBoolean()).isTrue();
    }
    node.callAsAdmin("DELETE /v1/admin/teams/lost/members/leaver", "");
    node.restartNode(_ -> {}, Map.of());

    assertThat(pullStatuses(token, "kept", "lost", "gained")).containsOnly(403);
    assertThat(node.callSuccessfully("GET /v1/teams", "", token).get("teams")).isEmpty();
    assertThat(pushVisit(token, "p1")).isEqualTo("access_revoked");
    assertThat(node.callAsAdmin("GET /v1/admin/users/leaver", "").get("suspendedTeams"))
        .extracting(JsonNode::asText)
        .containsExactly("kept", "gained");

    node.callAsAdmin("DELETE" + suspension, "");

    assertThat(pullStatuses(token, "kept", "lost", "gained")).containsExactly(200, 403, 200);
    assertThat(node.callAsAdmin("GET /v1/admin/audit?user=leaver", "").findValuesAsText("action"))
        .containsSubsequence("user_suspended", "membership_granted", "user_resumed");
  }

  @Test
  void sharedDeviceIsRevokedForPresentAndFutureUsers() throws Exception {
    node.createTeam("day", "first", "p4", "note");
    node.createTeam("night", "second", "p5", "note");
    String firstToken = node.createDeviceToken("first", "shared");
    JsonNode cursor =
        node.callSuccessfully("POST /v1/teams/day/pull", "", firstToken).get("cursor");
    assertThat(pullStatuses(node.createDeviceToken("second", "shared"), "night")).containsOnly(200);

    assertThat(node.callAsAdmin("DELETE /v1/admin/devices/shared", "").get("wasSeen").asBoolean())
        .isTrue();
    node.restartNode(_ -> {}, Map.of());
    node.createTeam("future", "third", "p6", "note");

    assertThat(
            node.callSuccessfully(
                    "POST /v1/teams/day/pull", "{'cursor':" + cursor + "}", firstToken)
                .findValuesAsText("reason"))
        .containsExactly("device_revoked");
    assertThat(pushVisit(firstToken, "p4")).isEqualTo("device_revoked");
    assertThat(node.callSuccessfully("GET /v1/teams", "", firstToken).get("teams")).isEmpty();
    assertThat(pullStatuses(node.createDeviceToken("second", "shared"), "night")).containsOnly(403);
    assertThat(pullStatuses(node.createDeviceToken("third", "shared"), "future")).containsOnly(403);
    JsonNode device = node.callAsAdmin("GET /v1/admin/devices/shared", "");
    assertThat(device.get("isRevoked").asBoolean()).isTrue();
    assertThat(device.findValuesAsText("user")).containsExactly("first", "second");
    assertThat(node.callAsAdmin("GET /v1/admin/users/first", "").findValuesAsText("device"))
        .containsExactly("shared");
    assertThat(pullStatuses(node.createDeviceToken("first", "own"), "day")).containsOnly(200);
    assertThat(node.callAsAdmin("DELETE /v1/admin/devices/shared", "").get("reason").asText())
        .isEqualTo("already_revoked");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'patient'", "'records','records':['chart']", "'write','key':'discarded'"})
  void legalHoldBlocksEveryPurgeUntilItsRelease(String scope) throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    patient.revokeMembership("nurse");
    patient.push("nurse", "discarded", "", CREATE_VISIT);
    patient.callAsAdmin("POST", "/held/discarded/discard", "");
    String purge = "{'patient':'" + patient.id + "','scope':" + scope + "}";

    patient.callAsAdmin("PUT", "/legal-hold", "{'reference':'matter-17'}");

    assertThat(
            TestNode.parseJson(
                    node.sendRequest(
                        "POST /v1/admin/purges", purge, node.createAdminToken("admin")))
                .path("code")
                .asText())
        .isEqualTo("legal_hold");
    assertThat(patient.readNotes()).containsExactly("imported");
    assertThat(node.callAsAdmin("GET /v1/admin/purges", "").findValuesAsText("patient"))
        .doesNotContain(patient.id);
    assertThat(patient.callAsAdmin("GET", "/legal-hold", "").at("/legalHold/reference").asText())
        .isEqualTo("matter-17");

    patient.callAsAdmin("DELETE", "/legal-hold", "");

    assertThat(node.callAsAdmin("POST /v1/admin/purges", purge).get("changed").asBoolean())
        .isTrue();
  }

  @Test
  void metricsCountTheHeldWrites() throws Exception {
    node.createTeam("backlog", "former", "p7", "note");
    node.callAsAdmin("PUT /v1/admin/users/former/suspension", "");
    pushVisit(node.createDeviceToken("former", "tablet"), "p7");
    int total = node.callAsAdmin("GET /v1/admin/held/teams", "").get("total").asInt();
    assertThat(total).isPositive();

    // A new leader counts at once.
    node.restartNode(_ -> {}, Map.of());

    Conditions.waitUntil(
        "the writes are counted",
        () ->
            node.sendRequest("GET /metrics", "", null)
                .body()
                .contains("epochsync_held_writes " + total + ".0"));
    assertThat(node.sendRequest("GET /metrics", "", null).body())
        .containsPattern("epochsync_held_write_age_seconds [0.]*[1-9]");
  }

  @Test
  void listsAllPatientsInPages() throws Exception {
    List<String> expected = new ArrayList<>();
    for (int number = 10; number < 40; number++) {
      node.callAsAdmin("PUT /v1/admin/patients/z" + number + "/teams", "{'teams':[]}");
      expected.add("z" + number);
    }
    node.callAsAdmin(
        "POST /v1/admin/purges", "{'scope':'patient','patient':'" + expected.remove(6) + "'}");

    List<String> listed = new ArrayList<>();
    for (String after = "z"; after != null; ) {
      JsonNode page = node.callAsAdmin("GET /v1/admin/patients?limit=7&after=" + after, "");
      listed.addAll(page.findValuesAsText("patient"));
      after = page.get("next").textValue();
    }

    assertThat(listed).isEqualTo(expected);
  }

  private List<Integer> pullStatuses(String token, String... teams) throws Exception {
    List<Integer> statuses = new ArrayList<>();
    for (String team : teams) {
      statuses.add(node.sendRequest("POST /v1/teams/" + team + "/pull", "", token).statusCode());
    }
    return statuses;
  }

  /** Returns the reason for which the write is held. */
  private String pushVisit(String token, String patient) throws Exception {
    String body =
        "{'mutations':[{'key':'k1','patient':'%s','operations':[%s]}]}"
            .formatted(patient, CREATE_VISIT);
    return node.callSuccessfully("POST /v1/push", body, token).at("/results/0/reason").asText();
  }
}
