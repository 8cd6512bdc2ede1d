package io.epochsync.backup.archive;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A {@link FileStore} in an S3-compatible bucket. The SDK finds the endpoint, the region and the
 * credentials in its usual variables and files.
 */
record S3Store(S3Client client, String bucket, String prefix) implements FileStore {
  static final String SCHEME = "s3://";

  private static final int PRECONDITION_FAILED = 412;
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

  static FileStore open(String target, S3ClientBuilder builder) throws IOException {
    String[] parts = target.substring(SCHEME.length()).replaceAll("/+$", "").split("/", 2);
    if (parts[0].isEmpty()) {
      throw new IllegalArgumentException("the target " + target + " names no bucket");
    }
    // Other servers than Amazon's often lack host names for buckets, and the newer checksums.
    boolean isCustom =
        System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
    try {
      S3Client client =
          builder
              .httpClientBuilder(UrlConnectionHttpClient.builder())
              .forcePathStyle(isCustom)
              .requestChecksumCalculation(
                  isCustom
                      ? RequestChecksumCalculation.WHEN_REQUIRED
                      : RequestChecksumCalculation.WHEN_SUPPORTED)
              .build();
      return new LockCheckingStore(
          new S3Store(client, parts[0], parts.length == 1 ? "" : parts[1] + "/"));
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
      // The SDK repeats a request whose response was lost.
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
                .map(CommonPrefix::prefix)
                .map(name -> name.substring(prefix.length(), name.length() - 1))
                .toList());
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
      runCall(name, () -> client.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
    }
  }

  @Override
  public void close() {
    client.close();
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
    return new IOException(getLocation() + name + ": " + failure.getMessage(), failure);
  }
}
