package io.epochsync.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.protocol.AttachmentDescriptor;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Uploads and downloads the largest attachments through one node with TLS and a small heap, and
 * checks every chunk. The arguments are a new directory, and optionally {@code minio}.
 */
final class AttachmentBenchmark {
  private static final int ATTACHMENT_COUNT = 8;
  private static final int CONNECTION_COUNT = 24;
  private static final int CLIENT_COUNT = 6;
  private static final int ROUND_COUNT = 4;
  private static final int CHUNK_COUNT = AttachmentDescriptor.MAX_CHUNK_COUNT;

  private final List<byte[]> chunks = new ArrayList<>();
  private final LocalCluster cluster;
  private final String token;

  /** One client has one I/O thread, which would be the limit. */
  private final List<HttpClient> clients = new ArrayList<>();

  private AttachmentBenchmark(LocalCluster cluster) {
    this.cluster = cluster;
    token = cluster.createDeviceToken("nurse", "tablet");
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .sslContext(cluster.getHttpClient().sslContext())
              .build());
    }
    for (int index = 0; index < CHUNK_COUNT; index++) {
      chunks.add(new byte[AttachmentDescriptor.CHUNK_BYTES]);
      new Random(index).nextBytes(chunks.getLast());
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    try (S3Server server = arguments.length > 1 ? new S3Server(directory.resolve("s3")) : null) {
      List<String> prefix = new ArrayList<>(List.of("env"));
      if (server != null) {
        server.getEnvironment().forEach((name, value) -> prefix.add(name + "=" + value));
      }
      Map<String, ?> files =
          Map.of(
              "location",
              server == null ? "../files" : "s3://backups",
              "uploadMegabytesPerDevicePerDay",
              1 << 20);
      try (LocalCluster cluster =
          LocalCluster.start(
              LocalClusterOptions.of(directory, 1, 4, LocalClusterOptions.findFreeBasePort(1))
                  .withTls(true)
                  .withCommandPrefix(_ -> prefix)
                  .withConfigOverrides(Map.of("files", files))
                  .withJvmOptions(List.of("-Xmx512m")))) {
        AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
        Stream.of("team create north", "team grant north nurse", "patient assign p1 north")
            .forEach(admin::runSuccessfully);
        new AttachmentBenchmark(cluster).runRounds();
      }
    } finally {
      LocalCluster.deleteDirectory(directory);
    }
  }

  private void runRounds() throws Exception {
    List<String> hashes =
        chunks.stream().map(chunk -> '"' + AttachmentDescriptor.computeHash(chunk) + '"').toList();
    for (int record = 0; record < ATTACHMENT_COUNT; record++) {
      String push =
          """
          {"mutations":[{"key":"k%d","patient":"p1","operations":[{"op":"create","record":"r%d","set":{"$attachment":
            {"size":%d,"mediaType":"video/mp4","encryptionKey":"%s","chunkHashes":%s}}}]}]}
          """
              .formatted(record, record, AttachmentDescriptor.MAX_BYTES, "7".repeat(64), hashes);
      send("POST", "/v1/push", push.getBytes(UTF_8));
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      measureTransfer("PUT");
      measureTransfer("GET");
    }
  }

  private void measureTransfer(String method) throws Exception {
    List<Callable<?>> calls = new ArrayList<>();
    for (int number = 0; number < ATTACHMENT_COUNT * CHUNK_COUNT; number++) {
      int index = number / ATTACHMENT_COUNT;
      String path =
          "/v1/patients/p1/attachments/r" + number % ATTACHMENT_COUNT + "/chunks/" + index;
      calls.add(
          () ->
              method.equals("PUT")
                  ? send(method, path, chunks.get(index))
                  : assertThat(Arrays.equals(send(method, path, new byte[0]), chunks.get(index)))
                      .isTrue());
    }
    Duration startCpu = readCpuTime();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
      for (Future<?> call : calls.stream().map(executor::submit).toList()) {
        call.get();
      }
    }
    double megabytes = (double) ATTACHMENT_COUNT * AttachmentDescriptor.MAX_BYTES / 1e6;
    System.out.printf(
        "%s: %.0f MB/s, %.1f ms of the node's CPU for each MB%n",
        method,
        megabytes * 1e9 / (System.nanoTime() - startNanos),
        readCpuTime().minus(startCpu).toMillis() / megabytes);
  }

  private Duration readCpuTime() {
    return cluster.getProcess(0).info().totalCpuDuration().orElseThrow();
  }

  private byte[] send(String method, String path, byte[] body) throws Exception {
    HttpResponse<byte[]> response =
        clients
            .get((int) (Thread.currentThread().threadId() % CLIENT_COUNT))
            .send(
                HttpRequest.newBuilder(URI.create(cluster.getClientUrl(0) + path))
                    .header("Authorization", "Bearer " + token)
                    .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                    .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    assertThat(response.statusCode()).as(() -> new String(response.body(), UTF_8)).isEqualTo(200);
    return response.body();
  }
}
