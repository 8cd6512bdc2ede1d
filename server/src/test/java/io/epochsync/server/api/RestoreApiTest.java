package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.testing.Conditions;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules after a restore from a copy of the disk. */
class RestoreApiTest {
  private static final String HISTORY_HEADER = "Epochsync-History";
  private static final String VISIT = "{'op':'create','record':'visit','set':{'note':'visited'}}";

  private final Path backup;
  private final TestNode node;
  private final TestPatient patient;

  /** Copies the disk while the patient has version 1. */
  RestoreApiTest(@TempDir Path directory) throws Exception {
    backup = directory.resolve("backup");
    node = new TestNode(directory);
    patient = new TestPatient(node);
    patient.importChart();
    writeNote("archived");
    node.restartNode(data -> copyDirectory(data, backup), Map.of());
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void clusterRefusesTabletsFromItsStartUntilItIsOpened() throws Exception {
    restoreDisk(Map.of("restoreName", "drill"));
    assertThat(sendAsNurse("GET /v1/teams", "", Map.of()).statusCode()).isEqualTo(503);
    Conditions.waitUntil("the restore is declared", () -> readStatus().get("isClosed").asBoolean());
    for (String call :
        List.of(
            "POST /v1/teams/" + patient.id + "/pull", "POST /v1/writes/status", "POST /v1/push")) {
      String body =
          call.endsWith("push")
              ? formatPush(patient.formatMutation("k", "", VISIT))
              : call.endsWith("status") ? "{'writes':[]}" : "";
      assertThat(sendAsNurse(call, body, Map.of(HISTORY_HEADER, "0")).statusCode())
          .as(call)
          .isEqualTo(503);
    }
    assertThat(sendAsNurse("GET /v1/patients/" + patient.id + "/held", "", Map.of()).statusCode())
        .isEqualTo(503);
    for (String path :
        List.of("held/teams", "held?team=" + patient.id, "patients/" + patient.id + "/held/k")) {
      assertThat(
              node.sendRequest(
                      "GET /v1/admin/" + path, "", node.createAdminToken("review:" + patient.id))
                  .statusCode())
          .as(path)
          .isEqualTo(503);
    }
    assertThat(
            node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'drill'}")
                .get("reason")
                .asText())
        .isEqualTo("already_declared");

    node.callAsAdmin("POST /v1/admin/cluster/open", "");
    node.restartNode(_ -> {}, Map.of("restoreName", "drill"));
    Conditions.waitUntil(
        "tablets are served", () -> sendAsNurse("GET /v1/teams", "", Map.of()).statusCode() == 200);

    String history = readStatus().get("history").asText();
    String push = formatPush(patient.formatMutation("k", "", VISIT));
    HttpResponse<String> refusal = sendAsNurse("POST /v1/push", push, Map.of(HISTORY_HEADER, "0"));
    assertThat(refusal.body()).contains("history_changed");
    assertThat(refusal.headers().firstValue(HISTORY_HEADER)).contains(history);
    assertThat(sendAsNurse("POST /v1/push", push, Map.of(HISTORY_HEADER, history)).body())
        .contains("\"duplicate\":false");
  }

  @Test
  void lostCursorClosesTheClusterOncePerRestore() throws Exception {
    Path secondCopy = backup.resolveSibling("second");
    copyDirectory(backup, secondCopy);
    String firstCursor = createLostCursor();
    restoreDisk(Map.of());

    assertThat(pullAsNurse(firstCursor).statusCode()).isEqualTo(503);
    assertThat(sendAsNurse("POST /v1/teams/" + patient.id + "/pull", "", Map.of()).statusCode())
        .isEqualTo(503);
    openClosedCluster();
    assertThat(pullAsNurse(firstCursor).body()).contains("history_changed");

    String secondCursor = createLostCursor();
    Files.move(secondCopy, backup);
    restoreDisk(Map.of());
    assertThat(pullAsNurse(secondCursor).statusCode()).isEqualTo(503);
    openClosedCluster();
    for (String cursor : List.of(firstCursor, secondCursor)) {
      assertThat(pullAsNurse(cursor).body()).contains("history_changed");
    }
  }

  @Test
  void copiedFilesCloseTheClusterBeforeAnyTabletIsServed() throws Exception {
    restoreFiles(Map.of());

    assertThat(sendAsNurse("GET /v1/teams", "", Map.of()).statusCode()).isEqualTo(503);
    openClosedCluster();
    node.restartNode(_ -> {}, Map.of());
    assertThat(sendAsNurse("GET /v1/teams", "", Map.of()).statusCode()).isEqualTo(200);
  }

