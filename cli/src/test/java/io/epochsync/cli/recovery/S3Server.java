package io.epochsync.cli.recovery;

import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.core.testing.Conditions;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A MinIO process on loopback, with the empty bucket {@code backups}. */
final class S3Server implements AutoCloseable {
  private static final String USER = "drill";

  private final String password = UUID.randomUUID().toString();
  private final String address;
  private final Process process;

  S3Server(Path directory) throws Exception {
    int port = LocalClusterOptions.findFreeBasePort(1);
    address = "127.0.0.1:" + port;
    Files.createDirectories(directory.resolve("data/backups"));
    ProcessBuilder builder =
        new ProcessBuilder(
                Objects.requireNonNullElse(System.getenv("MINIO_PATH"), "minio"),
                "server",
                "--address",
                address,
                "--certs-dir",
                directory.resolve("certificates").toString(),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("server.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                USER,
                "MINIO_ROOT_PASSWORD",
                password,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    process = builder.start();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + address + "/minio/health/cluster")).build();
      Conditions.waitUntil(
          "MinIO is ready",
          () ->
              client
                  .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                  .handle((response, failure) -> failure == null && response.statusCode() == 200)
                  .join());
    }
  }

  /** Returns variables with which the AWS SDK looks nowhere but at this server. */
  Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL", "http://" + address,
        "AWS_REGION", "us-east-1",
        "AWS_ACCESS_KEY_ID", USER,
        "AWS_SECRET_ACCESS_KEY", password,
        "AWS_EC2_METADATA_DISABLED", "true",
        "AWS_CONFIG_FILE", "/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE", "/dev/null");
  }

  S3Client createClient() {
    return S3Client.builder()
        .httpClientBuilder(UrlConnectionHttpClient.builder())
        .endpointOverride(URI.create("http://" + address))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(() -> AwsBasicCredentials.create(USER, password))
        .build();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
