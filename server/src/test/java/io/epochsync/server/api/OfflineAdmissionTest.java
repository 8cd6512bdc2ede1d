package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mutations with {@code createPatient} whose author cannot create the patient, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OfflineAdmissionTest {
  private static final String CREATE = "'createPatient':true,";
  private static final String UNSEEN = CREATE + "'baseVersion':0,";
  private static final String CHART = "{'op':'create','record':'chart','set':{'note':'allergy'}}";
  private static final String VISIT = "{'op':'create','record':'visit','set':{'note':'seen'}}";

  private final TestNode node;

  OfflineAdmissionTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    node.callAsAdmin("PUT /v1/admin/teams/other", "");
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @ParameterizedTest
  @CsvSource({
    "teams/ID/members/ID-nurse, access_revoked",
    "users/ID-nurse/devices/tablet, device_revoked"
  })
  void patientIsHeldWithItsNotesUntilAReleaseAdmitsIt(String revokedPath, String reason)
      throws Exception {
    TestPatient patient = new TestPatient(node);
    node.callAsAdmin("DELETE /v1/admin/" + revokedPath.replace("ID", patient.id), "");
    patient.push("nurse", "chart", CREATE, CHART);
    patient.push("nurse", "visit", "", VISIT);
    JsonNode listing = node.callAsAdmin("GET /v1/admin/held?team=" + patient.id, "");
    assertThat(listing.findValuesAsText("reason")).containsExactly(reason, reason);
    assertThat(patient.callAsAdmin("GET", "/held/visit", "").get("admissionTeam").asText())
        .isEqualTo(patient.id);
    assertThat(
            patient
                .sendAsAdmin(
                    "POST", "/held/chart/release", "{'onConflict':'overwrite','version':9}")
                .statusCode())
        .isEqualTo(409);
    assertThat(patient.pullTeam().findValuesAsText("patient")).isEmpty();
    patient.callAsAdmin("POST", "/held/release", "{'keys':['chart','visit']}");
    assertThat(patient.pullTeam().findValuesAsText("note"))
        .containsExactlyInAnyOrder("allergy", "seen");
  }

  @Test
  void memberCanStillCreateThePatient() throws Exception {
    TestPatient patient = holdAdmission();
    assertThat(patient.push("colleague", "visit", CREATE, VISIT).get("status").asText())
        .isEqualTo("applied");
    assertThat(patient.pullTeam().findValuesAsText("note")).containsExactly("seen");
    assertThat(patient.callAsAdmin("GET", "/held/chart", "").has("admissionTeam")).isFalse();
  }

  @Test
  void importCanStillCreateThePatient() throws Exception {
    TestPatient patient = holdAdmission();
    patient.importChart();
    assertThat(patient.pullTeam().findValuesAsText("note")).containsExactly("imported");
  }

  @ParameterizedTest
  @CsvSource({"[]", "[\"other\"]"})
  void releaseKeepsAnAssignmentThatWasMadeMeanwhile(String teams) throws Exception {
    TestPatient patient = holdAdmission();
    patient.callAsAdmin("PUT", "/teams", "{'teams':" + teams + "}");
    patient.callAsAdmin("POST", "/held/chart/release", "");
    assertThat(patient.callAsAdmin("GET", "", "").get("teams").toString()).isEqualTo(teams);
  }

  @ParameterizedTest
  @CsvSource({"[]", "[\"other\"]"})
  void admissionOfAnExistingPatientIsHeldAndGrantsNoAccess(String teams) throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.callAsAdmin("PUT", "/teams", "{'teams':" + teams + "}");
    assertThat(patient.push("nurse", "chart", CREATE, CHART).get("reason").asText())
        .isEqualTo("access_revoked");
    assertThat(patient.push("nurse", "visit", CREATE, VISIT).get("reason").asText())
        .isEqualTo("access_revoked");
    patient.callAsAdmin("POST", "/held/chart/release", "");
    assertThat(patient.callAsAdmin("GET", "", "").get("teams").toString()).isEqualTo(teams);
  }

  @Test
  void admissionConflictsWithImportedValues() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();

    assertThat(patient.push("nurse", "chart", UNSEEN, CHART).path("reason").asText())
        .isEqualTo("conflict");
    assertThat(
            patient
                .push("nurse", "delete", UNSEEN + "'after':[],", "{'op':'delete','record':'chart'}")
                .path("reason")
                .asText())
        .isEqualTo("conflict");
    assertThat(patient.callAsAdmin("GET", "/held/chart", "").get("baseVersion").asLong()).isZero();
    assertThat(patient.sendAsAdmin("POST", "/held/chart/release", "").statusCode()).isEqualTo(409);

    patient.callAsAdmin("POST", "/held/chart/release", "{'version':0,'onConflict':'overwrite'}");
    assertThat(patient.readNotes()).containsExactly("allergy");
  }

  @Test
  void admissionOfAnImportedPatientMayAddAndAmendRecords() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();

    patient.push("nurse", "visit", UNSEEN, VISIT);
    patient.push("nurse", "amendment", UNSEEN, VISIT.replace("seen", "amended"));

    assertThat(patient.readNotes()).containsExactly("imported", "amended");
  }

  @Test
  void noteMayPrecedeItsAdmissionInAPush() throws Exception {
    TestPatient patient = new TestPatient(node);
    JsonNode results =
        patient.pushMutations(
            "nurse",
            patient.formatMutation("visit", "", VISIT),
            patient.formatMutation("chart", CREATE, CHART));
    assertThat(results.findValuesAsText("status")).containsExactly("applied", "applied");
  }

  @Test
  void userWhoNeverHadTheTeamCreatesNothing() throws Exception {
    TestPatient patient = new TestPatient(node);
    assertThat(patient.push("stranger", "chart", CREATE, CHART).get("reason").asText())
        .isEqualTo("forbidden");
    assertThat(patient.sendAsAdmin("GET", "", "").statusCode()).isEqualTo(404);
  }

  @Test
  void purgeErasesAHeldAdmission() throws Exception {
    TestPatient patient = holdAdmission();
    patient.purge("'scope':'patient'");
    assertThat(node.callAsAdmin("GET /v1/admin/held?patient=" + patient.id, "").get("held"))
        .isEmpty();
    assertThat(patient.push("colleague", "visit", CREATE, VISIT).get("reason").asText())
        .isEqualTo("purged");
  }

  private TestPatient holdAdmission() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.revokeMembership("nurse");
    patient.push("nurse", "chart", CREATE, CHART);
    return patient;
  }
}
