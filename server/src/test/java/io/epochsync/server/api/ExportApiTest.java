package io.epochsync.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The export's JSON, on a real node. */
class ExportApiTest {
  private static final String CREATE_VISIT =
      "{'op':'create','record':'visit','set':{'note':'seen'}}";

  private final TestNode node;
  private final TestPatient patient;
  private final List<String> cursors = new ArrayList<>();

  ExportApiTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    patient = new TestPatient(node);
    patient.importChart();
    cursors.addAll(node.callAsAdmin("POST /v1/admin/export", "").findValuesAsText("cursor"));
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void exportsAVisitThatEndsJustBeforeADischarge() throws Exception {
    assertThat(readEvents())
        .filteredOn(event -> event.get("type").asText().equals("state"))
        .singleElement()
        .satisfies(
            state -> assertThat(state.at("/records/0/fields/note").asText()).isEqualTo("imported"));

    patient.push("nurse", "visit-key", "", CREATE_VISIT);
    patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");
    patient.push("nurse", "late-key", "", CREATE_VISIT);
    patient.callAsAdmin("POST", "/held/late-key/discard", "");

    List<JsonNode> events = readEvents();
    assertThat(events)
        .filteredOn(event -> event.has("sequence"))
        .map(event -> joinMembers(event, "sequence", "type", "key", "user", "version"))
        .containsExactlyInAnyOrder(
            "1 change visit-key " + patient.id + "-nurse 1",
            "2 held late-key " + patient.id + "-nurse 1",
            "3 discarded late-key operator 1");
    assertThat(events).allMatch(event -> event.has("committedAt"));
    assertThat(events).map(event -> event.path("action").asText()).contains("patient_assigned");
    assertThat(
            node.callAsAdmin("GET /v1/admin/export/patients/" + patient.id, "")
                .at("/events/0/held/0/reason")
                .asText())
        .isEqualTo("discarded");
  }

  @Test
  void binarySnapshotHasTeamSettings() throws Exception {
    assertThat(listBinaryContent(ExportPage.MEDIA_TYPE))
        .contains("State", "TeamSettings", "TEAM_SETTINGS");
  }

  @Test
  void refusesTheBinaryFormatOfAnotherRelease() throws Exception {
    HttpResponse<String> response =
        node.sendRequest(
            "POST /v1/admin/export/pages",
            "{'cursor':'" + cursors.getFirst() + "'}",
            node.createAdminToken("admin"),
            Map.of("Accept", "application/vnd.epochsync.export.v1"));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("run the epochsync command of the server's release");
  }

  @Test
  void exportsNothingOfAPatientThatWasPurgedAfterItMoved() throws Exception {
    patient.push("nurse", "visit-key", "", CREATE_VISIT);
    patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");
    patient.purge("'scope':'patient'");

    List<JsonNode> events = readEvents();

    assertThat(events.toString()).doesNotContain("seen", "imported");
    assertThat(events).map(event -> event.get("type").asText()).contains("redacted", "purge");
  }

  @Test
  void refusesACursorBehindTheHorizonAndADamagedOne() throws Exception {
    patient.push("nurse", "visit-key", "", CREATE_VISIT);
    node.callAsAdmin(
        "POST /v1/admin/truncate", "{'before':'" + Instant.now().plusSeconds(60) + "'}");

    List<String> codes = new ArrayList<>();
    for (String cursor : cursors) {
      codes.add(TestNode.parseJson(requestPage(cursor)).path("code").asText());
    }

    assertThat(codes).containsOnlyOnce("export_cursor_expired");
    for (String damaged : List.of("", "%%", cursors.getFirst().substring(0, 12))) {
      assertThat(requestPage(damaged).statusCode()).isEqualTo(400);
    }
  }

  /** Reads every stream up to a heartbeat. */
  private List<JsonNode> readEvents() throws Exception {
    List<JsonNode> events = new ArrayList<>();
    for (int stream = 0; stream < cursors.size(); stream++) {
      for (boolean hasMore = true; hasMore; ) {
        JsonNode page = TestNode.parseJson(requestPage(cursors.get(stream)));
        page.get("events").forEach(events::add);
        cursors.set(stream, page.get("cursor").asText());
        hasMore = page.get("heartbeat").isNull();
      }
    }
    return events;
  }

  private HttpResponse<String> requestPage(String cursor) throws Exception {
    return node.sendRequest(
        "POST /v1/admin/export/pages",
        "{'cursor':'" + cursor + "'}",
        node.createAdminToken("admin:export"));
  }

  private static String joinMembers(JsonNode event, String... names) {
    return Stream.of(names).map(name -> event.get(name).asText()).collect(Collectors.joining(" "));
  }

  /** Returns the names of the snapshot's event types, and of its cursors' phases. */
  private List<String> listBinaryContent(String mediaType) throws Exception {
    List<String> names = new ArrayList<>();
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (String start : cursors) {
        for (String cursor = start; ExportCursor.decode(cursor).isInSnapshot(); ) {
          HttpRequest request =
              node.buildRequest(
                      "POST /v1/admin/export/pages",
                      "{'cursor':'" + cursor + "'}",
                      node.createAdminToken("admin"))
                  .setHeader("Accept", mediaType)
                  .build();
          ExportPage page =
              ExportPage.CODEC.decode(
                  client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body());
          cursor = requireNonNull(page.cursor());
          names.add(ExportCursor.decode(cursor).phase().name());
          page.records().forEach(record -> names.add(record.event().getClass().getSimpleName()));
        }
      }
    }
    return names;
  }
}
