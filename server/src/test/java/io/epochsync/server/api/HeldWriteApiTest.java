package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Conflicts, the calls on held writes and the status of writes, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HeldWriteApiTest {
  private static final String VISIT = "{'op':'create','record':'visit','set':{'note':'seen'}}";

  private final TestNode node;

  HeldWriteApiTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void conflictIsHeldUnlessTheMutationAsksToOverwrite() throws Exception {
    TestPatient patient = createChangedPatient();
    assertThat(
            patient
                .push("nurse", "held", "'baseVersion':0,", setNote("old"))
                .get("reason")
                .asText())
        .isEqualTo("conflict");
    assertJson(
        patient
            .push(
                "nurse",
                "applied",
                "'baseVersion':0,'onConflict':'overwrite',",
                "{'op':'delete','record':'chart'}")
            .get("conflicts"),
        "[{'record':'chart'}]");
  }

  @Test
  void heldWriteShowsTheCurrentValuesAndConflicts() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.push("nurse", "k", "'baseVersion':0,", VISIT, setNote("old"));
    JsonNode write = patient.callAsAdmin("GET", "/held/k", "");
    assertThat(write.get("baseVersion").asInt()).isZero();
    assertThat(write.get("version").asInt()).isOne();
    JsonNode conflict = write.at("/group/0/conflicts/0");
    assertThat(conflict.get("field").asText()).isEqualTo("note");
    assertThat(conflict.get("user").asText()).isEqualTo(patient.id + "-colleague");
    assertThat(conflict.has("changedAt")).isTrue();
    assertJson(
        write.get("records"),
        "[{'record':'chart','current':{'note':'newer'},'result':{'note':'old'}},"
            + "{'record':'visit','current':null,'result':{'note':'seen'}}]");
    assertThat(patient.sendAsAdmin("GET", "/held/unknown", "").statusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource({"ID, 2, applied", "lost-team, 0, applied", "lost-team, 1, base_lost"})
  void baseVersionIsLostIfTheTeamOfItsHistoryIsLost(String team, int baseVersion, String expected)
      throws Exception {
    TestPatient patient = createChangedPatient();
    String cursor = patient.pullTeam().get("cursor").asText();
    patient.push("colleague", "later", "", setNote("later"));
    String body =
        "{'histories':[{'team':'%s','cursor':'%s'}],'mutations':[%s]}"
            .formatted(
                team.replace("ID", patient.id),
                cursor,
                patient.formatMutation(
                    "k", "'history':0,'baseVersion':" + baseVersion + ",", VISIT));

    assertThat(
            node.callSuccessfully(
                    "POST /v1/push", body, node.createDeviceToken(patient.id + "-nurse", "tablet"))
                .toString())
        .contains(expected);
  }

  @Test
  void groupIsReleasedOrCopiedOnlyAsAWhole() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.push("nurse", "a", "'baseVersion':0,'after':[],", setNote("a"));
    patient.push(
        "nurse",
        "b",
        "'baseVersion':0,'after':[{'key':'a','fields':{'chart':['note']}}],",
        setNote("b"));
    patient.push(
        "nurse",
        "c",
        "'baseVersion':0,'after':[{'key':'b','fields':{'chart':['note']}}],",
        setNote("c"));

    JsonNode problem = TestNode.parseJson(patient.sendAsAdmin("POST", "/held/a/release", ""));
    assertThat(problem.get("code").asText()).isEqualTo("incomplete_group");
    assertJson(problem.get("missingKeys"), "['b','c']");
    patient.callAsAdmin("POST", "/held/discard", "{'keys':['a']}");
    assertThat(patient.callAsAdmin("GET", "/held/c", "").findValuesAsText("action"))
        .containsExactly("copy", "copy");
    String body = "{'keys':['b','c'],'onConflict':'overwrite','version':1}";
    assertThat(patient.sendAsAdmin("POST", "/held/release", body).body())
        .contains("copy or discard it");
    patient.callAsAdmin("POST", "/held/copy", body);
    assertThat(patient.readNotes()).containsExactly("c");
  }

  @Test
  void discardedWriteIsListedAndReadableUntilItIsPurgedByItsKey() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.push("nurse", "k", "'baseVersion':0,", setNote("discarded text"));
    String purge = "{'scope':'write','patient':'" + patient.id + "','key':'k'}";
    String listing = "GET /v1/admin/held?patient=" + patient.id;
    assertThat(
            node.sendRequest(
                    "POST /v1/admin/purges",
                    purge.replace('\'', '"'),
                    node.createAdminToken("admin"))
                .statusCode())
        .isEqualTo(409);

    patient.callAsAdmin("POST", "/held/k/discard", "");
    assertThat(node.callAsAdmin(listing, "").get("held")).isEmpty();
    assertThat(node.callAsAdmin(listing + "&status=discarded", "").findValuesAsText("key"))
        .containsExactly("k");
    assertThat(patient.callAsAdmin("GET", "/held/k", "").findValuesAsText("note"))
        .containsExactly("discarded text");

    String id = node.callAsAdmin("POST /v1/admin/purges", purge).get("purge").asText();
    assertThat(node.callAsAdmin("GET /v1/admin/purges/" + id, "").get("key").asText())
        .isEqualTo("k");
    assertThat(patient.sendAsAdmin("GET", "/held/k", "").statusCode()).isEqualTo(404);
    assertThat(node.callAsAdmin(listing + "&status=discarded", "").get("held")).isEmpty();
    assertThat(patient.callAsAdmin("GET", "", "").get("version").asInt()).isOne();
    assertThat(patient.readStatuses("nurse", "['chart']", "k").get(0))
        .hasToString("{\"key\":\"k\",\"status\":\"rejected\",\"reason\":\"write_purged\"}");
    assertThat(
            patient
                .push("nurse", "k", "'baseVersion':0,", setNote("discarded text"))
                .findValuesAsText("reason"))
        .containsExactly("write_purged");
  }

  @Test
  void importFillsAPatientWhoseRecordsWerePurgedWithoutThem() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.purge("'scope':'records','records':['chart']");
    String line =
        "{'patient':'%1$s','teams':['%1$s'],'records':[{'record':'chart','fields':{'note':'purged'}},{'record':'intake','fields':{'note':'new'}}]}"
            .formatted(patient.id);

    assertThat(node.callAsAdmin("POST /v1/admin/import", line).get("filled").asInt()).isOne();
    assertThat(patient.readNotes()).containsExactly("new");
  }

  @Test
  void releaseDoesNotUndoACorrectionUnreviewed() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.push("nurse", "k", "'baseVersion':0,", setNote("100 mg"), VISIT);
    patient.push("nurse", "correction", "'baseVersion':1,'after':[],", setNote("10 mg"));
    String decision = "{'onConflict':'overwrite','version':";
    for (String body : List.of("", "{'version':2}", decision + "1}")) {
      HttpResponse<String> refusal = patient.sendAsAdmin("POST", "/held/k/release", body);
      assertThat(refusal.statusCode()).as(body).isEqualTo(409);
      JsonNode problem = TestNode.parseJson(refusal);
      assertThat(problem.get("version").asInt()).isEqualTo(2);
      assertJson(problem.get("conflicts"), "[{'key':'k','record':'chart','field':'note'}]");
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              patient
                  .callAsAdmin("POST", "/held/k/release", decision + "2}")
                  .get("version")
                  .asInt())
          .isEqualTo(3);
    }
    assertThat(patient.readNotes()).containsExactlyInAnyOrder("100 mg", "seen");
  }

  @Test
  void writesAreListedAndReleasedTogetherInOrderOfArrival() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.revokeMembership("nurse");
    for (String key : List.of("c", "a", "b")) {
      patient.push("nurse", key, "'baseVersion':1,", setNote(key));
    }
    List<String> keys = new ArrayList<>();
    String listing = "GET /v1/admin/held?limit=1&patient=" + patient.id;
    for (JsonNode page = node.callAsAdmin(listing, "");
        ;
        page = node.callAsAdmin(listing + "&after=" + page.get("next").asText(), "")) {
      keys.addAll(page.findValuesAsText("key"));
      if (page.get("next").isNull()) {
        break;
      }
    }
    assertThat(keys).containsExactly("c", "a", "b");
    assertThat(
            patient.sendAsAdmin("POST", "/held/release", "{'keys':['a','unknown']}").statusCode())
        .isEqualTo(404);
    assertThat(
            patient
                .callAsAdmin("POST", "/held/release", "{'keys':['a','b','c']}")
                .findValuesAsText("version"))
        .containsExactly("3", "4", "2");
    assertThat(patient.readNotes()).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      /held/k/release | {'onConflict':'overwrite'} | 400 | version is required
      /held/k/release | {'onConflict':'keep'} | 400 | onConflict must be
      /held/k/release | {'onConflict':'overwrite','version':9} | 409 | version is above
      /held/release | {'keys':[]} | 400 | keys must have
      /held/k/copy | {} | 409 | cannot be copied
      """)
  void refusedReleaseChangesNothing(String path, String body, int status, String expectedDetail)
      throws Exception {
    TestPatient patient = createChangedPatient();
    patient.push("nurse", "k", "'baseVersion':0,", setNote("old"), VISIT);
    HttpResponse<String> response = patient.sendAsAdmin("POST", path, body);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.body()).contains(expectedDetail);
    assertThat(patient.readNotes()).containsExactly("newer");
  }

  @Test
  void mutationLosesOnlyItsOperationsOnPurgedRecords() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.purge("'scope':'records','records':['chart']");
    assertJson(
        patient.push("nurse", "k", "", setNote("erased"), VISIT),
        "{'key':'k','status':'held','reason':'record_purged','purgedRecords':['chart']}");
    patient.callAsAdmin("POST", "/held/k/release", "");
    assertThat(patient.readNotes()).containsExactly("seen");
  }

  @Test
  void formerMemberReadsTheOutcomesOfHeldWrites() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.revokeMembership("nurse");
    node.callAsAdmin("DELETE /v1/admin/users/" + patient.id + "-nurse/devices/tablet", "");
    for (String key : List.of("released", "discarded", "held")) {
      patient.push("nurse", key, "", VISIT);
    }
    patient.callAsAdmin("POST", "/held/released/release", "");
    patient.callAsAdmin("POST", "/held/discarded/discard", "");
    JsonNode statuses =
        patient.readStatuses("nurse", "[]", "released", "discarded", "held", "unsent");
    assertThat(statuses.findValuesAsText("status"))
        .containsExactly("applied", "rejected", "held", "unknown");
    assertThat(statuses.findValuesAsText("reason")).containsExactly("discarded", "device_revoked");
    assertThat(statuses.findValuesAsText("version")).containsExactly("2");
    assertJson(
        patient.readStatuses("stranger", "[]", "held"), "[{'key':'held','status':'unknown'}]");
  }

  @Test
  void statusTellsAPurgeOfRecordsFromAPurgeOfThePatient() throws Exception {
    TestPatient patient = createChangedPatient();
    patient.revokeMembership("nurse");
    patient.push("nurse", "k", "", setNote("erased"));
    patient.purge("'scope':'records','records':['chart']");
    assertJson(
        patient.readStatuses("nurse", "['visit','chart']", "unsent"),
        "[{'key':'unsent','status':'unknown','purgedRecords':['chart']}]");
    assertJson(
        patient.readStatuses("nurse", "null", "k"),
        "[{'key':'k','status':'rejected','reason':'purged','purgedRecords':['chart']}]");
    patient.purge("'scope':'patient'");
    assertJson(
        patient.readStatuses("nurse", "['chart']", "k"),
        "[{'key':'k','status':'rejected','reason':'purged'}]");
    assertJson(
        patient.readStatuses("stranger", "['chart']", "k"), "[{'key':'k','status':'unknown'}]");
  }

  /** Returns a patient whose note a colleague has set to "newer" at version 1. */
  private TestPatient createChangedPatient() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    patient.push("colleague", "newer", "", setNote("newer"));
    return patient;
  }

  private static String setNote(String note) {
    return "{'op':'update','record':'chart','set':{'note':'" + note + "'}}";
  }

  private static void assertJson(JsonNode actual, String expected) {
    assertThat(actual.toString()).isEqualTo(expected.replace('\'', '"'));
  }
}
