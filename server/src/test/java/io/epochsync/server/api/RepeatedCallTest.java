package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.FeatureLevel;
import io.epochsync.server.api.ApiDescription.Endpoint;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends each administrator's change of {@code openapi.yaml}, and then repeats all of them. */
@Timeout(180)
class RepeatedCallTest {
  /**
   * These change nothing, or need more nodes, an expired key or a cluster that awaits its restore.
   */
  private static final String UNTESTED_PATHS =
      ".*/(dry-run|pages|explain-cursor|copy|drain|remove|replace|declare-lost|restore-.*)";

  private record Call(String target, String body) {}

  @Test
  void repeatHasTheFirstResultAndNoEffect(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.createTeam("north", "nurse", "p1", "text");
      node.createTeam("south", "nurse", "p2", "text");
      Map<Call, String> firstResults = new LinkedHashMap<>();
      for (Endpoint endpoint : ApiDescription.listEndpoints()) {
        if (endpoint.path().startsWith("/v1/admin")
            && !endpoint.method().equals("GET")
            && !endpoint.path().matches(UNTESTED_PATHS)) {
          Call call = prepareCall(node, endpoint);
          firstResults.put(call, sendCall(node, call));
        }
      }
      List<String> state = readState(node);

      for (Map.Entry<Call, String> first : firstResults.entrySet()) {
        assertThat(sendCall(node, first.getKey()))
            .as("result of %s", first.getKey())
            .isEqualTo(first.getValue());
        assertThat(readState(node)).as("state after %s", first.getKey()).isEqualTo(state);
      }
    }
  }

  @Test
  void repeatedImportAndWritePurgeHaveTheirResultsAfterThePurgeOfThePatient(@TempDir Path directory)
      throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.createTeam("north", "nurse", "p2", "text");
      node.callAsAdmin("PUT /v1/admin/patients/p1/teams", "{'teams':['north']}");
      holdWrite(node, "k1");
      node.callAsAdmin("POST /v1/admin/patients/p1/held/k1/discard", "");
      Call fill =
          new Call(
              "POST /v1/admin/import",
              "{'patient':'p1','teams':['north'],'records':[{'record':'chart','fields':{'a':1}}]}");
      Call purge = new Call("POST /v1/admin/purges", "{'scope':'write','patient':'p1','key':'k1'}");
      List<String> firstResults = List.of(sendCall(node, fill), sendCall(node, purge));
      assertThat(firstResults).allMatch(result -> result.contains("\"changed\":true"));

      node.callAsAdmin("POST /v1/admin/purges", "{'scope':'patient','patient':'p1'}");

      assertThat(List.of(sendCall(node, fill), sendCall(node, purge))).isEqualTo(firstResults);
    }
  }

  @Test
  void repeatedImportSkipsThePatientAgainAfterItsPurge(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.createTeam("north", "nurse", "p1", "text");
      String line =
          "{'patient':'p1','teams':['north'],'records':[{'record':'chart','fields':{'a':1}}]}\n";
      Call skippedImport = new Call("POST /v1/admin/import", line.repeat(3));
      String firstResult = sendCall(node, skippedImport);
      assertThat(firstResult).contains("already_exists");

      node.callAsAdmin("POST /v1/admin/purges", "{'scope':'patient','patient':'p1'}");

      assertThat(sendCall(node, skippedImport)).isEqualTo(firstResult);
    }
  }

  @Test
  void importWhoseLaterLineHasFilledAPatientRepeatsItsResult(@TempDir Path directory)
      throws Exception {
    try (TestNode node = new TestNode(directory)) {
      node.callAsAdmin("PUT /v1/admin/teams/north", "");
      node.callAsAdmin("PUT /v1/admin/patients/p1/teams", "{'teams':['north']}");
      String purge = "{'scope':'records','patient':'p1','records':['%s']}";
      node.callAsAdmin("POST /v1/admin/purges", purge.formatted("purged"));
      String line =
          "{'patient':'p1','teams':['north'],'records':[{'record':'%s','fields':{'a':1}}]}\n";
      Call call =
          new Call(
              "POST /v1/admin/import",
              line.formatted("purged") + line.formatted("filled") + line.formatted("skipped"));
      String firstResult = sendCall(node, call);
      assertThat(firstResult).contains("\"filledLines\":[2]");

      node.callAsAdmin("POST /v1/admin/purges", purge.formatted("filled"));

      assertThat(sendCall(node, call)).isEqualTo(firstResult);
      assertThat(node.callAsAdmin("GET /v1/admin/patients/p1", "").get("records")).isEmpty();
    }
  }

  private static Call prepareCall(TestNode node, Endpoint endpoint) throws Exception {
    String path = endpoint.path();
    String key = "k" + Integer.toHexString(path.hashCode());
    String body = endpoint.getExampleBody();
    if (path.endsWith("/restores")) {
      body = "{'name':'drill'}";
    } else if (path.endsWith("/feature-level")) {
      body = "{'level':" + FeatureLevel.LATEST + "}";
    } else if (path.contains("/held/")) {
      holdWrite(node, key);
      body = path.contains("{key}") ? "" : "{'keys':['" + key + "']}";
    }
    return new Call(
        endpoint
            .toString()
            .replace("{team}", "south")
            .replace("{user}", "visitor")
            .replace("{device}", "spare")
            .replace("{patient}", "p1")
            .replace("{key}", key)
            .replace("{name}", "drugs")
            .replace("{nodes}", "0")
            .replace("{node}", "0"),
        body);
  }

  private static void holdWrite(TestNode node, String key) throws Exception {
    String member = "/v1/admin/teams/north/members/author";
    node.callAsAdmin("PUT " + member, "");
    node.callAsAdmin("DELETE " + member, "");
    node.callSuccessfully(
        "POST /v1/push",
        "{'mutations':[{'key':'%s','patient':'p1','operations':[{'op':'create','record':'%s','set':{'a':1}}]}]}"
            .formatted(key, key),
        node.createDeviceToken("author", "tablet"));
  }

  /** Returns the response without the mark of a duplicate, and without new export cursors. */
  private static String sendCall(TestNode node, Call call) throws Exception {
    HttpResponse<String> response =
        node.sendRequest(
            call.target,
            call.body,
            node.createAdminToken("admin"),
            Map.of("Idempotency-Key", "k" + Integer.toHexString(call.hashCode())));
    assertThat(response.statusCode()).as("%s: %s", call, response.body()).isEqualTo(200);
    return response.body().replaceAll("\"cursor\":\"[^\"]*\"|,\"duplicate\":\\w+", "");
  }

  private static List<String> readState(TestNode node) throws Exception {
    List<String> state = new ArrayList<>();
    for (String path : List.of("audit", "patients/p1", "teams/south/late-notes")) {
      state.add(node.callAsAdmin("GET /v1/admin/" + path, "").toString());
    }
    // Only a running export has the patient.
    HttpResponse<String> export =
        node.sendRequest("GET /v1/admin/export/patients/p2", "", node.createAdminToken("admin"));
    state.add("export status " + export.statusCode());
    return state;
  }
}
