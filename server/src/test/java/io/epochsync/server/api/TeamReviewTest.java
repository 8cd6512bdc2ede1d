package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reviews inside one team, by its reviewers and by the authors, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TeamReviewTest {
  private static final String SET_NOTE = "{'op':'update','record':'chart','set':{'note':'%s'}}";

  private final TestNode node;

  TeamReviewTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void reviewerSeesAndDecidesNothingOfAnotherTeam() throws Exception {
    TestPatient own = createConflict();
    TestPatient other = createConflict();
    String token = node.createAdminToken("review:" + own.id);

    assertThat(
            node.callSuccessfully("GET /v1/admin/held/teams", "", token).findValuesAsText("team"))
        .containsExactly(own.id);
    assertThat(listKeys("team=" + own.id, token)).containsExactly("k");
    assertThat(listKeys("team=" + own.id + "&patient=" + other.id, token)).isEmpty();
    assertThat(listKeys("patient=" + own.id, token)).containsExactly("k");
    assertThat(listKeys("patient=" + other.id, token)).isEmpty();
    for (String query : List.of("", "?team=" + other.id, "?search=" + other.id)) {
      assertThat(node.sendRequest("GET /v1/admin/held" + query, "", token).statusCode())
          .isEqualTo(403);
    }
    for (String call :
        List.of(
            "GET %s/held/k",
            "POST %s/held/k/release", "POST %s/held/k/copy", "POST %s/held/k/discard")) {
      var refusal = node.sendRequest(call.formatted("/v1/admin/patients/" + other.id), "", token);
      var ofUnknown = node.sendRequest(call.formatted("/v1/admin/patients/unknown"), "", token);
      assertThat(refusal.statusCode()).isEqualTo(404);
      assertThat(refusal.body().replace(other.id, "unknown")).isEqualTo(ofUnknown.body());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"release", "discard"})
  void repeatedDecisionGetsItsResultAfterThePatientHasMoved(String action) throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    patient.push("nurse", "k", "", "{'op':'update','record':'missing'}");
    String token = node.createAdminToken("review:" + patient.id);
    String call = "POST /v1/admin/patients/" + patient.id + "/held/k/" + action;
    Map<String, String> firstKey = Map.of("Idempotency-Key", "first-" + action);
    Map<String, String> laterKey = Map.of("Idempotency-Key", "later-" + action);
    assertThat(node.sendRequest(call, "", token, firstKey).statusCode()).isEqualTo(200);

    patient.callAsAdmin("PUT", "/teams", "{'teams':['" + new TestPatient(node).id + "']}");

    assertThat(Stream.of(firstKey, laterKey, laterKey))
        .map(key -> node.sendRequest(call, "", token, key).statusCode())
        .containsExactly(200, 404, 404);
  }

  @Test
  void suspendedReviewerSeesAndDecidesNothing() throws Exception {
    TestPatient patient = createConflict();
    String token = node.createAdminToken("leaver", "review:" + patient.id);
    String path = "/v1/admin/patients/" + patient.id + "/held/k";

    node.callAsAdmin("PUT /v1/admin/users/leaver/suspension", "");

    for (String call :
        List.of(
            "GET /v1/admin/held?team=" + patient.id,
            "GET /v1/admin/held?patient=" + patient.id,
            "GET /v1/admin/held/teams",
            "GET " + path,
            "POST " + path + "/release",
            "POST " + path + "/copy",
            "POST " + path + "/discard")) {
      var refusal = node.sendRequest(call, "", token);
      assertThat(refusal.statusCode()).as(call).isEqualTo(403);
      assertThat(refusal.body()).contains("user leaver is suspended");
    }
    node.callAsAdmin("DELETE /v1/admin/users/leaver/suspension", "");
    assertThat(listKeys("team=" + patient.id, token)).containsExactly("k");
  }

  @Test
  void formerMemberSeesAndDecidesNothingUntilTheNextGrant() throws Exception {
    TestPatient patient = createConflict();
    String user = patient.id + "-colleague";
    String path = "/v1/admin/patients/" + patient.id + "/held/k";
    node.callSuccessfully("GET " + path, "", node.createAdminToken(user, "review:" + patient.id));

    patient.revokeMembership("colleague");

    String token = node.createAdminToken(user, "review:" + patient.id);
    for (String call :
        List.of(
            "GET /v1/admin/held?team=" + patient.id,
            "GET /v1/admin/held?patient=" + patient.id,
            "GET /v1/admin/held/teams",
            "GET " + path,
            "POST " + path + "/release",
            "POST " + path + "/copy",
            "POST " + path + "/discard")) {
      var refusal = node.sendRequest(call, "", token);
      assertThat(refusal.statusCode()).as(call).isEqualTo(403);
      assertThat(refusal.body()).contains("the membership of user " + user + " is revoked");
    }
    String batch = "{'requests':[{'method':'POST','path':'" + path + "/discard'}]}";
    assertThat(
            node.callSuccessfully("POST /v1/admin/batch", batch, token)
                .at("/responses/0/status")
                .asInt())
        .isEqualTo(403);
    node.callAsAdmin("PUT /v1/admin/teams/" + patient.id + "/members/" + user, "");
    assertThat(listKeys("team=" + patient.id, token)).containsExactly("k");
    node.callSuccessfully("GET " + path, "", token);
  }

  @Test
  void revokeEndsTheScopeDuringASuspensionAndBeforeItsGrant() throws Exception {
    TestPatient patient = createConflict();
    String members = " /v1/admin/teams/" + patient.id + "/members/";

    node.callAsAdmin("PUT /v1/admin/users/suspended/suspension", "");
    node.callAsAdmin("PUT" + members + "suspended", "");
    node.callAsAdmin("DELETE" + members + "suspended", "");
    node.callAsAdmin("DELETE /v1/admin/users/suspended/suspension", "");
    node.callAsAdmin("DELETE" + members + "overtaken", "{'sourceVersion':2}");
    node.callAsAdmin("PUT" + members + "overtaken", "{'sourceVersion':1}");

    for (String user : List.of("suspended", "overtaken")) {
      String token = node.createAdminToken(user, "review:" + patient.id);
      String read = "GET /v1/admin/patients/" + patient.id + "/held/k";
      assertThat(node.sendRequest(read, "", token).statusCode()).as(user).isEqualTo(403);
      node.callAsAdmin("PUT" + members + user, "{'sourceVersion':3}");
      node.callSuccessfully(read, "", token);
    }
  }

  @Test
  void revokeEndsOnlyTheScopeOfItsTeam() throws Exception {
    TestPatient lost = createConflict();
    TestPatient kept = createConflict();
    String token =
        node.createAdminToken(lost.id + "-colleague", "review:" + lost.id + " review:" + kept.id);
    String read = "GET /v1/admin/patients/%s/held/k";

    lost.revokeMembership("colleague");

    assertThat(node.sendRequest(read.formatted(lost.id), "", token).statusCode()).isEqualTo(404);
    assertThat(node.sendRequest("GET /v1/admin/held?team=" + lost.id, "", token).statusCode())
        .isEqualTo(403);
    assertThat(listKeys("patient=" + lost.id, token)).isEmpty();
    assertThat(
            node.callSuccessfully("GET /v1/admin/held/teams", "", token).findValuesAsText("team"))
        .containsExactly(kept.id);
    assertThat(node.callSuccessfully("GET /v1/admin/session", "", token).get("reviewTeams"))
        .map(JsonNode::asText)
        .containsExactly(kept.id);
    node.callSuccessfully(read.formatted(kept.id), "", token);
  }

  @Test
  void repeatAfterARevokeGetsItsResultAndDecidesNothing() throws Exception {
    TestPatient patient = createConflict();
    patient.push("nurse", "other", "", "{'op':'update','record':'missing'}");
    String token = node.createAdminToken(patient.id + "-colleague", "review:" + patient.id);
    String prefix = "POST /v1/admin/patients/" + patient.id + "/held/";
    Map<String, String> discardKey = Map.of("Idempotency-Key", "discard");
    Map<String, String> releaseKey = Map.of("Idempotency-Key", "release");
    assertThat(node.sendRequest(prefix + "other/discard", "", token, discardKey).statusCode())
        .isEqualTo(200);
    assertThat(node.sendRequest(prefix + "k/release", "", token, releaseKey).statusCode())
        .isEqualTo(409);

    patient.revokeMembership("colleague");

    assertThat(node.sendRequest(prefix + "other/discard", "", token, discardKey).statusCode())
        .isEqualTo(200);
    assertThat(node.sendRequest(prefix + "k/release", "", token, releaseKey).statusCode())
        .isEqualTo(404);
  }

  @Test
  void reviewFollowsThePatientAndStaysAfterADischarge() throws Exception {
    TestPatient patient = createConflict();
    TestPatient next = new TestPatient(node);
    String formerToken = node.createAdminToken("review:" + patient.id);
    String token = node.createAdminToken("review:" + next.id);
    String path = "/v1/admin/patients/" + patient.id + "/held/k";

    patient.callAsAdmin("PUT", "/teams", "{'teams':['" + next.id + "']}");
    patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");

    assertThat(node.sendRequest("GET " + path, "", formerToken).statusCode()).isEqualTo(404);
    assertThat(listKeys("team=" + patient.id, formerToken)).isEmpty();
    assertThat(listKeys("team=" + next.id, token)).containsExactly("k");
    node.callSuccessfully("GET " + path, "", token);
    node.callSuccessfully(
        "POST " + path + "/release", "{'onConflict':'overwrite','version':1}", token);
    assertThat(patient.readNotes()).containsExactly("offline");
  }

  @Test
  void queueHasCountsAndFilters() throws Exception {
    TestPatient patient = createConflict();
    patient.push("colleague", "missing", "", "{'op':'update','record':'missing'}");
    String token = node.createAdminToken("review:" + patient.id);
    String team = "team=" + patient.id;

    JsonNode queue = node.callSuccessfully("GET /v1/admin/held/teams", "", token).at("/teams/0");
    assertThat(queue.get("count").asInt()).isEqualTo(2);
    assertThat(queue.get("oldestHeldAt"))
        .isEqualTo(patient.callAsAdmin("GET", "/held/k", "").get("heldAt"));
    assertThat(
            listKeys(team + "&search=" + patient.id.substring(3).toUpperCase(Locale.ROOT), token))
        .containsExactly("k", "missing");
    assertThat(listKeys(team + "&search=x", token)).isEmpty();
    assertThat(listKeys(team + "&reason=conflict", token)).containsExactly("k");
    assertThat(listKeys(team + "&user=" + patient.id + "-colleague", token))
        .containsExactly("missing");
    assertThat(node.sendRequest("GET /v1/admin/held?reason=purged&" + team, "", token).body())
        .contains("reason must be one of");
  }

  @Test
  void sharedPatientCountsInEachTeamAndOnceInTheTotal() throws Exception {
    TestPatient patient = createConflict();
    TestPatient other = createConflict();
    patient.callAsAdmin("PUT", "/teams", "{'teams':['%s','%s']}".formatted(patient.id, other.id));

    JsonNode summary =
        node.callSuccessfully(
            "GET /v1/admin/held/teams",
            "",
            node.createAdminToken("review:" + patient.id + " review:" + other.id));
    assertThat(summary.findValuesAsText("count")).containsExactlyInAnyOrder("1", "2");
    assertThat(summary.get("total").asInt()).isEqualTo(2);
  }

  @Test
  void batchDecidesForSeveralPatients() throws Exception {
    List<TestPatient> patients = List.of(createConflict(), createConflict(), createConflict());
    String token =
        node.createAdminToken("review:" + patients.get(0).id + " review:" + patients.get(1).id);
    List<String> calls =
        patients.stream()
            .map(
                patient ->
                    "{'method':'POST','path':'/v1/admin/patients/%s/held/release','body':{'keys':['k'],'onConflict':'overwrite','version':1}}"
                        .formatted(patient.id))
            .toList();

    assertThat(
            node.callSuccessfully("POST /v1/admin/batch", "{'requests':" + calls + "}", token)
                .get("responses"))
        .extracting(response -> response.get("status").asInt())
        .containsExactly(200, 200, 404);
  }

  @Test
  void onlyTheAuthorSeesTheConflictAndWithdraws() throws Exception {
    TestPatient patient = createConflict();
    String path = "/v1/patients/" + patient.id + "/held";
    String author = node.createDeviceToken(patient.id + "-nurse", "tablet");
    String teammate = node.createDeviceToken(patient.id + "-colleague", "tablet");

    assertThat(
            node.callSuccessfully("GET " + path, "", author)
                .at("/held/0/conflicts/0/field")
                .asText())
        .isEqualTo("note");
    assertThat(node.callSuccessfully("GET " + path, "", teammate).toString())
        .contains(patient.id + "-nurse")
        .doesNotContain("offline", "note", "chart");
    assertThat(
            node.sendRequest("POST " + path + "/withdraw", "{'keys':['k']}", teammate).statusCode())
        .isEqualTo(404);

    node.callSuccessfully("POST " + path + "/withdraw", "{'keys':['k']}", author);
    assertThat(node.callSuccessfully("GET " + path, "", teammate).get("count").asInt()).isZero();
    assertThat(patient.callAsAdmin("GET", "/held/k", "").get("discardedBy").asText())
        .isEqualTo(patient.id + "-nurse");
  }

  @Test
  void tabletWithoutThePatientIsRefused() throws Exception {
    TestPatient patient = createConflict();
    patient.revokeMembership("nurse");
    node.callAsAdmin("DELETE /v1/admin/users/" + patient.id + "-colleague/devices/tablet", "");

    for (String role : List.of("nurse", "colleague", "stranger")) {
      String token = node.createDeviceToken(patient.id + "-" + role, "tablet");
      String path = "/v1/patients/" + patient.id + "/held";
      assertThat(node.sendRequest("GET " + path, "", token).statusCode()).isEqualTo(403);
      assertThat(
              node.sendRequest("POST " + path + "/withdraw", "{'keys':['k']}", token).statusCode())
          .isEqualTo(403);
    }
  }

  /** Returns a patient at version 1, whose nurse's write {@code k} is held as a conflict. */
  private TestPatient createConflict() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    patient.push("colleague", "newer", "", SET_NOTE.formatted("newer"));
    patient.push("nurse", "k", "'baseVersion':0,", SET_NOTE.formatted("offline"));
    return patient;
  }

  private List<String> listKeys(String query, String token) throws Exception {
    return node.callSuccessfully("GET /v1/admin/held?" + query, "", token).findValuesAsText("key");
  }
}
