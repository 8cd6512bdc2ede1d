package io.epochsync.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochsync.cli.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** The demo's teams, users and synthetic patients. */
final class DemoData {
  private static final List<String> TEAMS = List.of("north", "south");
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int IMPORT_BATCH_SIZE = 250;
  private static final int MAX_RETRY_COUNT = 60;
  private static final long RETRY_DELAY_MILLIS = 500;

  private DemoData() {}

  /** Creates the data in the empty {@code cluster}, and returns what the page needs to use it. */
  static DemoConfig populateCluster(LocalCluster cluster, int patientsPerTeam)
      throws IOException, InterruptedException {
    List<DemoConfig.Tablet> tablets = new ArrayList<>();
    for (String team : TEAMS) {
      String user = "nurse-" + (tablets.size() + 1);
      sendAdminRequest(cluster, "PUT", "teams/" + team, "");
      sendAdminRequest(cluster, "PUT", "teams/" + team + "/members/" + user, "");
      tablets.add(
          new DemoConfig.Tablet(team, user, cluster.createDeviceToken(user, "tablet-" + team)));
    }
    LocalDate date = LocalDate.now(ZoneId.systemDefault());
    DemoPatients patients = new DemoPatients(date);
    for (String team : TEAMS) {
      for (int start = 0; start < patientsPerTeam; start += IMPORT_BATCH_SIZE) {
        importPatients(
            cluster,
            IntStream.range(start, Math.min(patientsPerTeam, start + IMPORT_BATCH_SIZE))
                .mapToObj(index -> patients.createPatient(team, index))
                .toList());
      }
    }
    importPatients(cluster, patients.examples);
    return new DemoConfig(
        UUID.randomUUID().toString(),
        cluster.getClientUrls(),
        cluster.createAdminToken(),
        tablets,
        new DemoConfig.Schedule(
            DemoPatients.OWN_ROUTE, date.toString(), patients.scheduledPatients),
        patients.examples.stream().map(DemoPatients.Patient::patient).toList());
  }

  private static void importPatients(LocalCluster cluster, List<DemoPatients.Patient> patients)
      throws IOException, InterruptedException {
    StringBuilder lines = new StringBuilder();
    for (DemoPatients.Patient patient : patients) {
      lines.append(MAPPER.writeValueAsString(patient)).append('\n');
    }
    JsonNode errors =
        MAPPER
            .readTree(sendAdminRequest(cluster, "POST", "import", lines.toString()))
            .path("errors");
    if (!errors.isEmpty()) {
      throw new IOException("the import of the demo's patients failed: " + errors);
    }
  }

  private static String sendAdminRequest(
      LocalCluster cluster, String method, String path, String jsonLines)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getClientUrl(0) + "/v1/admin/" + path))
            .header("Authorization", "Bearer " + cluster.createAdminToken())
            .header("Content-Type", "application/x-ndjson")
            .method(method, HttpRequest.BodyPublishers.ofString(jsonLines))
            .build();
    return sendWithRetries(cluster.getHttpClient(), request);
  }

  /** Returns the body of the response. Repeats {@code request}, which is idempotent, after 503. */
  static String sendWithRetries(HttpClient client, HttpRequest request)
      throws IOException, InterruptedException {
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    for (int count = 0; response.statusCode() == 503 && count < MAX_RETRY_COUNT; count++) {
      Thread.sleep(RETRY_DELAY_MILLIS);
      response = client.send(request, HttpResponse.BodyHandlers.ofString());
    }
    if (response.statusCode() != 200) {
      throw new IOException(
          request.method()
              + " "
              + request.uri()
              + " answered "
              + response.statusCode()
              + ": "
              + response.body());
    }
    return response.body();
  }
}