  @Test
  void cursorOfLostTeamClosesTheCluster() throws Exception {
    node.callAsAdmin("PUT /v1/admin/teams/lost", "");
    node.callAsAdmin("PUT /v1/admin/teams/lost/members/" + patient.id + "-nurse", "");
    String pull = "POST /v1/teams/lost/pull";
    String cursor = TestNode.parseJson(sendAsNurse(pull, "", Map.of())).get("cursor").asText();
    restoreDisk(Map.of());

    assertThat(sendAsNurse(pull, "{'cursor':'" + cursor + "'}", Map.of()).statusCode())
        .isEqualTo(503);
  }

  @Test
  void alteredOrForeignLostCursorClosesNothing() throws Exception {
    String cursor = createLostCursor();
    restoreDisk(Map.of());
    byte[] bytes = Base64.getUrlDecoder().decode(cursor);

    for (int index = 0; index < bytes.length; index++) {
      byte[] altered = bytes.clone();
      altered[index] ^= 3;
      String text = Base64.getUrlEncoder().withoutPadding().encodeToString(altered);
      assertThat(pullAsNurse(text).statusCode()).as("byte %s", index).isEqualTo(200);
      assertThat(
              pushWithHistory(
                  text, patient.formatMutation("k", "'history':0,'baseVersion':0,", VISIT)))
          .contains("results");
    }
    assertThat(
            node.sendRequest(
                    "POST /v1/teams/" + patient.id + "/pull",
                    "{'cursor':'" + cursor + "'}",
                    node.createDeviceToken(patient.id + "-colleague", "tablet"))
                .body())
        .contains("cursor_invalid");
    assertThat(readStatus().get("isClosed").asBoolean()).isFalse();
  }

  /** The copy stands for the original cluster, beside which the drill has run. */
  @Test
  void cursorOfDeclaredDrillClosesNothing() throws Exception {
    node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'drill'}");
    openClosedCluster();
    String cursor = createLostCursor();
    restoreDisk(Map.of());

