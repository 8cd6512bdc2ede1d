package io.epochsync.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.client.PushJson;
import io.epochsync.client.runtime.HttpTransport;
import io.epochsync.client.runtime.Transport;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.client.wire.WriteStatus;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PullRequest;
import io.epochsync.protocol.PushCodec;
import io.epochsync.protocol.TeamRoute;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A tablet of one team that uses only the JSON API, and parses its pages after the download. */
final class JsonTablet implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The members {@code cursor} and {@code hasMore} are within this many bytes of a page's end. */
  private static final int PAGE_END_BYTES = 1024;

  private final Transport transport;
  private final String token;
  private final TeamRoute route;
  private final List<byte[]> unparsedPages = new ArrayList<>();
  private final Map<String, Map<String, Map<String, String>>> recordsByPatient = new HashMap<>();
  private String cursor;

  JsonTablet(LocalCluster cluster, KeyStore trustStore, String user) {
    transport = new HttpTransport(trustStore);
    token = cluster.createDeviceToken(user, "json");
    route =
        ResponseDecoder.decodeTeams(
                sendRequest(cluster.getClientUrl(0), RequestEncoder.TEAMS_PATH, null))
            .getFirst();
  }

  void pushMutations(List<Mutation> mutations) {
    String json = PushJson.formatPush(PushCodec.encodePush(mutations));
    byte[] response = postToLeader(RequestEncoder.PUSH_PATH, json.getBytes(StandardCharsets.UTF_8));
    for (WriteStatus status : ResponseDecoder.decodeStatuses(response, mutations.size())) {
      MutationResult result = status.result();
      if (result.status() != MutationResult.Status.APPLIED) {
        throw new AssertionError("a mutation was not applied: " + result);
      }
    }
  }

  void pullPages() throws IOException {
    JsonNode pageEnd;
    do {
      PullRequest request =
          new PullRequest(route.team(), cursor, false, Limits.DEFAULT_PAGE_BYTES, 0, false);
      byte[] page =
          postToLeader(
              RequestEncoder.getPullPath(route.team()), RequestEncoder.encodePull(request));
      unparsedPages.add(page);
      int length = Math.min(page.length, PAGE_END_BYTES);
      String text = new String(page, page.length - length, length, StandardCharsets.UTF_8);
      pageEnd = MAPPER.readTree("{" + text.substring(text.lastIndexOf("\"cursor\":")));
      cursor = pageEnd.get("cursor").asText();
    } while (pageEnd.get("hasMore").asBoolean());
  }

  /** Applies the downloaded pages, and returns the JSON values by patient, record and field. */
  Map<String, Map<String, Map<String, String>>> parsePages() throws IOException {
    for (byte[] page : unparsedPages) {
      for (JsonNode event : MAPPER.readTree(page).get("events")) {
        event.path("records").forEach(record -> setFields(event, record, record.get("fields")));
        event.path("operations").forEach(record -> setFields(event, record, record.get("set")));
      }
    }
    unparsedPages.clear();
    return recordsByPatient;
  }

  private void setFields(JsonNode event, JsonNode record, JsonNode fields) {
    Map<String, String> values =
        recordsByPatient
            .computeIfAbsent(event.get("patient").asText(), _ -> new HashMap<>())
            .computeIfAbsent(record.get("record").asText(), _ -> new HashMap<>());
    fields.properties().forEach(field -> values.put(field.getKey(), field.getValue().toString()));
  }

  @Override
  public void close() {
    transport.close();
  }

  private byte[] postToLeader(String path, byte[] body) {
    return sendRequest(route.replicas().getFirst(), path, body);
  }

  private byte[] sendRequest(String baseUrl, String path, byte[] body) {
    ResponseCollector collector = new ResponseCollector();
    transport.send(
        new Transport.Request(baseUrl, path, "application/json", body, () -> token), collector);
    return collector.result.orTimeout(2, TimeUnit.MINUTES).join();
  }

  private static final class ResponseCollector implements Transport.ResponseHandler {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final ByteWriter body = new ByteWriter();

    @Override
    public void onHeaders(int status, String retryAfter) {
      if (status != 200) {
        onFailure("HTTP status is " + status + ", expected 200");
      }
    }

    @Override
    public void onData(ByteBuffer data) {
      byte[] bytes = new byte[data.remaining()];
      data.get(bytes);
      body.writeRaw(bytes);
    }

    @Override
    public void onEnd() {
      result.complete(body.toByteArray());
    }

    @Override
    public void onFailure(String detail) {
      result.completeExceptionally(new IOException(detail));
    }
  }
}
