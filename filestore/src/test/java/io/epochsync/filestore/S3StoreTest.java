package io.epochsync.filestore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

final class S3StoreTest {
  @Test
  void fileIdentityDependsOnTheBucketAndTheServer() throws IOException {
    long identity = readIdentity("s3://backups/sync", "http://127.0.0.1:1");

    assertThat(readIdentity("s3://backups/sync", "http://127.0.0.1:1")).isEqualTo(identity);
    assertThat(readIdentity("s3://copy/sync", "http://127.0.0.1:1")).isNotEqualTo(identity);
    assertThat(readIdentity("s3://backups/sync", "http://127.0.0.1:2")).isNotEqualTo(identity);
  }

  @Test
  void fileIdentityDependsOnThePathOfTheEndpointExceptForItsLastSlash() throws IOException {
    long identity = readIdentity("s3://backups/sync", "http://127.0.0.1:1/east");

    assertThat(readIdentity("s3://backups/sync", "http://127.0.0.1:1/east/")).isEqualTo(identity);
    assertThat(readIdentity("s3://backups/sync", "http://127.0.0.1:1/west")).isNotEqualTo(identity);
  }

  /** Sends no request to {@code endpoint}. */
  private static long readIdentity(String target, String endpoint) throws IOException {
    try (FileStore store =
        S3Store.open(
            target,
            S3Client.builder()
                .region(Region.US_EAST_1)
                .credentialsProvider(AnonymousCredentialsProvider.create())
                .endpointOverride(URI.create(endpoint)))) {
      return store.readFileIdentity(".target/id");
    }
  }
}
