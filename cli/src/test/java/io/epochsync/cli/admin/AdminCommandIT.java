package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.server.auth.SharedSecret;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands against server processes. JavaClientIT covers those that need a tablet. */
@Timeout(300)
final class AdminCommandIT {
  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static AdminRunner admin;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(directory, 3, 4, LocalClusterOptions.findFreeBasePort(4))
                .withJvmOptions(List.of("-Xmx512m")));
    admin = new AdminRunner("--data-dir", directory.toString());
    admin.runSuccessfully("team create north");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void importsShowsAndPurgesPatient() throws IOException {
    Path file =
        writeLines(
            "\uFEFF{'patient':'p1','teams':['north'],'records':[{'record':'chart','fields':{'dose':1.00}}]}",
            "",
            "{'patient':",
            "{'patient':'p2','teams':['unknown']}");
    assertThat(admin.runUnsuccessfully("import", file))
        .contains(file + ":3: ", file + ":4: ")
        .doesNotContain(file + ":1: ");
    assertThat(admin.runSuccessfully("patient show p1"))
        .contains("teams: north", "{\"dose\":1.00}");
    admin.runSuccessfully("patient unassign p1 --source-version 7");
    admin.runSuccessfully("patient assign p1 north --source-version 6");
    assertThat(admin.runSuccessfully("patient show p1")).contains("teams: -");
    JsonNode purge = admin.readJson("purge patient p1 --reference case-17 --wait");
    assertThat(admin.runSuccessfully("purge show", purge.get("purge").asText()))
        .contains("status: erased", "reference: case-17");
    assertThat(admin.runUnsuccessfully("patient show p1")).contains("HTTP 404");
  }

  @Test
  void batchNamesLineOfEachFailure() throws IOException {
    Path file =
        writeLines(
            "{'method':'PUT','path':'/v1/admin/teams/east'}",
            "{'method':'PUT','pth':''}",
            "{'method':'PUT','path':'/v1/admin/teams/unknown/members/nurse-1'}",
            "{'method':'PUT','path':'/v1/admin/patients/p3/teams','body':{'teams':['east']}}");
    assertThat(admin.runUnsuccessfully("batch", file))
        .contains(file + ":2: expected", file + ":3: HTTP 404");
    assertThat(admin.runSuccessfully("patient show p3")).contains("teams: east");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          admin       | PUT  | 'body':{'refrence':'7'} | 0
          admin       | PUT  | 'body':{'refrence':'7'} | 2500
          admin       | PUT  | 'bdy':{}                | 0
          admin:purge | PUT  | 'body':{}               | 0
          admin:purge | PUT  | 'body':{}               | 2500
          admin       | POST | 'body':{}               | 0
          admin       | put  | 'body':{}               | 2500
          """)
  void batchPurgesNothingAfterARefusedLegalHold(
      String scope, String method, String member, int distance) throws IOException {
    String patient = UUID.randomUUID().toString();
    admin.runSuccessfully("patient assign " + patient + " north");
    Path file =
        writeLines(
            "{'method':'%s','path':'/v1/admin/patients/%s/legal-hold',%s}\n"
                    .formatted(method, patient, member)
                + "{}\n".repeat(distance)
                + "{'method':'POST','path':'/v1/admin/purges','body':{'scope':'patient','patient':'%s'}}"
                    .formatted(patient));
    String token =
        SharedSecret.read(directory.resolve(LocalCluster.SECRET_FILE))
            .createAdminToken("operator", scope, Instant.now().plusSeconds(3600));

    assertThat(admin.runUnsuccessfully("batch --token-file", writeLines(token), file))
        .contains(file + ":1: ", file + ":" + (distance + 2) + ": ");
    assertThat(admin.runSuccessfully("patient show", patient)).contains("teams: north");
  }

  @Test
  void unassignmentOfAnUnknownPatientPrintsAWarning() {
    admin.runSuccessfully("patient assign known north");

    assertThat(admin.run("patient unassign knwon").errorOutput()).contains("did not exist");
    assertThat(admin.run("patient unassign known").errorOutput()).doesNotContain("did not exist");
  }

  @Test
  void batchNamesAWrongEncodingAndPurgesNothingAfterSuchALegalHold() throws IOException {
    admin.runSuccessfully("patient assign encoded north");
    Path file =
        Files.writeString(
            directory.resolve("latin1.jsonl"),
            """
            {"method":"PUT","path":"/v1/admin/patients/encoded/legal-hold","body":{"reference":"Müller"}}
            {"method":"POST","path":"/v1/admin/purges","body":{"scope":"patient","patient":"encoded"}}
            """,
            StandardCharsets.ISO_8859_1);

    assertThat(admin.runUnsuccessfully("batch", file))
        .contains(":1: the line is not valid UTF-8", ":2: the call was not sent");
    assertThat(admin.runSuccessfully("patient show encoded")).contains("teams: north");
  }

  @Test
  void exitsWithOneIfAccessRemainsOrAPurgeMatchesNothing() throws IOException {
    admin.runSuccessfully("team grant north nurse-5 --source-version 5");
    admin.runSuccessfully("patient assign p5 north --source-version 5");
    Path file =
        writeLines(
            "{'method':'DELETE','path':'/v1/admin/teams/north/members/nurse-5','body':{'sourceVersion':4}}",
            "{'method':'PUT','path':'/v1/admin/patients/p5/teams','body':{'teams':[],'sourceVersion':4}}",
            "{'method':'POST','path':'/v1/admin/purges','body':{'scope':'records','patient':'p5','records':['typo']}}");
    String[] details = {
      "still a member", "still assigned to north", "never had these records: typo"
    };

    assertThat(admin.runUnsuccessfully("team revoke north nurse-5 --source-version 4"))
        .contains(details[0]);
    assertThat(admin.runUnsuccessfully("patient unassign p5 --source-version 4"))
        .contains(details[1]);
    assertThat(admin.runUnsuccessfully("purge records p5 typo")).contains(details[2]);
    assertThat(admin.runUnsuccessfully("batch", file)).contains(details).doesNotContain("warning");
    assertThat(admin.runSuccessfully("team revoke north nurse-5 --source-version 5"))
        .contains("is not a member");
  }

  @Test
  void importFillsAnAssignedPatientAndListsSkippedLines() throws IOException {
    admin.runSuccessfully("patient assign p6 north");
    Path file =
        writeLines(
            "",
            "{'patient':'p6','teams':['north'],'records':[{'record':'chart','fields':{'bed':6}}]}");

    assertThat(admin.runSuccessfully("import --dry-run", file)).contains("filled: 1");
    assertThat(admin.runSuccessfully("import", file)).contains("filled: 1");
    assertThat(admin.runSuccessfully("import --dry-run", file)).contains("existing: 1");
    assertThat(admin.runSuccessfully("patient show p6")).contains("{\"bed\":6}");
    assertThat(admin.readJson("import", file).at("/skipped/0/line").asInt()).isEqualTo(2);
  }

  @Test
  void dryRunOfAnImportReportsErrorsAndCreatesNothing() throws IOException {
    Path file =
        writeLines("{'patient':'p7','teams':['north']}", "{'patient':'p8','teams':['typo']}");

    AdminRunner.Result result = admin.run("import --dry-run", file);

    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains("created: 1");
    assertThat(result.errorOutput()).contains(file + ":2: teams names a team");
    assertThat(admin.readJson("patient list").findValuesAsText("patient")).doesNotContain("p7");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 1000})
  void dryRunOfAnImportPredictsTheResultOfEachLine(int linesPerBatch) throws IOException {
    String prefix = "dry" + linesPerBatch;
    String chart = ",'records':[{'record':'chart','fields':{'bed':1}}]";
    for (String suffix : List.of("-empty", "-blocked")) {
      admin.runSuccessfully("patient unassign", prefix + suffix);
    }
    admin.runUnsuccessfully("purge records " + prefix + "-blocked chart");
    List<String> templates =
        List.of(
            "{'patient':'dry-new','teams':[],'records':[]}",
            "{'patient':'dry-new','teams':[]}",
            "{'patient':'dry-new','teams':[]}",
            "{'patient':'dry-new','teams':[]" + chart + "}",
            "{'patient':'dry-new','teams':[]}",
            "{'patient':'dry-new','teams':[]" + chart + "}",
            "{'teams':[]" + chart + ",'patient':'dry-full'}",
            "{'patient':'dry-full','teams':[]" + chart + "}",
            "{'patient':'dry-empty','teams':[]}",
            "{'patient':'dry-empty','teams':[]" + chart + "}",
            "{'patient':'dry-empty','teams':[]" + chart + "}",
            "{'patient':'dry-blocked','teams':[]" + chart + "}",
            "{'patient':'dry-blocked','teams':[],'records':[{'record':'note','fields':{'bed':1}}]}");
    List<String> lines = new ArrayList<>();
    for (String template : templates) {
      lines.add(template.replace("dry", prefix));
      while (lines.size() % 1000 >= linesPerBatch) {
        lines.add("{}"); // Invalid lines pad the batch.
      }
    }
    Path file = writeLines(lines.toArray(String[]::new));

    JsonNode prediction = Json.MAPPER.readTree(admin.run("import --dry-run --json", file).output());
    JsonNode result = Json.MAPPER.readTree(admin.run("import --json", file).output());

    assertThat(result.get("filled").asInt()).isEqualTo(3);
    for (String member : List.of("created", "filled", "existing", "skipped", "errorCount")) {
      assertThat(prediction.get(member)).as(member).isEqualTo(result.get(member));
    }
  }

  @Test
  void firstLineOfAPatientWinsOverOneInTheNextBatch() throws IOException {
    String[] lines = new String[1001];
    Arrays.setAll(lines, index -> "{'teams':[],'patient':'ordered-" + index + "'}");
    lines[1000] = "{'teams':['north'],'patient':'ordered-999'}";

    JsonNode result = admin.readJson("import", writeLines(lines));

    assertThat(result.at("/skipped/0/line").asInt()).isEqualTo(1001);
    assertThat(admin.readJson("patient show ordered-999").get("teams")).isEmpty();
  }

  @Test
  void dryRunOfABatchReportsErrorsAndPurgesNothing() throws IOException {
    admin.runSuccessfully(
        "import",
        writeLines(
            "{'patient':'p9','teams':['north'],'records':[{'record':'chart','fields':{'bed':9}}]}",
            "{'patient':'p10','teams':['north']}"));
    admin.runSuccessfully("legal-hold place p10 --reference matter-17");
    String purge = "{'method':'POST','path':'/v1/admin/purges','body':{'scope':";
    Path file =
        writeLines(
            purge + "'records','patient':'p9','records':['chart']}}",
            purge + "'records','patient':'p9','records':['typo']}}",
            purge + "'patient','patient':'p9'}}",
            purge + "'patient','patient':'p10'}}",
            purge + "'patient','patient':'typo'}}",
            "{'method':'PUT','path':'/v1/admin/patients/p9/teams','body':{'teams':[]}}");

    AdminRunner.Result result = admin.run("batch --dry-run", file);

    assertThat(result.output()).contains("succeeded: 2", "unchanged: 0", "error count: 4");
    assertThat(result.errorOutput())
        .contains("never had these records: typo", ":4: HTTP 409", ":5: HTTP 404", ":6: --dry-run");
    assertThat(admin.runSuccessfully("patient show p9")).contains("teams: north", "{\"bed\":9}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"import", "batch"})
  void emptyFileIsAnError(String command) throws IOException {
    assertThat(admin.runUnsuccessfully(command, writeLines())).contains("is empty");
    assertThat(admin.runUnsuccessfully(command, writeLines("\uFEFF", " "))).contains("is empty");
  }

  @Test
  void rotatesCursorKey() throws IOException {
    int keyId = admin.readJson("status").get("signingKeyId").asInt();
    admin.runSuccessfully("rotate-cursor-key --wait");
    assertThat(admin.runSuccessfully("status --partitions"))
        .contains(
            "signing key id: " + (keyId + 1), cluster.getClientUrl(0), "MAX LAG", "controller");
  }

  @Test
  void movesReplicasAndDeclaresNodeLost() throws Exception {
    admin.runSuccessfully("patient assign p4 north");
    cluster.startNode(3);
    cluster.waitUntilReady(3);
    admin.runSuccessfully("node add 3 --wait");
    assertThat(admin.readJson("status").at("/nodes/3/replicaCount").asInt()).isEqualTo(3);
    admin.runSuccessfully("node drain 3 --wait");
    assertThat(admin.readJson("status").findValuesAsText("node")).containsOnly("0", "1", "2");

    assertThat(admin.runUnsuccessfully("node declare-lost 2")).contains("node 2 is running");
    cluster.killNode(1);
    cluster.killNode(2);
    assertThat(admin.runUnsuccessfully("node declare-lost 2 --confirm 0")).contains("HTTP 409");
    String explanation = admin.runUnsuccessfully("node declare-lost 2");
    assertThat(explanation).contains("can lose acknowledged writes only if");
    admin.runSuccessfully(
        "node declare-lost 2 " + explanation.replaceAll("(?s).*(--confirm \\w+).*", "$1"));
    cluster.restartNode(1);
    admin.runSuccessfully("team grant north nurse-1");
    admin.runSuccessfully("node replace 2 --with 3 --wait");
    assertThat(admin.readJson("status").findValuesAsText("node")).containsOnly("0", "1", "3");
    assertThat(admin.runUnsuccessfully("node remove 3")).contains("HTTP 409");
    assertThat(admin.runSuccessfully("patient show p4")).contains("teams: north");
  }

  /** Writes a file with CRLF, in which single quotes stand for double quotes. */
  private static Path writeLines(String... lines) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "input", ".jsonl"),
        String.join("\r\n", lines).replace('\'', '"'));
  }
}