    assertThat(pullAsNurse(cursor).body()).contains("history_changed");
    assertThat(readStatus().get("isClosed").asBoolean()).isFalse();
  }

  @Test
  void undeclaredRestoreHoldsOnlyWritesOnALostBase() throws Exception {
    String cursor = createLostCursor();
    restoreDisk(Map.of());
    writeNote("reissued");
    assertThat(
            pushWithHistory(
                cursor, patient.formatMutation("a", "'history':0,'baseVersion':2,", VISIT)))
        .contains("closed to tablets");
    openClosedCluster();

    assertThat(
            pushWithHistory(
                cursor, patient.formatMutation("a", "'history':0,'baseVersion':2,", VISIT)))
        .contains("base_lost");
    assertThat(
            pushWithHistory(
                cursor,
                patient.formatMutation("b", "'history':0,'baseVersion':1,'after':[],", VISIT)))
        .contains("applied");
  }

  @Test
  void closedClusterRefusesEmptyPush() throws Exception {
    assertThat(sendAsNurse("POST /v1/push", formatPush(""), Map.of()).statusCode()).isEqualTo(200);
    node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'drill'}");
    assertThat(sendAsNurse("POST /v1/push", formatPush(""), Map.of()).statusCode()).isEqualTo(503);
  }

  @Test
  void cursorOfLostKeyGetsHistoryChangedAndGrantsNothing() throws Exception {
    String pull = "POST /v1/teams/" + patient.id + "/pull";
    node.callAsAdmin("POST /v1/admin/cluster/cursor-keys", "");
    Conditions.waitUntil("the new key signs", () -> readStatus().get("signingKeyId").asInt() == 2);
    node.restartNode(_ -> {}, Map.of());
    writeNote("lost");
    String cursor = TestNode.parseJson(sendAsNurse(pull, "", Map.of())).get("cursor").asText();
    restoreDisk(Map.of());

    assertThat(sendAsNurse(pull, "{'cursor':'" + cursor + "'}", Map.of()).body())
        .contains("history_changed", "archived");
    String tokenless =
        "{'cursor':'%s','user':'%s-nurse','device':'tablet'}".formatted(cursor, patient.id);
    assertThat(node.sendRequest(pull, tokenless, null).statusCode()).isEqualTo(401);
  }

  @Test
  void statusCallListsPatientUntilItHasLeftAllTeamsOfTheUser() throws Exception {
    String body =
        "{'writes':[{'patient':'%s','key':'k'},{'patient':'unknown','key':'k'}]}"
            .formatted(patient.id);
    node.callAsAdmin("PUT /v1/admin/teams/second", "");
    node.callAsAdmin("PUT /v1/admin/teams/second/members/" + patient.id + "-nurse", "");

    patient.callAsAdmin("PUT", "/teams", "{'teams':['second']}");
    assertThat(sendAsNurse("POST /v1/writes/status", body, Map.of()).body())
        .contains("\"accessiblePatients\":[\"" + patient.id + "\"]");

    node.callAsAdmin("DELETE /v1/admin/teams/second/members/" + patient.id + "-nurse", "");
    assertThat(sendAsNurse("POST /v1/writes/status", body, Map.of()).body())
        .contains("\"accessiblePatients\":[]");
  }

  @Test
  void replayIsHeldIfItIsUnconfirmedOrItsPatientIsLost() throws Exception {
    patient.push("nurse", "known", "", VISIT);
    assertThat(patient.push("nurse", "known", "'needsReview':true,", VISIT).get("status").asText())
        .isEqualTo("applied");
    String cursor = patient.pullTeam().get("cursor").asText();
    restoreDisk(Map.of());

    assertThat(patient.push("nurse", "known", "'needsReview':true,", VISIT).get("reason").asText())
        .isEqualTo("unconfirmed_replay");
    assertThat(pushWithHistory(cursor, formatVisit("lost-patient", "k", ""))).contains("\"held\"");
  }

  @Test
  void purgeOfLostDataBlocksItsReplay() throws Exception {
    String cursor = patient.pullTeam().get("cursor").asText();
    restoreDisk(Map.of());
    String purge = "{'scope':'patient','patient':'purged'}";
    assertThat(
            node.sendRequest("POST /v1/admin/purges", purge, node.createAdminToken("admin"))
                .statusCode())
        .isEqualTo(404);

    node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'drill'}");
    node.callAsAdmin("POST /v1/admin/purges", purge);
    node.callAsAdmin(
        "POST /v1/admin/purges", "{'scope':'records','patient':'admitted','records':['visit']}");
    patient.purge("'scope':'write','key':'discarded'");
    node.callAsAdmin("POST /v1/admin/cluster/open", "");

    assertThat(pushWithHistory(cursor, formatVisit("purged", "k", ""))).contains("\"purged\"");
    assertThat(pushWithHistory(cursor, formatVisit("admitted", "k", "'createPatient':true,")))
        .contains("\"purged\"");
    assertThat(
            patient.push("nurse", "discarded", "'needsReview':true,", VISIT).get("reason").asText())
        .isEqualTo("write_purged");
  }

  @Test
  void reviewFromTheLostHistoryCannotOverwrite() throws Exception {
    String edit = "{'op':'update','record':'chart','set':{'note':'edited'}}";
    writeNote("reviewed");
    patient.push("nurse", "k", "'baseVersion':1,", edit);
    String lostHistory = patient.callAsAdmin("GET", "/held/k", "").get("history").asText();
    restoreDisk(Map.of());
    writeNote("unseen");
    patient.push("nurse", "k", "'baseVersion':1,", edit);
    String release = "{'onConflict':'overwrite','version':2,'history':%s}";

    assertThat(
            patient
                .sendAsAdmin("POST", "/held/k/release", release.formatted("'" + lostHistory + "'"))
                .statusCode())
        .isEqualTo(409);
    node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'drill'}");
    assertThat(
            patient.sendAsAdmin("POST", "/held/k/release", release.formatted("null")).statusCode())
        .isEqualTo(400);
    assertThat(patient.readNotes()).containsExactly("unseen");

    patient.callAsAdmin(
        "POST",
        "/held/k/release",
        release.formatted(patient.callAsAdmin("GET", "/held/k", "").get("history")));
    assertThat(patient.readNotes()).containsExactly("edited");
  }

  /** After a resumed memory snapshot, only the fingerprint of a lost review differs. */
  @Test
  void reviewOfAnotherEntryAtTheSamePositionReleasesNothing() throws Exception {
    patient.push(
        "nurse",
        "k",
        "'baseVersion':0,",
        "{'op':'update','record':'chart','set':{'note':'edited'}}");
    String history = patient.callAsAdmin("GET", "/held/k", "").get("history").asText();
    int separatorIndex = history.lastIndexOf('-');
    assertThat(history.split("-", -1)).as("partition, index, term and fingerprint").hasSize(4);
    long fingerprint = Long.parseLong(history.substring(separatorIndex + 1), 16);
    String lostHistory =
        history.substring(0, separatorIndex + 1) + Long.toHexString(fingerprint ^ 1);
    String release = "{'onConflict':'overwrite','version':1,'history':'%s'}";

    assertThat(
            patient.sendAsAdmin("POST", "/held/k/release", release.formatted(lostHistory)).body())
        .contains("a restore has lost the history of the review");

    patient.callAsAdmin(
        "POST", "/held/k/release", release.formatted(history.substring(0, separatorIndex)));
    assertThat(patient.readNotes()).containsExactly("edited");
  }

  /** As after a resumed memory snapshot, the cursor and the review name a known term and index. */
  @Test
  void resumedMemoryInvalidatesEarlierCursorsAndReviewsOnce() throws Exception {
    patient.push(
        "nurse",
        "k",
        "'baseVersion':0,",
        "{'op':'update','record':'chart','set':{'note':'edited'}}");
    JsonNode history = patient.callAsAdmin("GET", "/held/k", "").get("history");
    String pull = "POST /v1/teams/" + patient.id + "/pull";
    String cursor = TestNode.parseJson(sendAsNurse(pull, "", Map.of())).get("cursor").asText();
    String declaration = "{'name':'drill','isMemoryResumed':true}";

    node.callAsAdmin("POST /v1/admin/cluster/restores", declaration);
    JsonNode newHistory = patient.callAsAdmin("GET", "/held/k", "").get("history");
    node.callAsAdmin("POST /v1/admin/cluster/restores", declaration);
    node.restartNode(_ -> {}, Map.of());
    node.callAsAdmin("POST /v1/admin/cluster/open", "");

    assertThat(sendAsNurse(pull, "{'cursor':'" + cursor + "'}", Map.of()).body())
        .contains("history_changed");
    assertThat(
            pushWithHistory(
                cursor, patient.formatMutation("a", "'history':0,'baseVersion':1,", VISIT)))
        .contains("base_lost");
    String release = "{'onConflict':'overwrite','version':1,'history':%s}";
    assertThat(patient.sendAsAdmin("POST", "/held/k/release", release.formatted(history)).body())
        .contains("a restore has lost the history of the review");
    patient.callAsAdmin("POST", "/held/k/release", release.formatted(newHistory));
    assertThat(patient.readNotes()).containsExactly("edited");
  }

  /** Restores as a snapshot of the file system does, after which no file is known to be a copy. */
  private void restoreDisk(Map<String, Object> clusterSettings) throws Exception {
    try (var markers = Files.newDirectoryStream(backup, "created-*")) {
      for (Path marker : markers) {
        Files.delete(marker);
      }
    }
    restoreFiles(clusterSettings);
  }

  private void restoreFiles(Map<String, Object> clusterSettings) throws Exception {
    node.restartNode(
        data -> {
          Files.move(data, Files.createTempDirectory(backup.getParent(), "lost").resolve("data"));
          Files.move(backup, data);
        },
        clusterSettings);
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  private void openClosedCluster() throws Exception {
    Conditions.waitUntil("the restore is declared", () -> readStatus().get("isClosed").asBoolean());
    node.callAsAdmin("POST /v1/admin/cluster/open", "");
    Conditions.waitUntil(
        "tablets are served", () -> sendAsNurse("GET /v1/teams", "", Map.of()).statusCode() == 200);
  }

  private String createLostCursor() throws Exception {
    writeNote("lost");
    return TestNode.parseJson(sendAsNurse("POST /v1/teams/" + patient.id + "/pull", "", Map.of()))
        .get("cursor")
        .asText();
  }

  private HttpResponse<String> pullAsNurse(String cursor) throws Exception {
    return sendAsNurse(
        "POST /v1/teams/" + patient.id + "/pull", "{'cursor':'" + cursor + "'}", Map.of());
  }

  private void writeNote(String note) throws Exception {
    patient.push(
        "colleague", note, "", "{'op':'update','record':'chart','set':{'note':'" + note + "'}}");
  }

  private JsonNode readStatus() throws Exception {
    return node.callAsAdmin("GET /v1/admin/cluster", "");
  }

  private String formatVisit(String patientId, String key, String members) {
    return "{'key':'%s','patient':'%s','team':'%s','history':0,'baseVersion':0,%s'operations':[%s]}"
        .formatted(key, patientId, patient.id, members, VISIT);
  }

  private String pushWithHistory(String cursor, String mutation) throws Exception {
    String body =
        "{'histories':[{'team':'%s','cursor':'%s'}],'mutations':[%s]}"
            .formatted(patient.id, cursor, mutation);
    return sendAsNurse("POST /v1/push", body, Map.of()).body();
  }

  private HttpResponse<String> sendAsNurse(String call, String body, Map<String, String> headers)
      throws Exception {
    return node.sendRequest(
        call, body, node.createDeviceToken(patient.id + "-nurse", "tablet"), headers);
  }

  private static String formatPush(String mutation) {
    return "{'mutations':[" + mutation + "]}";
  }
}
