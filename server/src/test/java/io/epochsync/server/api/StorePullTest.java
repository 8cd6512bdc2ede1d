package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.testing.Conditions;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What a pull says about its store, and what it gets without a token. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StorePullTest {
  private final TestNode node;

  StorePullTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void cursorAloneGetsRemovalsAndNoData() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    String cursor = pullAsNurse(patient, "{}").get("cursor").asText();
    patient.push("colleague", "k", "", "{'op':'create','record':'visit','set':{'note':'secret'}}");
    assertThat(pullWithoutToken(patient, "nurse", cursor).statusCode()).isEqualTo(401);

    patient.purge("'scope':'records','records':['chart']");
    assertThat(pullWithoutToken(patient, "colleague", cursor).statusCode()).isEqualTo(401);
    JsonNode page = TestNode.parseJson(pullWithoutToken(patient, "nurse", cursor));
    assertThat(page.findValuesAsText("type")).containsExactly("remove");
    cursor = page.get("cursor").asText();
    assertThat(pullWithoutToken(patient, "nurse", cursor).statusCode()).isEqualTo(401);

    node.callAsAdmin("DELETE /v1/admin/users/" + patient.id + "-nurse/devices/tablet", "");
    assertThat(pullWithoutToken(patient, "nurse", cursor).body()).contains("device_revoked");
  }

  @Test
  void formerMemberWithoutTokenGetsTheRevocationOfItsDevice() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    String cursor = pullAsNurse(patient, "{}").get("cursor").asText();
    String userPath = " /v1/admin/users/" + patient.id + "-nurse";
    node.callAsAdmin("PUT" + userPath + "/suspension", "");
    assertThat(pullWithoutToken(patient, "nurse", cursor).body()).contains("membership_revoked");

    node.callAsAdmin("DELETE" + userPath + "/devices/tablet", "");

    assertThat(pullWithoutToken(patient, "nurse", cursor).body()).contains("device_revoked");
  }

  @Test
  void cursorOfARevokedDeviceGetsNoRemovalsUnderAnotherDeviceId() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    String cursor = pullAsNurse(patient, "{}").get("cursor").asText();
    node.callAsAdmin("DELETE /v1/admin/users/" + patient.id + "-nurse/devices/tablet", "");
    patient.purge("'scope':'records','records':['chart']");

    HttpResponse<String> response = pullWithoutToken(patient, "nurse", "phone", cursor);
    assertThat(response.statusCode()).isEqualTo(401);
    assertThat(response.body()).contains("a cursor that names device phone");
  }

  @Test
  void cursorOfAnEarlierReleaseNeedsATokenOnceItsUserHasARevokedDevice() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    String cursor = removeIssuer(patient, pullAsNurse(patient, "{}").get("cursor").asText());
    patient.purge("'scope':'records','records':['chart']");
    JsonNode page = TestNode.parseJson(pullWithoutToken(patient, "nurse", "phone", cursor));
    assertThat(page.findValuesAsText("record")).containsExactly("chart");

    node.callAsAdmin("DELETE /v1/admin/users/" + patient.id + "-nurse/devices/tablet", "");
    patient.purge("'scope':'records','records':['visit']");

    for (String text : List.of(cursor, page.get("cursor").asText())) {
      assertThat(pullWithoutToken(patient, "nurse", "phone", text).statusCode()).isEqualTo(401);
      assertThat(
              TestNode.parseJson(pullWithoutToken(patient, "nurse", text))
                  .findValuesAsText("reason"))
          .containsExactly("device_revoked");
    }
  }

  @Test
  void listingShowsEachStoreWithItsClient() throws Exception {
    TestPatient patient = new TestPatient(node);
    pullAsNurse(patient, "{\"store\":\"a\"}");
    pullAsNurse(patient, "{\"store\":\"b\"}");
    String listing = "GET /v1/admin/teams/" + patient.id + "/devices";
    Conditions.waitUntil(
        "both pulls are recorded", () -> node.callAsAdmin(listing, "").get("devices").size() == 2);

    String next = node.callAsAdmin(listing + "?limit=1", "").get("next").asText();
    JsonNode rest = node.callAsAdmin(listing + "?after=" + next, "");
    assertThat(rest.findValuesAsText("store")).containsExactly("b");
    assertThat(rest.findValuesAsText("client")).containsExactly("java/9.9");
  }

  /** Returns {@code text} without the members that release 0.2.0 lacked. */
  private String removeIssuer(TestPatient patient, String text) throws Exception {
    ClusterManifest manifest = node.readManifest();
    Cursor cursor = CursorCodec.decodeUnverified(text);
    return new CursorCodec(manifest.dataId(), manifest::cursorKeys)
        .encode(
            new Cursor(
                cursor.timeline(),
                cursor.membershipEpoch(),
                cursor.accessEpoch(),
                cursor.gainEpoch(),
                cursor.offset(),
                cursor.horizon(),
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null),
            patient.id,
            patient.id + "-nurse");
  }

  private JsonNode pullAsNurse(TestPatient patient, String body) throws Exception {
    return TestNode.parseJson(
        node.sendRequest(
            "POST /v1/teams/" + patient.id + "/pull",
            body,
            node.createDeviceToken(patient.id + "-nurse", "tablet"),
            Map.of("Epochsync-Client", "java/9.9")));
  }

  private HttpResponse<String> pullWithoutToken(TestPatient patient, String role, String cursor)
      throws Exception {
    return pullWithoutToken(patient, role, "tablet", cursor);
  }

  private HttpResponse<String> pullWithoutToken(
      TestPatient patient, String role, String device, String cursor) throws Exception {
    String body =
        "{'cursor':'%s','user':'%s-%s','device':'%s','waitSeconds':60}"
            .formatted(cursor, patient.id, role, device);
    return node.sendRequest(
        "POST /v1/teams/" + patient.id + "/pull", body.replace('\'', '"'), null);
  }
}
