package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.core.testing.Conditions;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the listings, the audit trail and explain-cursor against three server processes. */
@Timeout(180)
final class ReportsIT {
  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static AdminRunner admin;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(directory, 3, 8, LocalClusterOptions.findFreeBasePort(3))
                .withJvmOptions(List.of("-Xmx512m")));
    admin = new AdminRunner("--data-dir", directory.toString());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void listsEachItemOnceInOrderAtAnyPageSize() throws Exception {
    admin.runSuccessfully("team create empty");
    admin.runSuccessfully("team create listed");
    for (String id : List.of("e", "a", "d", "b", "c")) {
      admin.runSuccessfully("team grant listed", id);
      admin.runSuccessfully("patient assign", id, "listed");
      assertThat(admin.runUnsuccessfully("purge records", id, "visit")).contains("never had");
    }
    admin.runSuccessfully("team revoke listed d");
    admin.runSuccessfully("patient unassign b");

    assertThat(readListing("team list", "teams").findValuesAsText("team"))
        .isSorted()
        .contains("empty", "listed");
    assertThat(readListing("team members listed", "teams/listed/members").findValuesAsText("user"))
        .containsExactly("a", "b", "c", "e");
    assertThat(
            readListing("team patients listed", "teams/listed/patients")
                .findValuesAsText("patient"))
        .containsExactly("a", "c", "d", "e");
    assertThat(readListing("purge list", "purges").findValuesAsText("patient"))
        .containsExactly("c", "b", "d", "a", "e");
    assertThat(readListing("audit", "audit").findValuesAsText("at"))
        .isSorted()
        .hasSizeGreaterThanOrEqualTo(17);
    assertThat(admin.runSuccessfully("team patients empty")).contains("No results.");
  }

  @Test
  void conflictingHeldWritesAreReleasedOnlyWithADecision() throws Exception {
    for (String command :
        List.of(
            "team create reviewed",
            "team grant reviewed doctor",
            "team grant reviewed locum",
            "patient assign dosed reviewed",
            "team revoke reviewed locum")) {
      admin.runSuccessfully(command);
    }
    for (int dose = 1; dose <= 4; dose++) {
      var operation = Map.of("op", "create", "record", "order", "set", Map.of("dose", dose));
      var mutation =
          Map.of("key", "k" + dose, "patient", "dosed", "operations", List.of(operation));
      sendAsTablet(
          dose == 4 ? "doctor" : "locum", "/v1/push", Map.of("mutations", List.of(mutation)));
    }
    assertThat(admin.runSuccessfully("held show dosed k1"))
        .containsPattern("FIELD +CURRENT +RESULT\\R +order +dose +4 +1")
        .containsPattern("k1 +order +dose +1 +doctor")
        .contains("held release 'dosed' 'k1' --overwrite 1");
    assertThat(admin.runUnsuccessfully("held release dosed k1")).contains("record order");
    assertThat(admin.runUnsuccessfully("held copy dosed k1")).contains("cannot be copied");
    assertThat(admin.runSuccessfully("held teams")).contains("OLDEST HELD AT");
    assertThat(admin.runSuccessfully("held list --reason access_revoked --user locum"))
        .contains("k1");
    assertThat(admin.runSuccessfully("held list --reason conflict --patient dosed"))
        .doesNotContain("k1");
    admin.runSuccessfully("held discard dosed k1");
    assertThat(admin.runSuccessfully("held list --discarded --patient dosed")).contains("k1");
    admin.runSuccessfully("purge write dosed k1");
    assertThat(admin.readJson("patient show dosed").findValuesAsText("dose")).containsExactly("4");
    admin.runSuccessfully("held release dosed k3 k2 --overwrite 1");
    assertThat(admin.readJson("patient show dosed").findValuesAsText("dose")).containsExactly("3");
  }

  @Test
  void printedReleaseCommandFailsAfterARecordHasChanged() throws Exception {
    for (String command :
        List.of(
            "team create changed",
            "team grant changed doctor",
            "team grant changed locum",
            "patient assign ordered changed",
            "team revoke changed locum")) {
      admin.runSuccessfully(command);
    }
    pushOrderField("locum", "dose");
    String outdatedCommand = readPrintedCommand("held show ordered dose");
    pushOrderField("doctor", "drug");

    assertThat(admin.runUnsuccessfully(outdatedCommand)).contains("record order");
    admin.runSuccessfully(readPrintedCommand("held show ordered dose"));
  }

  private void pushOrderField(String user, String field) throws Exception {
    var operation = Map.of("op", "create", "record", "order", "set", Map.of(field, 1));
    var mutation = Map.of("key", field, "patient", "ordered", "operations", List.of(operation));
    sendAsTablet(user, "/v1/push", Map.of("mutations", List.of(mutation)));
  }

  private String readPrintedCommand(String showCommand) throws Exception {
    return admin
        .runSuccessfully(showCommand)
        .replaceAll("(?s).*epochsync admin (held [^\\r\\n]*).*", "$1")
        .replace("'", "")
        .strip();
  }

  @Test
  void lateNoteSettingIsChangedAndShown() throws Exception {
    admin.runSuccessfully("team create late");
    admin.runSuccessfully("team late-notes late --accept true");
    assertThat(admin.readJson("team late-notes late").get("isEnabled").asBoolean()).isTrue();
  }

  @Test
  void auditTrailNamesEveryDecisionWithoutFieldValues() throws Exception {
    for (String command :
        List.of(
            "team create audited",
            "team grant audited author",
            "patient assign p1 audited",
            "team revoke audited author",
            "device revoke author tablet")) {
      admin.runSuccessfully(command);
    }
    for (String key : List.of("first", "second")) {
      var operation = Map.of("op", "create", "record", key, "set", Map.of("note", "confidential"));
      sendAsTablet(
          "author",
          "/v1/push",
          Map.of(
              "mutations",
              List.of(Map.of("key", key, "patient", "p1", "operations", List.of(operation)))));
    }
    admin.runSuccessfully("held release p1 first");
    admin.runSuccessfully("held release p1 first");
    admin.runSuccessfully("held discard p1 second");

    JsonNode events = admin.readJson("audit --patient p1").get("events");
    assertThat(events.findValuesAsText("action"))
        .containsExactly("patient_assigned", "held_write_released", "held_write_discarded");
    assertThat(events.findValuesAsText("actor")).containsOnly("administrator");
    assertThat(events.toString()).doesNotContain("confidential");
    assertThat(
            admin
                .readJson("audit --patient p1 --since " + events.at("/1/at").asText())
                .findValuesAsText("key"))
        .containsExactly("first", "second");
    assertThat(admin.readJson("audit --user author").findValuesAsText("action"))
        .containsExactly("membership_granted", "membership_revoked", "device_revoked");
  }

  @Test
  void explainsACursorAndListsItsDeviceUntilItConfirmsTheRemoval() throws Exception {
    for (String command :
        List.of(
            "team create pulled",
            "team grant pulled reader",
            "patient assign p2 pulled",
            "patient assign p3 pulled")) {
      admin.runSuccessfully(command);
    }
    String cursor = pullCursor(Map.of());
    admin.runSuccessfully("patient unassign p2");

    assertThat(admin.runSuccessfully("explain-cursor pulled reader", cursor))
        .contains("access epoch: 2", "access epoch: 3", "action: catch_up", "removal count: 1");
    assertThat(admin.runSuccessfully("explain-cursor pulled reader damaged"))
        .contains("cursor: -", "reason: cursor_invalid");
    waitUntilPendingUsersAre("p2", "reader");
    pullCursor(Map.of("cursor", pullCursor(Map.of("cursor", cursor))));
    waitUntilPendingUsersAre("p2");

    waitUntilPendingUsersAre("p3");
    admin.runSuccessfully("device revoke reader tablet");
    assertThat(admin.runSuccessfully("explain-cursor --device tablet pulled reader", cursor))
        .contains("action: remove_team", "reason: device_revoked");
    waitUntilPendingUsersAre("p3", "reader");
    assertThat(pullCursor(Map.of("cursor", cursor))).isNull();
    assertThat(sendPull(Map.of()).get("code").asText()).isEqualTo("forbidden");
    waitUntilPendingUsersAre("p3");
  }

  @Test
  void refusesInvalidParameters() throws Exception {
    assertThat(admin.runUnsuccessfully("team members unknown"))
        .contains("HTTP 404", "team unknown");
    assertThat(admin.runUnsuccessfully("patient pending-devices unknown")).contains("HTTP 404");
    assertThat(admin.runUnsuccessfully("audit --patient p1 --user author"))
        .contains("cannot be combined");
    assertThat(admin.runUnsuccessfully("audit --since yesterday")).contains("since must be");
    for (String path :
        List.of("audit?after=x", "purges?after=99999999999999999999-x", "teams?after=~")) {
      assertThat(getAsAdministrator(path).get("detail").asText()).startsWith("after must be");
    }
  }

  /**
   * Returns the items that {@code command} prints, after comparing them with pages of two items.
   */
  private static JsonNode readListing(String command, String path) throws Exception {
    Map.Entry<String, JsonNode> listing = admin.readJson(command).properties().iterator().next();
    List<JsonNode> items = new ArrayList<>();
    for (String query = ""; query != null; ) {
      JsonNode page = getAsAdministrator(path + "?limit=2" + query);
      assertThat(page.get(listing.getKey())).hasSizeBetween(1, 2);
      page.get(listing.getKey()).forEach(items::add);
      query = page.get("next").isNull() ? null : "&after=" + page.get("next").asText();
    }
    assertThat(items).containsExactlyElementsOf(listing.getValue());
    return listing.getValue();
  }

  private static void waitUntilPendingUsersAre(String patient, String... users) throws Exception {
    Conditions.waitUntil(
        "the pending users are " + List.of(users),
        () ->
            admin
                .readJson("patient pending-devices", patient)
                .findValuesAsText("user")
                .equals(List.of(users)));
  }

  private static String pullCursor(Map<String, String> request) throws Exception {
    return sendPull(request).get("cursor").textValue();
  }

  private static JsonNode sendPull(Map<String, String> request) throws Exception {
    Map<String, String> body = new HashMap<>(request);
    body.put("store", "store-1");
    return sendAsTablet("reader", "/v1/teams/pulled/pull", body);
  }

  private static JsonNode getAsAdministrator(String path) throws Exception {
    return sendRequest(HttpRequest.newBuilder(), "/v1/admin/" + path, cluster.createAdminToken());
  }

  private static JsonNode sendAsTablet(String user, String path, Object body) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder()
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body))),
        path,
        cluster.createDeviceToken(user, "tablet"));
  }

  private static JsonNode sendRequest(HttpRequest.Builder request, String path, String token)
      throws Exception {
    request
        .uri(URI.create(cluster.getClientUrl(0) + path))
        .header("Authorization", "Bearer " + token);
    return Json.MAPPER.readTree(
        cluster.getHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
