package io.epochsync.filestore;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A {@link FileStore} in an S3-compatible bucket. The SDK finds the endpoint, the region and the
 * credentials in its usual variables and files.
 *
 * @param hasVersions whether a deletion has shown that the bucket keeps old versions
 */
record S3Store(
    S3Client client, S3Failures failures, String bucket, String prefix, AtomicBoolean hasVersions)
    implements FileStore {
  static final String SCHEME = "s3://";

  private static final int PRECONDITION_FAILED = 412;
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SHARED_CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final String SHARED_CONNECTION_COUNT = "256";

  static FileStore open(String target, S3ClientBuilder builder) throws IOException {
    return new GuardedStore(createStore(target, builder, null), RETRY_TIMEOUT);
  }

  static FileStore openShared(String target, S3ClientBuilder builder) throws IOException {
    // By default the JDK keeps 5 idle connections, so most concurrent calls would open a new one.
    System.getProperties().putIfAbsent("http.maxConnections", SHARED_CONNECTION_COUNT);
    return createStore(target, builder, SHARED_CALL_TIMEOUT);
  }

  private static S3Store createStore(
      String target, S3ClientBuilder builder, @Nullable Duration callTimeout) throws IOException {
    String[] parts = target.substring(SCHEME.length()).replaceAll("/+$", "").split("/", 2);
    if (parts[0].isEmpty()) {
      throw new IllegalArgumentException("the target " + target + " names no bucket");
    }
    try {
      builder.httpClientBuilder(UrlConnectionHttpClient.builder());
      // Other servers than Amazon's often lack host names for buckets, and the newer checksums.
      boolean isCustom = hasCustomEndpoint(builder);
      S3Failures failures = new S3Failures();
      S3Client client =
          builder
              .overrideConfiguration(
                  settings ->
                      settings.addExecutionInterceptor(failures).apiCallTimeout(callTimeout))
              .forcePathStyle(isCustom)
              .requestChecksumCalculation(
                  isCustom
                      ? RequestChecksumCalculation.WHEN_REQUIRED
                      : RequestChecksumCalculation.WHEN_SUPPORTED)
              .build();
      String prefix = parts.length == 1 ? "" : parts[1] + "/";
      return new S3Store(client, failures, parts[0], prefix, new AtomicBoolean());
    } catch (SdkException e) {
      throw new IOException("cannot open " + target + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String getLocation() {
    return SCHEME + bucket + "/" + prefix;
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    runCall(name, () -> client.putObject(startPut(name).build(), RequestBody.fromBytes(content)));
  }

  @Override
  public void createFile(String name, byte[] content) throws IOException {
    try {
      client.putObject(startPut(name).ifNoneMatch("*").build(), RequestBody.fromBytes(content));
    } catch (SdkException e) {
      if (!(e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED)) {
        throw describeFailure(name, e);
      }
      // A request is repeated if its response was lost.
      if (!Arrays.equals(readFile(name), content)) {
        throw new FileAlreadyExistsException(getLocation() + name);
      }
    }
  }

  @Override
  public byte @Nullable [] readFile(String name) throws IOException {
    try {
      return client
          .getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException e) {
      throw describeFailure(name, e);
    }
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    return runCall(
        name,
        () ->
            client
                .listObjectsV2(list -> list.bucket(bucket).prefix(prefix + name).maxKeys(1))
                .contents()
                .stream()
                .anyMatch(object -> object.key().equals(prefix + name)));
  }

  /** Other servers than Amazon's can have buckets with the same name. */
  @Override
  public long readFileIdentity(String name) {
    String endpoint =
        client
            .serviceClientConfiguration()
            .endpointOverride()
            .map(uri -> uri.getAuthority() + uri.getPath().replaceAll("/+$", ""))
            .orElse("");
    return (endpoint + getLocation()).hashCode();
  }

  @Override
  public WriterLock lockForWriting() throws IOException {
    return FileLease.acquire(this, LEASE_TIMEOUT);
  }

  @Override
  public List<String> listDirectories() throws IOException {
    return runCall(
        "",
        () ->
            client
                .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix).delimiter("/"))
                .commonPrefixes()
                .stream()
                .map(this::getDirectoryName)
                .toList());
  }

  @Override
  public List<String> listDirectoriesWithOldVersions() throws IOException {
    try {
      return client
          .listObjectVersionsPaginator(list -> list.bucket(bucket).prefix(prefix).delimiter("/"))
          .commonPrefixes()
          .stream()
          .map(this::getDirectoryName)
          .toList();
    } catch (SdkException e) {
      if (S3Failures.isRefusal(e)) {
        return listDirectories();
      }
      throw describeFailure("", e);
    }
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    String start = prefix + directory + "/";
    return runCall(
        directory,
        () ->
            client
                .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start))
                .contents()
                .stream()
                .map(S3Object::key)
                .map(key -> key.substring(start.length()))
                .toList());
  }

  @Override
  public void deleteFiles(String directory, List<String> files) throws IOException {
    for (String file : files) {
      String name = directory + "/" + file;
      DeleteObjectResponse response =
          runCall(
              name, () -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
      if (Boolean.TRUE.equals(response.deleteMarker())) {
        hasVersions.set(true);
      }
    }
  }

  @Override
  public void deleteOldVersions(String directory) throws IOException {
    try {
      // A delete marker that went first would make the version below it current again.
      visitVersionPages(directory, page -> page.versions().forEach(this::deleteOldVersion));
      visitVersionPages(directory, page -> page.deleteMarkers().forEach(this::deleteMarker));
    } catch (SdkException e) {
      if (!S3Failures.isRefusal(e)) {
        throw describeFailure(directory, e);
      }
      if (hasVersions.get()) {
        throw new RetainedVersionsException(getLocation() + directory, e);
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Reads one page ahead, because a listing continues at the last version of the previous page. */
  private void visitVersionPages(String directory, Consumer<ListObjectVersionsResponse> visitor) {
    ListObjectVersionsResponse previous = ListObjectVersionsResponse.builder().build();
    for (ListObjectVersionsResponse page :
        client.listObjectVersionsPaginator(
            list -> list.bucket(bucket).prefix(prefix + directory + "/"))) {
      visitor.accept(previous);
      previous = page;
    }
    visitor.accept(previous);
  }

  private void deleteOldVersion(ObjectVersion version) {
    if (!Boolean.TRUE.equals(version.isLatest())) {
      hasVersions.set(true);
      deleteVersion(version.key(), version.versionId(), version.size() > 0);
    }
  }

  private void deleteMarker(DeleteMarkerEntry marker) {
    deleteVersion(marker.key(), marker.versionId(), false);
  }

  /** Ignores a refusal unless the version {@code hasContent}. */
  private void deleteVersion(String key, String versionId, boolean hasContent) {
    try {
      client.deleteObject(delete -> delete.bucket(bucket).key(key).versionId(versionId));
    } catch (S3Exception e) {
      if (hasContent || !S3Failures.isRefusal(e)) {
        throw e;
      }
    }
  }

  /** Only a built client has the endpoint from the SDK's variables, properties and profiles. */
  private static boolean hasCustomEndpoint(S3ClientBuilder builder) {
    try (S3Client client = builder.build()) {
      return client.serviceClientConfiguration().endpointOverride().isPresent();
    }
  }

  private String getDirectoryName(CommonPrefix directory) {
    return directory.prefix().substring(prefix.length(), directory.prefix().length() - 1);
  }

  private PutObjectRequest.Builder startPut(String name) {
    return PutObjectRequest.builder().bucket(bucket).key(prefix + name);
  }

  private <T> T runCall(String name, Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (SdkException e) {
      throw describeFailure(name, e);
    }
  }

  private IOException describeFailure(String name, SdkException failure) {
    String message = getLocation() + name + ": " + failure.getMessage();
    return failures.isTransient(failure)
        ? new TransientStoreException(message, failure)
        : new IOException(message, failure);
  }
}
