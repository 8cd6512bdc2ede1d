package io.epochsync.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.filestore.FakeS3Server.Failure;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

@Timeout(120)
final class S3FailureTest {
  private static final String ENDPOINT_PROPERTY = "aws.endpointUrlS3";
  private static final byte[] CONTENT = {1, 2, 3};

  /** Exceeds the attempts of the SDK. */
  private static final int FAILURE_COUNT = 5;

  private final FakeS3Server server = new FakeS3Server();
  private final FileStore store =
      S3Store.open("s3://backups", createBuilder().endpointOverride(server.getEndpoint()));

  S3FailureTest() throws IOException {}

  @AfterEach
  void closeServer() {
    store.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "409, ConditionalRequestConflict, false",
    "503, SlowDown, false",
    "500, InternalError, true",
    "400, RequestTimeout, false",
    "400, ExpiredToken, false"
  })
  void createsFileAfterTransientFailures(int status, String code, boolean hasEffect)
      throws IOException {
    store.listFiles("backup");
    failRequests("PUT", new Failure(status, code, hasEffect));

    store.createFile("backup/1", CONTENT);

    assertThat(store.readFile("backup/1")).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @CsvSource({"403, AccessDenied", "400, ExpiredToken"})
  void failsAtOnceWithWrongCredentials(int status, String code) {
    server.failureSelector = _ -> new Failure(status, code, false);

    assertThatThrownBy(() -> store.listFiles("backup")).hasMessageContaining("Code: " + status);
  }

  @Test
  void failsAtOnceIfTheEndpointHasNeverAnswered() {
    server.close();

    assertThatThrownBy(store::listDirectories).hasMessageContaining("refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RequestTimeout", "ExpiredToken"})
  void takesNoTransientFailureForARefusalToListVersions(String code) throws IOException {
    store.listFiles("backup");
    AtomicInteger deletionCount = failRequests("?versions", new Failure(400, code, false));
    store.deleteOldVersions("backup");
    AtomicInteger listingCount = failRequests("?versions", new Failure(400, code, false));
    store.listDirectoriesWithOldVersions();

    assertThat(deletionCount).hasValueGreaterThan(FAILURE_COUNT);
    assertThat(listingCount).hasValueGreaterThan(FAILURE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsLeaseAfterFailedRenewals(boolean hasEffect) throws Exception {
    try (WriterLock lock = store.lockForWriting()) {
      CountDownLatch failures = new CountDownLatch(FAILURE_COUNT);
      server.failureSelector =
          request -> {
            boolean fails = request.startsWith("PUT") && failures.getCount() > 0;
            failures.countDown();
            return fails ? new Failure(500, "InternalError", hasEffect) : null;
          };
      failures.await();

      lock.requireHeld();
      store.createFile("backup/1", CONTENT);
    }

    assertThat(server.objects).containsKey("backup/1");
  }

  @Test
  void repeatsNoChangeAfterItsLeaseIsTakenOver() throws IOException {
    try (var _ = store.lockForWriting()) {
      server.failureSelector =
          request -> {
            server.objects.put(".lease/" + Integer.MAX_VALUE, new byte[0]);
            return request.contains("head") ? new Failure(503, "SlowDown", false) : null;
          };

      assertThatThrownBy(() -> store.replaceFile("backup/head", CONTENT))
          .hasMessageContaining("another backup is writing");
    }
  }

  @Test
  void sendsNoNewerChecksumToAnEndpointFromASystemProperty() throws IOException {
    System.setProperty(ENDPOINT_PROPERTY, server.getEndpoint().toString());
    try (FileStore customStore = S3Store.open("s3://backups", createBuilder())) {
      assertThat(customStore.readFileIdentity("id"))
          .as("the store must use the local server")
          .isEqualTo(store.readFileIdentity("id"));
      customStore.replaceFile("backup/head", CONTENT);
    } finally {
      System.clearProperty(ENDPOINT_PROPERTY);
    }

    assertThat(server.headerNames).isNotEmpty().noneMatch(name -> name.contains("checksum"));
  }

  /** Fails the first requests that contain {@code text}, and returns the count of all of those. */
  private AtomicInteger failRequests(String text, Failure failure) {
    AtomicInteger requestCount = new AtomicInteger();
    server.failureSelector =
        request ->
            request.contains(text) && requestCount.incrementAndGet() <= FAILURE_COUNT
                ? failure
                : null;
    return requestCount;
  }

  private static S3ClientBuilder createBuilder() {
    return S3Client.builder()
        .region(Region.US_EAST_1)
        .credentialsProvider(AnonymousCredentialsProvider.create());
  }
}
