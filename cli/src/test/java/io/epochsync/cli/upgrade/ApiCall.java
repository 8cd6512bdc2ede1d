package io.epochsync.cli.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.cli.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;

/**
 * A request of the JSON API.
 *
 * @param caller {@link #ADMINISTRATOR}, {@link #NO_TOKEN}, or {@code USER/DEVICE}
 * @param body JSON with single quotes
 */
record ApiCall(String caller, String method, String path, String body) {
  static final ObjectMapper MAPPER = new ObjectMapper();
  static final String ADMINISTRATOR = "administrator";
  static final String NO_TOKEN = "";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  static ApiCall ofAdmin(String method, String path, String body) {
    return new ApiCall(ADMINISTRATOR, method, "/v1/admin/" + path, body);
  }

  static ApiCall ofAdminRead(String path) {
    return ofAdmin("GET", path, "");
  }

  static ApiCall ofPull(String caller, String team, String body) {
    return new ApiCall(caller, "POST", "/v1/teams/" + team + "/pull", body);
  }

  /** {@code options} has further members of the mutation, each followed by a comma. */
  static ApiCall ofPush(
      String caller, String patient, String key, String options, String... operations) {
    return new ApiCall(
        caller,
        "POST",
        "/v1/push",
        "{'mutations':[{'key':'%s','patient':'%s',%s'operations':[%s]}]}"
            .formatted(key, patient, options, String.join(",", operations)));
  }

  static String formatOperation(String type, String record, String dose) {
    return "{'op':'%s','record':'%s','set':{'dose':'%s'}}".formatted(type, record, dose);
  }

  /** Returns the body of the first response whose status is not 503. */
  JsonNode send(LocalCluster cluster, int node) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      HttpResponse<String> response =
          cluster
              .getHttpClient()
              .send(createRequest(cluster, node), HttpResponse.BodyHandlers.ofString());
      JsonNode document = MAPPER.readTree(response.body());
      if (response.statusCode() != 503
          && !document.at("/results/0/status").asText().equals("retry")) {
        return document;
      }
      Thread.sleep(100);
    }
    throw new IOException("node " + node + " stays unavailable for " + this);
  }

  HttpRequest createRequest(LocalCluster cluster, int node) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(cluster.getClientUrl(node) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .timeout(TIMEOUT);
    if (caller.equals(NO_TOKEN)) {
      return request.build();
    }
    String[] identity = caller.split("/", -1);
    String token =
        caller.equals(ADMINISTRATOR)
            ? cluster.createAdminToken()
            : cluster.createDeviceToken(identity[0], identity[1]);
    return request.header("Authorization", "Bearer " + token).build();
  }
}
