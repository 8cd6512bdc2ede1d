package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.directory.CallLedger;
import io.epochsync.protocol.Limits;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The headers and results of administrators' calls, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class AdminCallTest {
  private final TestNode node;

  AdminCallTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    node.createTeam("north", "nurse", "p0", "first");
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void repeatGetsTheOriginalResultAndAnotherRequestWithItsKeyIsRefused() throws Exception {
    String grant = "PUT teams/north/members/u1";
    String original = sendWithKey("grant", grant, "");
    assertThat(original).isEqualTo("{'changed':true,'isMember':true}");
    assertThat(sendCall(grant, "")).contains("'reason':'already_member'");
    sendCall("DELETE teams/north/members/u1", "");

    assertThat(sendWithKey("grant", grant, "")).isEqualTo(original);
    assertThat(sendWithKey("grant", grant, "{'sourceVersion':1}")).contains("'code':'key_reused'");
    assertThat(sendWithKey("grant", "PUT teams/north/members/u2", ""))
        .contains("'code':'key_reused'");
    assertThat(sendCall("DELETE teams/north/members/u1", ""))
        .isEqualTo("{'changed':false,'reason':'not_a_member','isMember':false}");
  }

  @Test
  void repeatedTeamCreationGetsTheOriginalResult() throws Exception {
    assertThat(sendWithKey("team", "PUT teams/south", "")).isEqualTo("{'changed':true}");
    assertThat(sendWithKey("team", "PUT teams/south", "")).isEqualTo("{'changed':true}");
    assertThat(sendCall("PUT teams/south", "")).contains("'reason':'already_exists'");
  }

  @Test
  void repeatedBatchDoesNotUndoALaterCall() throws Exception {
    String grant = "{'method':'PUT','path':'/v1/admin/teams/north/members/u3'}";
    String batch = "{'requests':" + List.of(grant, grant.replace("PUT", "DELETE"), grant) + "}";
    String original = sendWithKey("batch", "POST batch", batch);
    assertThat(original).doesNotContain("reason");
    assertThat(sendCall("DELETE teams/north/members/u3", "")).contains("'changed':true");

    assertThat(sendWithKey("batch", "POST batch", batch)).isEqualTo(original);
    assertThat(sendCall("GET teams/north/members", "")).doesNotContain("'u3'");
  }

  @Test
  void batchTakesEachCharacterOfAnIdentityLiterally() throws Exception {
    sendCall("PUT teams/identities", "");
    List<String> users = new ArrayList<>(List.of("-lee", "_lee"));
    for (char character : "._:@|+#=-".toCharArray()) {
      users.addAll(List.of("lee" + character, "lee" + character + "2"));
    }
    List<String> grants =
        users.stream()
            .map(
                user -> "{'method':'PUT','path':'/v1/admin/teams/identities/members/" + user + "'}")
            .toList();

    sendCall("POST batch", "{'requests':" + grants + "}");

    assertThat(
            node.callAsAdmin("GET /v1/admin/teams/identities/members", "").findValuesAsText("user"))
        .containsExactlyInAnyOrderElementsOf(users);
  }

  @Test
  void repeatedBatchDoesNotRunARefusedCallAfterItsSuccessor() throws Exception {
    String assignment =
        "{'method':'PUT','path':'/v1/admin/patients/moved/teams','body':{'teams':['%s']}}";
    String batch =
        "{'requests':" + List.of(assignment.formatted("late"), assignment.formatted("north")) + "}";
    assertThat(sendWithKey("refused", "POST batch", batch)).contains("'status':404");
    sendCall("PUT teams/late", "");

    assertThat(sendWithKey("refused", "POST batch", batch)).contains("'status':409");
    assertThat(sendCall("GET patients/moved", "")).contains("'teams':['north']");
  }

  @Test
  void dryRunHasTheResultOfThePurge() throws Exception {
    node.createTeam("north", "nurse", "dry", "text");
    String records = "{'scope':'records','patient':'dry','records':%s}";
    assertDryRun(records.formatted("['typo']"));
    assertDryRun(records.formatted("['typo']"));
    assertDryRun(records.formatted("['chart']"));
    assertDryRun(records.formatted("['chart','other']"));
    sendCall("PUT patients/dry/legal-hold", "");
    assertDryRun(records.formatted("['chart']"));
    assertDryRun("{'scope':'patient','patient':'dry'}");
    sendCall("DELETE patients/dry/legal-hold", "");
    for (String patient : List.of("dry", "dry", "never")) {
      assertDryRun("{'scope':'write','patient':'" + patient + "','key':'k'}");
      assertDryRun("{'scope':'patient','patient':'" + patient + "'}");
      assertDryRun(records.replace("dry", patient).formatted("['new']"));
    }
  }

  @Test
  void purgeOfAPurgedAndAMissingRecordIsAChange() throws Exception {
    node.createTeam("north", "nurse", "twice", "text");
    String purge = "{'scope':'records','patient':'twice','records':%s}";
    sendCall("POST purges", purge.formatted("['chart']"));

    assertThat(sendCall("POST purges", purge.formatted("['chart','offline']")))
        .contains("'changed':true", "'missingRecords':['offline']");
  }

  private void assertDryRun(String body) throws Exception {
    assertThat(sendCall("POST purges/dry-run", body))
        .as(body)
        .isEqualTo(
            sendCall("POST purges", body).replaceFirst("'purge':'[^']*','status':'fenced',", ""));
  }

  @Test
  void importReportsEachLineWhateverTheNumberOfUnknownTeams() throws Exception {
    StringBuilder body = new StringBuilder();
    for (int line = 0; line < 2_000; line++) {
      String prefix = "'t" + line + "-";
      List<String> teams = IntStream.range(0, 64).mapToObj(index -> prefix + index + "'").toList();
      body.append("{'patient':'p0','teams':").append(teams).append("}\n");
    }

    assertThat(node.callAsAdmin("POST /v1/admin/import", body.toString()).get("errors").size())
        .isEqualTo(2_000);
  }

  @Test
  void expiredOrMalformedHeaderHasNoEffect() throws Exception {
    String grant = "PUT teams/north/members/u4";
    assertThat(sendCall(grant, "", Map.of("Request-Expires", "2020-01-01T00:00:00Z")))
        .contains("'status':409,'code':'request_expired'", "'serverTime':");
    assertThat(sendCall(grant, "", Map.of("Request-Expires", "soon")))
        .contains("Request-Expires must be");
    assertThat(sendWithKey("a/1", grant, "")).contains("Idempotency-Key must be");
    assertThat(sendCall(grant, "")).contains("'changed':true");
  }

  @Test
  void assignmentSaysWhetherItCreatedThePatient() throws Exception {
    String assign = "PUT patients/p1/teams";
    assertThat(sendCall(assign, "{'teams':['north'],'sourceVersion':5}"))
        .contains("'changed':true,'created':true");
    assertThat(sendCall(assign, "{'teams':['north']}"))
        .contains("'reason':'already_assigned','created':false");
    assertThat(sendCall(assign, "{'teams':[],'sourceVersion':4}"))
        .contains("'reason':'outdated_source_version'", "'teams':['north']");
    assertThat(sendCall(assign, "{'teams':[],'sourceVersion':5}"))
        .contains("'changed':true,'created':false", "'teams':[]");
  }

  @Test
  void deviceIsSeenFromItsFirstPullAndAfterItsRemoval() throws Exception {
    String token = node.createDeviceToken("nurse", "tablet");
    String pull = "POST /v1/teams/north/pull";
    String cursor = node.callSuccessfully(pull, "", token).get("cursor").asText();
    sendCall("DELETE teams/north/members/nurse", "");
    node.callSuccessfully(pull, "{'cursor':'" + cursor + "'}", token);

    assertThat(sendCall("DELETE users/nurse/devices/tablet", ""))
        .isEqualTo("{'changed':true,'wasSeen':true}");
    assertThat(sendCall("DELETE users/nurse/devices/tablet", ""))
        .contains("'reason':'already_revoked'");
    assertThat(sendCall("DELETE users/nurse/devices/typo", "")).contains("'wasSeen':false");
  }

  @Test
  void purgeNamesMissingRecordsAndKeepsEachReference() throws Exception {
    String body = "{'scope':'records','patient':'p0','records':[%s],'reference':'%s'}";
    assertThat(sendCall("POST purges", body.formatted("'chrat'", "case-1")))
        .contains("'changed':true", "'missingRecords':['chrat']");
    assertThat(sendCall("POST purges", body.formatted("'chart'", "case-2")))
        .contains("'changed':true", "'missingRecords':[]");
    assertThat(sendCall("POST purges", body.formatted("'chart'", "case-3")))
        .contains("'reason':'already_purged'");
    assertThat(sendCall("GET purges", "")).contains("case-2", "case-3");
  }

  @Test
  void importFillsOnlyAPatientThatHasNeverHadARecord() throws Exception {
    String line =
        "{'patient':'%s','teams':['north'],'records':[{'record':'chart','fields':{'note':'%s'}}]}\n";
    String largeNote = "x".repeat(2 * Limits.MAX_MUTATION_BYTES);
    sendCall("PUT patients/empty/teams", "{'teams':['north']}");
    sendCall("POST import", line.formatted("deleted", "old"));
    node.callAsAdmin(
        "POST /v1/push",
        "{'mutations':[{'key':'k','patient':'deleted','operations':[{'op':'delete','record':'chart'}]}]}");
    String body =
        line.formatted("empty", largeNote)
            + line.formatted("deleted", "new")
            + line.formatted("unknown", "new");

    String original = sendWithKey("import", "POST import", body);
    assertThat(original)
        .contains(
            "'created':1,'filled':1,'filledLines':[1],'existing':1,'skipped':[{'line':2,'patient':'deleted','reason':'already_exists'}]");
    assertThat(sendWithKey("import", "POST import", body)).isEqualTo(original);
    assertThat(sendCall("POST import", body)).contains("'changed':false", "'existing':3");
    assertThat(sendCall("GET patients/empty", "")).contains(largeNote);
    assertThat(sendCall("GET patients/deleted", "")).contains("'records':[]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'records':[{'record':'chart','fields':{}}]"})
  void importHasMoreLinesForOnePatientThanItStoresResults(String records) throws Exception {
    int lineCount = CallLedger.MAX_TARGET_OPERATIONS + 3_000;
    String body = ("{'patient':'repeated','teams':['north']" + records + "}\n").repeat(lineCount);
    node.createTeam("north", "nurse", "repeated", "text");

    assertThat(sendWithKey("lines" + records.length(), "POST import", body))
        .contains("'existing':" + lineCount);
  }

  private String sendWithKey(String key, String methodAndPath, String body) throws Exception {
    return sendCall(methodAndPath, body, Map.of("Idempotency-Key", key));
  }

  private String sendCall(String methodAndPath, String body) throws Exception {
    return sendCall(methodAndPath, body, Map.of());
  }

  /** Returns the response's body, with apostrophes for quotation marks. */
  private String sendCall(String methodAndPath, String body, Map<String, String> headers)
      throws Exception {
    HttpResponse<String> response =
        node.sendRequest(
            methodAndPath.replace(" ", " /v1/admin/"),
            body,
            node.createAdminToken("admin"),
            headers);
    return response.body().replace('"', '\'');
  }
}
