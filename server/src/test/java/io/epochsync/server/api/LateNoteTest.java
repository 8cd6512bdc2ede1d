package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Notes that a tablet wrote before it learned of the patient's removal, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LateNoteTest {
  private static final String VISIT = "{'op':'create','record':'visit','set':{'note':'late'}}";

  private final TestNode node;
  private TestPatient patient;
  private String nurse;

  /** From before the removal. */
  private String cursor;

  LateNoteTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @BeforeEach
  void reassignPatient() throws Exception {
    patient = new TestPatient(node);
    patient.importChart();
    nurse = patient.id + "-nurse";
    cursor = pullCursor(nurse, "tablet");
    assertThat(callSetting("PUT").get("changed").asBoolean()).isTrue();
    patient.callAsAdmin("PUT", "/teams", "{'teams':['" + new TestPatient(node).id + "']}");
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void newRecordIsAppliedOnceAndAudited() throws Exception {
    assertThat(pushOperations("a", cursor, VISIT)).isEqualTo("applied");
    assertThat(pushOperations("a", cursor, VISIT)).isEqualTo("applied");

    assertThat(patient.readNotes()).containsExactly("imported", "late");
    JsonNode events =
        node.callAsAdmin("GET /v1/admin/audit?patient=" + patient.id, "").get("events");
    assertThat(events)
        .filteredOn(event -> event.get("action").asText().equals("late_note_accepted"))
        .extracting(
            event -> event.get("actor").asText() + event.get("key").asText() + event.get("records"))
        .containsExactly(nurse + "a[\"visit\"]");
  }

  @Test
  void notesOfTwoTeamsInOnePushAreAppliedAndAuditedForTheirTeams() throws Exception {
    String otherTeam = new TestPatient(node).id;
    node.callAsAdmin("PUT /v1/admin/teams/" + otherTeam + "/members/" + nurse, "");
    node.callAsAdmin("PUT /v1/admin/teams/" + otherTeam + "/late-notes", "");
    patient.callAsAdmin("PUT", "/teams", "{'teams':['" + otherTeam + "']}");
    String token = node.createDeviceToken(nurse, "tablet");
    String otherCursor =
        node.callSuccessfully("POST /v1/teams/" + otherTeam + "/pull", "", token)
            .get("cursor")
            .asText();
    patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");
    List<String> notes =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    patient.formatMutation(
                        "k" + index,
                        "'baseVersion':0,'after':[],'history':" + index % 2 + ",",
                        "{'op':'create','record':'visit-" + index + "'}"))
            .toList();
    String body =
        "{'histories':[{'team':'%s','cursor':'%s'},{'team':'%s','cursor':'%s'}],'mutations':%s}"
            .formatted(patient.id, cursor, otherTeam, otherCursor, notes);

    assertThat(node.callSuccessfully("POST /v1/push", body, token).findValuesAsText("status"))
        .containsExactly("applied", "applied", "applied");
    assertThat(node.callAsAdmin("GET /v1/admin/audit?patient=" + patient.id, "").get("events"))
        .filteredOn(event -> event.get("action").asText().equals("late_note_accepted"))
        .extracting(event -> event.at("/teams/0").asText())
        .containsExactly(patient.id, otherTeam, patient.id);
  }

  @Test
  void changeOfAnExistingRecordIsHeld() throws Exception {
    for (String kind : List.of("create", "update", "delete")) {
      assertThat(pushOperations(kind, cursor, VISIT, "{'op':'" + kind + "','record':'chart'}"))
          .isEqualTo("access_revoked");
    }
  }

  @Test
  void cursorMustBeTheTabletsOwnFromBeforeTheRemoval() throws Exception {
    assertThat(pushOperations("later", pullCursor(nurse, "tablet"), VISIT))
        .isEqualTo("access_revoked");
    patient.callAsAdmin("PUT", "/teams", "{'teams':['" + patient.id + "']}");
    String ofPhone = pullCursor(nurse, "phone");
    String ofColleague = pullCursor(patient.id + "-colleague", "tablet");
    patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");

    assertThat(pushOperations("phone", ofPhone, VISIT)).isEqualTo("access_revoked");
    assertThat(pushOperations("colleague", ofColleague, VISIT)).isEqualTo("access_revoked");
    assertThat(pushOperations("own", cursor, VISIT)).isEqualTo("applied");
  }

  @Test
  void revokedUserNeverQualifiesAlsoAfterANewGrant() throws Exception {
    patient.revokeMembership("nurse");
    assertThat(pushOperations("a", cursor, VISIT)).isEqualTo("access_revoked");

    node.callAsAdmin("PUT /v1/admin/teams/" + patient.id + "/members/" + nurse, "");
    assertThat(pushOperations("b", cursor, VISIT)).isEqualTo("access_revoked");
  }

  @Test
  void revokedDeviceNeverQualifies() throws Exception {
    node.callAsAdmin("DELETE /v1/admin/users/" + nurse + "/devices/tablet", "");
    assertThat(pushOperations("a", cursor, VISIT)).isEqualTo("device_revoked");
  }

  @Test
  void teamWithoutTheSettingHoldsTheNote() throws Exception {
    callSetting("DELETE");
    assertThat(callSetting("GET").get("isEnabled").asBoolean()).isFalse();
    assertThat(pushOperations("a", cursor, VISIT)).isEqualTo("access_revoked");
  }

  private JsonNode callSetting(String method) throws Exception {
    return node.callAsAdmin(method + " /v1/admin/teams/" + patient.id + "/late-notes", "");
  }

  private String pullCursor(String user, String device) throws Exception {
    return node.callSuccessfully(
            "POST /v1/teams/" + patient.id + "/pull", "", node.createDeviceToken(user, device))
        .get("cursor")
        .asText();
  }

  /** Returns the reason of the result, or else its status. */
  private String pushOperations(String key, String formCursor, String... operations)
      throws Exception {
    String body =
        "{'histories':[{'team':'%s','cursor':'%s'}],'mutations':[%s]}"
            .formatted(
                patient.id,
                formCursor,
                patient.formatMutation(key, "'baseVersion':0,'history':0,'after':[],", operations));
    JsonNode result =
        node.callSuccessfully("POST /v1/push", body, node.createDeviceToken(nurse, "tablet"))
            .at("/results/0");
    return result.path("reason").asText(result.get("status").asText());
  }
}
