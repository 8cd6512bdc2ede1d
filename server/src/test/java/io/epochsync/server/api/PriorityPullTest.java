package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.FrameReader;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pulls with priority patients, and the header with the totals of a catch-up. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PriorityPullTest {
  private static final String VISIT = "{'op':'create','record':'visit','set':{'note':'secret'}}";

  private final TestNode node;

  PriorityPullTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  @Test
  void teamListNamesTheCapability() throws Exception {
    JsonNode teams = node.callSuccessfully("GET /v1/teams", "", node.createDeviceToken("a", "b"));
    assertThat(teams.get("capabilities").toString())
        .isEqualTo("[\"priorityPatients\",\"uploadPatients\"]");
  }

  @Test
  void jsonPageEndsWithThePriorityEvent() throws Exception {
    TestPatient patient = createPatient();
    HttpResponse<String> response =
        pull(patient, "{'priorityPatients':['absent','%s']}".formatted(patient.id));
    JsonNode page = TestNode.parseJson(response);
    assertThat(page.findValuesAsText("type")).containsExactly("resync", "state", "priority");
    assertThat(page.at("/events/2").toString().replace('"', '\''))
        .isEqualTo("{'type':'priority','current':['%s'],'skipped':['absent']}", patient.id);
    assertThat(page.get("hasMore").asBoolean()).isTrue();
    assertThat(response.headers().firstValue(Backlog.HEADER)).hasValue("patients=1, changes=0");
  }

  @Test
  void binaryStreamHasPageOfRemovalsAndEndsAfterThePriorityPage() throws Exception {
    TestPatient patient = createPatient();
    String body = createBodyBeforeWriteAndPurge(patient);
    List<String> frames = new ArrayList<>();
    try (InputStream stream = node.openStream(patient.id, body + "}", createToken(patient))) {
      ByteBuffer bytes = ByteBuffer.wrap(stream.readAllBytes());
      FrameReader reader = new FrameReader();
      for (Frame frame = reader.readFrame(bytes); frame != null; frame = reader.readFrame(bytes)) {
        if (frame.type() == Frame.Type.PAGE_END) {
          frames.add("hasMore " + FrameCodec.decodePageEnd(frame, List.of()).hasMore());
        } else {
          for (Event event : FrameCodec.decodeEvents(frame)) {
            frames.add(event.getClass().getSimpleName());
          }
        }
      }
    }
    assertThat(frames)
        .containsExactly("RemoveRecord", "hasMore true", "State", "Priority", "hasMore true");
    assertThat(pull(patient, body + "}").headers().firstValue(Backlog.HEADER))
        .hasValue("patients=1, changes=2");
  }

  @Test
  void pullWithoutTokenGetsNoStateAndNoTotals() throws Exception {
    TestPatient patient = createPatient();
    String body =
        createBodyBeforeWriteAndPurge(patient)
            + ",'user':'%s-nurse','device':'tablet'}".formatted(patient.id);
    HttpResponse<String> response = node.sendRequest(getPullCall(patient), body, null);
    assertThat(TestNode.parseJson(response).findValuesAsText("type")).containsExactly("remove");
    assertThat(response.headers().firstValue(Backlog.HEADER)).isEmpty();
  }

  @Test
  void formerMemberGetsOnlyTheRemovalOfTheTeam() throws Exception {
    TestPatient patient = createPatient();
    String body = createBodyBeforeWriteAndPurge(patient) + "}";
    patient.revokeMembership("nurse");
    HttpResponse<String> response = pull(patient, body);
    assertThat(TestNode.parseJson(response).findValuesAsText("scope")).containsExactly("team");
    assertThat(response.headers().firstValue(Backlog.HEADER)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "'p1'",
        "['p1','p1']",
        "['p 1']",
        "[1]",
        "['p1'],'from':'head'",
        "['p1'],'waitSeconds':1",
        "['p1'],'follow':true"
      })
  void refusesInvalidRequest(String members) throws Exception {
    TestPatient patient = createPatient();
    HttpResponse<String> response =
        node.sendRequest(
            getPullCall(patient),
            "{'priorityPatients':" + members + "}",
            createToken(patient),
            Map.of("Accept", Frame.MEDIA_TYPE));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("priorityPatients");
  }

  @Test
  void acceptsUpTo64IdsOfAnyLength() throws Exception {
    TestPatient patient = createPatient();
    List<String> ids = IntStream.range(0, 65).mapToObj("'%0128d'"::formatted).toList();
    assertThat(pull(patient, "{'priorityPatients':" + ids + "}").statusCode()).isEqualTo(413);
    JsonNode page =
        TestNode.parseJson(pull(patient, "{'priorityPatients':" + ids.subList(0, 64) + "}"));
    assertThat(page.at("/events/1/skipped")).hasSize(64);
    assertThat(pull(patient, "{" + " ".repeat(16 << 10) + "}").statusCode()).isEqualTo(413);
  }

  private TestPatient createPatient() throws Exception {
    TestPatient patient = new TestPatient(node);
    patient.importChart();
    return patient;
  }

  /** Returns the body of a priority pull without its closing brace. */
  private String createBodyBeforeWriteAndPurge(TestPatient patient) throws Exception {
    String cursor = TestNode.parseJson(pull(patient, "{}")).get("cursor").asText();
    patient.push("colleague", "k", "", VISIT);
    patient.purge("'scope':'records','records':['chart']");
    return "{'cursor':'%s','priorityPatients':['%s']".formatted(cursor, patient.id);
  }

  private HttpResponse<String> pull(TestPatient patient, String body) throws Exception {
    return node.sendRequest(getPullCall(patient), body, createToken(patient));
  }

  private String createToken(TestPatient patient) {
    return node.createDeviceToken(patient.id + "-nurse", "tablet");
  }

  private static String getPullCall(TestPatient patient) {
    return "POST /v1/teams/" + patient.id + "/pull";
  }
}
