package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.FrameReader;
import io.epochsync.protocol.Page;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The routes on a real node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class ApiTest {
  private final TestNode node;

  ApiTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void descriptionHasExactlyTheRoutesOfTheServer() throws Exception {
    assertThat(
            RouteModeTest.createRefusingRoutes().stream()
                .map(route -> route.getName() + route.queryParameters())
                .filter(name -> !name.startsWith("GET /console")))
        .containsExactlyInAnyOrderElementsOf(
            ApiDescription.listEndpoints().stream()
                .map(endpoint -> endpoint.toString() + endpoint.getQueryParameters())
                .toList());
    assertThat(node.sendRequest("GET /openapi.yaml", "", null).body()).startsWith("openapi: 3.1");
  }

  @Test
  void pageHasEveryKindOfEvent() throws Exception {
    node.createTeam("events", "nurse", "kept", "first");
    node.createTeam("events", "nurse", "lost", "first");
    String token = node.createDeviceToken("nurse", "tablet");
    String cursor =
        node.callSuccessfully("POST /v1/teams/events/pull", "", token).get("cursor").asText();
    node.callSuccessfully(
        "POST /v1/push",
        "{'mutations':[{'key':'k','patient':'kept','operations':[{'op':'create','record':'visit','set':{'dose':1.50},'unset':['x']}]}]}",
        token);
    node.callAsAdmin("PUT /v1/admin/patients/lost/teams", "{'teams':[]}");
    node.callAsAdmin(
        "POST /v1/admin/purges", "{'scope':'records','patient':'kept','records':['chart']}");
    node.createTeam("events", "nurse", "gained", "first");
    HttpResponse<String> page =
        node.sendRequest("POST /v1/teams/events/pull", "{'cursor':'" + cursor + "'}", token);
    assertThat(TestNode.parseJson(page).findValuesAsText("type"))
        .startsWith("remove", "remove")
        .containsExactlyInAnyOrder("remove", "remove", "change", "change", "resync", "state");
    assertThat(page.body()).contains("\"set\":{\"dose\":1.50},\"unset\":[\"x\"]");
  }

  @Test
  void listingNamesUnavailablePartitionsOnlyWithAllowPartial() throws Exception {
    for (String listing : List.of("patients", "purges", "audit", "held")) {
      String call = "GET /v1/admin/" + listing + "?allowPartial=";
      assertThat(node.callAsAdmin(call + "true", "").get("unavailablePartitions"))
          .hasToString("[]");
      assertThat(node.callAsAdmin(call + "false", "").has("unavailablePartitions")).isFalse();
      assertThat(node.sendRequest(call + "yes", "", node.createAdminToken("admin")).body())
          .contains("allowPartial must be true or false");
    }
  }

  @Test
  void followedStreamDeliversChangesAndEndsWhenItsTokenExpires() throws Exception {
    node.createTeam("stream", "nurse", "followed", "first");
    long expirySeconds = Instant.now().getEpochSecond() + 5;
    try (InputStream stream =
        node.openStream(
            "stream",
            "{'from':'head','follow':true}",
            node.getSecret()
                .createDeviceToken("nurse", "tablet", Instant.ofEpochSecond(expirySeconds)))) {
      node.callAsAdmin(
          "POST /v1/push",
          "{'mutations':[{'key':'k','patient':'followed','operations':[{'op':'delete','record':'chart'}]}]}");
      ByteBuffer bytes = ByteBuffer.wrap(stream.readAllBytes());
      assertThat(Instant.now().getEpochSecond()).isGreaterThanOrEqualTo(expirySeconds);
      FrameReader reader = new FrameReader();
      assertThat(
              Stream.generate(() -> reader.readFrame(bytes))
                  .takeWhile(Objects::nonNull)
                  .map(Frame::type))
          .containsExactly(Frame.Type.PAGE_END, Frame.Type.CHANGES, Frame.Type.PAGE_END);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', STATE", "';bundles=0', STATE", "';bundles=1', BUNDLE", "'; bundles=1', BUNDLE"})
  void onlyAClientThatAsksForBundlesGetsThem(String parameter, Frame.Type expectedType)
      throws Exception {
    node.createTeam("bundles", "nurse", "bundled", "first");
    String token = node.createDeviceToken("nurse", "tablet");

    try (InputStream stream =
        node.openStream("bundles", "{}", token, Frame.MEDIA_TYPE + parameter)) {
      ByteBuffer bytes = ByteBuffer.wrap(stream.readAllBytes());
      FrameReader reader = new FrameReader();
      assertThat(
              Stream.generate(() -> reader.readFrame(bytes))
                  .takeWhile(Objects::nonNull)
                  .map(Frame::type))
          .containsExactly(Frame.Type.NOTICES, expectedType, Frame.Type.PAGE_END);
    }
  }

  @Test
  void outdatedClientPushesAndGetsRemovalsButNoRecords() throws Exception {
    node.createTeam("outdated", "nurse", "leaving", "first");
    node.createTeam("outdated", "nurse", "staying", "first");
    node.createTeam("outdated", "nurse", "unchanged", "first");
    String token = node.createDeviceToken("nurse", "tablet");
    String path = "POST /v1/teams/outdated/pull";
    String cursor = node.callSuccessfully(path, "", token).get("cursor").asText();
    node.callAsAdmin(
        "POST /v1/push",
        "{'mutations':[{'key':'k','patient':'staying','operations':[{'op':'delete','record':'chart'}]}]}");
    node.callAsAdmin("PUT /v1/admin/patients/leaving/teams", "{'teams':[]}");

    Page removals = pullAsOutdatedClient(cursor, token);
    assertThat(removals.events())
        .containsExactly(new Event.RemovePatient("leaving", Event.RemoveReason.ACCESS_REVOKED));
    for (Map<String, String> headers :
        List.of(
            Map.of("Accept", Frame.OUTDATED_MEDIA_TYPE),
            Map.of("Accept", Frame.MEDIA_TYPE, "Epochsync-Client", "java/0.3.0"),
            Map.of("Accept", Frame.MEDIA_TYPE, "Epochsync-Client", "typescript/0.3.0"))) {
      for (String body : List.of("{}", "{'cursor':'" + removals.cursor() + "'}")) {
        HttpResponse<String> refusal = node.sendRequest(path, body, token, headers);
        assertThat(refusal.statusCode()).isEqualTo(503);
        assertThat(refusal.body()).contains("older than 0.4.0", "upgrade the library");
      }
    }
    Map<String, String> outdatedLibrary = Map.of("Epochsync-Client", "java/0.3.0");
    assertThat(node.sendRequest("GET /v1/teams", "", token, outdatedLibrary).body())
        .contains("outdated");
    String push =
        "{'mutations':[{'key':'note','patient':'unchanged','operations':[{'op':'create','record':'note','set':{'text':'seen'}}]}]}";
    assertThat(node.sendRequest("POST /v1/push", push, token, outdatedLibrary).body())
        .contains("applied");

    // A resync of the team replaces removals. Without a state, it would make the client erase
    // writes.
    node.callAsAdmin("DELETE /v1/admin/teams/outdated/members/nurse", "");
    node.callAsAdmin("PUT /v1/admin/teams/outdated/members/nurse", "");
    List<Event> resync = pullAsOutdatedClient(removals.cursor(), token).events();
    assertThat(((Event.Resync) resync.getFirst()).reason())
        .isEqualTo(Event.ResyncReason.MEMBERSHIP_CHANGED);
    assertThat(resync.subList(1, resync.size()))
        .isNotEmpty()
        .hasOnlyElementsOfType(Event.State.class);

    node.callAsAdmin("DELETE /v1/admin/teams/outdated/members/nurse", "");
    assertThat(pullAsOutdatedClient(cursor, token).events())
        .containsExactly(new Event.RemoveTeam(Event.RemoveReason.MEMBERSHIP_REVOKED));
  }

  /** Returns the first page of the response. */
  private Page pullAsOutdatedClient(String cursor, String token) throws Exception {
    String body = "{'cursor':'" + cursor + "'}";
    try (InputStream stream = node.openStream("outdated", body, token, Frame.OUTDATED_MEDIA_TYPE)) {
      ByteBuffer bytes = ByteBuffer.wrap(stream.readAllBytes());
      FrameReader reader = new FrameReader();
      List<Frame> frames = new ArrayList<>();
      do {
        frames.add(reader.readFrame(bytes));
      } while (frames.getLast().type() != Frame.Type.PAGE_END);
      return FrameCodec.decodePage(frames);
    }
  }

  @Test
  void batchCreatesTeamsFirstAndKeepsTheOrderOfEachTarget() throws Exception {
    int patientCount = 300;
    List<String> requests = new ArrayList<>();
    for (int index = 0; index < patientCount; index++) {
      String assignment =
          "{'method':'PUT','path':'/v1/admin/patients/b"
              + index
              + "/teams','body':{'teams':['batch']}}";
      requests.addAll(
          List.of(
              assignment,
              "{'method':'POST','path':'/v1/admin/purges','body':{'scope':'patient','patient':'b"
                  + index
                  + "'}}",
              assignment));
    }
    requests.add("{'method':'PUT','path':'/v1/admin/teams/batch'}");
    JsonNode responses =
        node.callAsAdmin("POST /v1/admin/batch", "{'requests':" + requests + "}").get("responses");
    assertThat(
            responses
                .valueStream()
                .map(response -> response.get("status").asText())
                .collect(Collectors.joining(" ")))
        .isEqualTo("200 200 409 ".repeat(patientCount) + "200");
  }

  @Test
  void committingTheCurrentFeatureLevelChangesNothing() throws Exception {
    int level = node.callAsAdmin("GET /v1/admin/cluster", "").get("featureLevel").asInt();
    node.callAsAdmin("POST /v1/admin/cluster/feature-level", "{'level':" + level + "}");
    assertThat(node.callAsAdmin("GET /v1/admin/cluster", "").get("featureLevel").asInt())
        .isEqualTo(FeatureLevel.LATEST);
  }

  @Test
  void cursorSurvivesAKeyRotation() throws Exception {
    node.createTeam("rotation", "nurse", "rotated", "first");
    String token = node.createDeviceToken("nurse", "tablet");
    String cursor =
        node.callSuccessfully("POST /v1/teams/rotation/pull", "", token).get("cursor").asText();
    node.callAsAdmin("POST /v1/admin/cluster/cursor-keys", "");
    assertThat(
            node.callSuccessfully(
                    "POST /v1/teams/rotation/pull", "{'cursor':'" + cursor + "'}", token)
                .get("events"))
        .isEmpty();
  }

  @Test
  void decodesPercentEncodedIdentifiers() throws Exception {
    node.callAsAdmin("PUT /v1/admin/teams/encoded", "");
    node.callAsAdmin("PUT /v1/admin/teams/encoded/members/provider%7C7", "");
    assertThat(
            node.callSuccessfully(
                    "GET /v1/teams", "", node.createDeviceToken("provider|7", "tablet"))
                .findValuesAsText("team"))
        .containsExactly("encoded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      POST /v1/teams/t/pull | {'maxBytes':1023} | 400 | maxBytes must be
      POST /v1/teams/t/pull | {'waitSeconds':'1'} | 400 | waitSeconds must be
      POST /v1/teams/t/pull | {'isSinglePage':1} | 400 | isSinglePage must be
      POST /v1/teams/t/pull | {'cursor':7} | 400 | cursor must be a string
      POST /v1/teams/t/pull | {'Cursor':'c'} | 400 | unknown member 'Cursor'
      POST /v1/teams/t/pull | {'cursor':'a','cursor':'b'} | 400 | cursor twice
      POST /v1/teams/t/pull | {'from':'head','cursor':'c'} | 400 | from must be
      POST /v1/teams/t/pull | {'follow':true} | 400 | follow needs Accept
      POST /v1/teams/t/pull | null | 400 | body must be an object
      POST /v1/teams/t/pull | [[[[[[[[[[[[[[[[[[[[ | 400 | ends early, at byte 20
      POST /v1/teams/a%20b/pull | {} | 400 | team must be
      PUT /v1/admin/patients/p/teams | {} | 400 | teams is required
      PUT /v1/admin/patients/p/teams | {'teams':['unknown']} | 404 | team unknown
      POST /v1/admin/purges | {'scope':'records','patient':'p','records':[]} | 400 | scope must be
      POST /v1/admin/purges | {'scope':'records','patient':'p'} | 400 | scope must be
      POST /v1/admin/purges | {'scope':'patient','patient':'p','records':['r']} | 400 | scope must be
      POST /v1/admin/truncate | {'before':'2999-01-01T00:00:00Z'} | 400 | before is 2999-01-01T00:00:00Z, which is in the future
      POST /v1/admin/truncate | {'before':'yesterday'} | 400 | before must be
      POST /v1/admin/truncate | {'before':'+999999999-01-01T00:00:00Z'} | 400 | before must be
      POST /v1/admin/cluster/nodes/first/drain | {} | 400 | node must be
      POST /v1/admin/cluster/nodes/1,/drain | {} | 400 | node must be
      GET /v1/admin/held?limit=0 | `` | 400 | limit must be
      GET /v1/admin/held?teams=t | `` | 400 | unknown parameter 'teams'
      GET /v1/admin/held?team=a&team=b | `` | 400 | team twice
      GET /v1/admin/purges/unknown | `` | 404 | purge
      GET /v1/push | `` | 405 | only POST
      GET /console/..%2Fconfig%2Fdefaults.yaml | `` | 400 | file must be
      GET /console/missing.js | `` | 404 | does not exist
      """)
  void refusalNamesItsCause(String target, String body, int status, String expectedDetail)
      throws Exception {
    HttpResponse<String> response =
        node.sendRequest(
            target,
            body,
            target.endsWith("/pull")
                ? node.createDeviceToken("nurse", "tablet")
                : node.createAdminToken("admin"));
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(TestNode.parseJson(response).get("detail").asText()).contains(expectedDetail);
  }

  @Test
  void servesTheConsoleWithAContentSecurityPolicy() throws Exception {
    HttpResponse<String> response = node.sendRequest("GET /console/", "", null);
    assertThat(response.body()).contains("<html");
    assertThat(response.headers().firstValue("content-security-policy").orElseThrow())
        .contains("default-src 'self'");
  }

  @Test
  void exportsEveryMetricThatTheAlertRulesAndTheManualName() throws Exception {
    String references =
        Files.readString(Path.of("../deploy/prometheus-alerts.yaml"))
            + Files.readString(Path.of("../docs/reference/monitoring.md"));
    List<String> names =
        Pattern.compile("\\b(epochsync|process|jvm)_[a-z_]+")
            .matcher(references)
            .results()
            .map(MatchResult::group)
            // These exist only with TLS, after a garbage collection, or as in WriteRuleApiTest.
            .filter(
                name ->
                    !name.matches(
                        "(epochsync_certificate|jvm_gc_pause|epochsync_rule_violations).*"))
            .toList();
    Conditions.waitUntil(
        "the held writes are counted",
        () -> node.sendRequest("GET /metrics", "", null).body().contains("epochsync_held_writes"));
    assertThat(node.sendRequest("GET /metrics", "", null).body()).contains(names);
  }
}
