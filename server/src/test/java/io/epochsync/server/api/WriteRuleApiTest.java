package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.testing.Conditions;
import io.epochsync.server.Node;
import io.epochsync.server.TestConfig;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Roles and write rules, on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WriteRuleApiTest {
  private static final String RULES =
      """
      rules:
        - recordPrefix: visit-
          roles: {create: [nurse, aide], update: [nurse], delete: []}
          fields: {pulse: {type: integer}, weightLb: false}
          lockedWhen: {field: status, equals: signed}
      """;
  private static final String CREATE = "{'op':'create','record':'visit-1','set':{'pulse':60}}";
  private static final String EDIT = "{'op':'update','record':'visit-1','set':{'pulse':70}}";
  private static final String SIGN =
      "{'op':'update','record':'visit-1','set':{'status':'sign\\u0065d'}}";
  private static final String BANANA =
      "{'op':'create','record':'visit-2','set':{'pulse':'banana'}}";

  private final TestNode node;
  private final Path policyFile;
  private int policyVersion = 1;
  private TestPatient patient;

  WriteRuleApiTest(@TempDir Path directory) throws Exception {
    policyFile = Files.writeString(directory.resolve("policy.yaml"), RULES + "version: 1");
    node = new TestNode(directory, Map.of(), Map.of("file", "policy.yaml"));
  }

  @BeforeEach
  void importPatient() throws Exception {
    patient = new TestPatient(node);
    patient.importChart();
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void createOfAnExistingVisitByAnAideIsHeldAndBothAuthorAndReviewerLearnTheRule()
      throws Exception {
    assertThat(pushOperations("aide", "a", CREATE)).isEqualTo("applied");
    assertThat(pushOperations("aide", "b", CREATE, BANANA)).isEqualTo("rule_violation");

    HttpResponse<String> awaiting =
        node.sendRequest("GET /v1/patients/" + patient.id + "/held", "", createToken("aide"));
    for (JsonNode conflicts :
        List.of(
            TestNode.parseJson(awaiting).at("/held/0/conflicts"),
            patient.callAsAdmin("GET", "/held/b", "").at("/group/0/conflicts"))) {
      assertThat(conflicts)
          .map(WriteRuleApiTest::formatConflict)
          .containsExactly("visit- roles.update visit-1 ", "visit- fields visit-2 pulse");
    }
    assertThat(awaiting.body()).doesNotContain("banana");
    waitForMetric(
        "epochsync_rule_violations_total{check=\"roles.update\",mode=\"enforce\",rule=\"visit-\"}");
  }

  @Test
  void editInThePushOfTheSignatureIsHeldAlthoughItOverwrites() throws Exception {
    // The padding makes it a bulk push.
    List<String> mutations =
        IntStream.range(0, 23)
            .mapToObj(
                index ->
                    patient.formatMutation(
                        "k" + index,
                        "'onConflict':'overwrite',",
                        index < 21 ? CREATE : index == 21 ? SIGN : EDIT))
            .toList();

    JsonNode results =
        node.callSuccessfully(
                "POST /v1/push", "{'mutations':" + mutations + "}", createToken("nurse"))
            .get("results");

    assertThat(results.findValuesAsText("reason")).containsExactly("rule_violation");
    JsonNode conflict = patient.callAsAdmin("GET", "/held/k22", "").at("/group/0/conflicts/0");
    assertThat(formatConflict(conflict)).isEqualTo("visit- lockedWhen visit-1 status");
    assertThat(conflict.get("user").asText()).isEqualTo(patient.id + "-nurse");
  }

  @Test
  void writeThatWasHeldBeforeTheSignatureIsNotReleasedInABatch() throws Exception {
    node.callAsAdmin("POST /v1/admin/export", "");
    pushOperations("nurse", "a", CREATE);
    patient.revokeMembership("nurse");
    assertThat(pushOperations("nurse", "b", EDIT)).isEqualTo("access_revoked");
    node.callAsAdmin("POST /v1/push", formatPush("sign", SIGN));

    JsonNode response =
        node.callAsAdmin(
                "POST /v1/admin/batch",
                "{'requests':[{'method':'POST','path':'/v1/admin/patients/%s/held/release','body':{'keys':['b']}}]}"
                    .formatted(patient.id))
            .at("/responses/0");

    assertThat(response.get("status").asInt()).isEqualTo(409);
    assertThat(response.at("/body/detail").asText()).contains("violates lockedWhen of rule visit-");
    assertThat(
            node.callAsAdmin("GET /v1/admin/export/patients/" + patient.id, "")
                .at("/events/0/held/0/guards")
                .toString())
        .isEqualTo(
            "[{'rule':'visit-','check':'lockedWhen','record':'visit-1','field':'status','equals':'signed'}]"
                .replace('\'', '"'));
    String history = patient.callAsAdmin("GET", "/held/b", "").get("history").asText();
    assertThat(
            patient
                .callAsAdmin(
                    "POST",
                    "/held/b/release",
                    "{'onConflict':'overwrite','version':2,'history':'" + history + "'}")
                .findValuesAsText("status"))
        .containsExactly("applied");
  }

  @Test
  void repeatAfterADemotionIsADuplicate() throws Exception {
    pushOperations("nurse", "a", CREATE);
    pushOperations("nurse", "b", EDIT);

    JsonNode repeat = node.callSuccessfully("POST /v1/push", formatPush("b", EDIT), createToken());

    assertThat(repeat.at("/results/0/duplicate").asBoolean()).isTrue();
    assertThat(pushOperations("clerk", "c", EDIT)).isEqualTo("rule_violation");
  }

  @Test
  void lateNotesAreChecked() throws Exception {
    node.callAsAdmin("PUT /v1/admin/teams/" + patient.id + "/late-notes", "");
    String cursor =
        node.callSuccessfully("POST /v1/teams/" + patient.id + "/pull", "", createToken())
            .get("cursor")
            .asText();
    patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");
    String basis = "'baseVersion':0,'history':0,'after':[],";

    JsonNode response =
        node.callSuccessfully(
            "POST /v1/push",
            "{'histories':[{'team':'%s','cursor':'%s'}],'mutations':%s}"
                .formatted(
                    patient.id,
                    cursor,
                    List.of(
                        patient.formatMutation("a", basis, CREATE),
                        patient.formatMutation("b", basis, BANANA))),
            createToken("aide"));

    assertThat(response.at("/results/0/status").asText()).isEqualTo("applied");
    assertThat(response.at("/results/1/reason").asText()).isEqualTo("rule_violation");
  }

  @Test
  void administratorsAreExemptAndLocksBlockNoPurge() throws Exception {
    pushOperations("nurse", "a", CREATE, SIGN);

    assertThat(
            node.callAsAdmin("POST /v1/push", formatPush("b", EDIT, BANANA))
                .at("/results/0/status")
                .asText())
        .isEqualTo("applied");
    patient.purge("'scope':'records','records':['visit-1']");
    assertThat(patient.callAsAdmin("GET", "", "").findValuesAsText("record"))
        .containsExactly("chart", "visit-2");
  }

  @Test
  void tokenWithTooManyRolesCannotPushButStillPulls() throws Exception {
    String token =
        createToken(IntStream.range(0, 33).mapToObj(index -> "r" + index).toArray(String[]::new));

    HttpResponse<String> refusal =
        node.sendRequest("POST /v1/push", formatPush("a", CREATE), token);

    assertThat(refusal.statusCode()).isEqualTo(401);
    assertThat(refusal.body()).contains("roles has 33 roles, expected at most 32");
    node.callSuccessfully("POST /v1/teams/" + patient.id + "/pull", "", token);
  }

  @Test
  void nodeReloadsAValidFileAndKeepsItsPolicyOtherwise() throws Exception {
    replacePolicy("mode: report\n");
    assertThat(pushOperations("aide", "a", BANANA)).isEqualTo("applied");
    waitForMetric(
        "epochsync_rule_violations_total{check=\"fields\",mode=\"report\",rule=\"visit-\"} 1.0");

    replacePolicy("");
    Files.writeString(policyFile, RULES);
    waitForMetric("epochsync_policy_invalid 1.0");
    assertThat(pushOperations("nurse", "b", BANANA)).isEqualTo("rule_violation");
    replacePolicy("");
    waitForMetric("epochsync_policy_invalid 0.0");

    JsonNode policy = node.callSuccessfully("GET /v1/policy", "", createToken("nurse", "aide"));
    assertThat(policy.get("version").asInt()).isEqualTo(policyVersion);
    assertThat(policy.get("tokenRoles")).map(JsonNode::asText).containsExactly("aide", "nurse");
    assertThat(policy.at("/rules/0/lockedWhen/equals").asText()).isEqualTo("signed");
  }

  @Test
  void invalidFilePreventsTheStart(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("policy.yaml"), RULES);

    assertThatThrownBy(
            () ->
                Node.start(
                    TestConfig.load(directory, Map.of("policy", Map.of("file", "policy.yaml"))),
                    true))
        .hasMessageContaining("policy.yaml:1: version is missing");
  }

  private void replacePolicy(String mode) throws Exception {
    Files.writeString(policyFile, mode + RULES + "version: " + ++policyVersion);
    waitForMetric("epochsync_policy_version " + policyVersion + ".0");
  }

  private void waitForMetric(String text) throws Exception {
    Conditions.waitUntil(
        "the metrics have " + text,
        () -> node.sendRequest("GET /metrics", "", null).body().contains(text));
  }

  private static String formatConflict(JsonNode conflict) {
    return String.join(
        " ",
        conflict.path("rule").asText(),
        conflict.path("check").asText(),
        conflict.path("record").asText(),
        conflict.path("field").asText());
  }

  private String createToken(String... roles) {
    return node.getSecret()
        .createDeviceToken(
            patient.id + "-nurse", "tablet", List.of(roles), Instant.now().plusSeconds(600));
  }

  private String formatPush(String key, String... operations) {
    return "{'mutations':[" + patient.formatMutation(key, "", operations) + "]}";
  }

  /** Returns the reason, or else the status. */
  private String pushOperations(String role, String key, String... operations) throws Exception {
    JsonNode result =
        node.callSuccessfully("POST /v1/push", formatPush(key, operations), createToken(role))
            .at("/results/0");
    return result.path("reason").asText(result.get("status").asText());
  }
}
