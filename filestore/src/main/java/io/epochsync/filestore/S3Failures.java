package io.epochsync.filestore;

import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Classifies the failures of one S3 client, whose calls it observes. Thread-safe. */
final class S3Failures implements ExecutionInterceptor {
  private static final int REQUEST_TIMEOUT = 408;
  private static final int NOT_IMPLEMENTED = 501;

  /** These come with a 4xx status. */
  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "ConditionalRequestConflict",
          "OperationAborted",
          "PriorRequestNotComplete",
          "RequestTimeout");

  /** The SDK refreshes its credentials and corrects its clock. */
  private static final Set<String> EXPIRY_CODES =
      Set.of("ExpiredToken", "RequestExpired", "RequestTimeTooSkewed", "TokenRefreshRequired");

  private static final Set<String> CREDENTIAL_CODES =
      Set.of("InvalidAccessKeyId", "InvalidToken", "SignatureDoesNotMatch");

  /** Until a call succeeds, a wrong endpoint or old credentials are likelier than an outage. */
  private volatile boolean hasSucceeded;

  @Override
  public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
    hasSucceeded = true;
  }

  boolean isTransient(SdkException failure) {
    if (failure instanceof S3Exception response) {
      return isTransientResponse(response)
          || (hasSucceeded && EXPIRY_CODES.contains(getCode(response)));
    }
    return hasSucceeded
        && Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(IOException.class::isInstance);
  }

  /** Returns whether the server denies or lacks this very call. */
  static boolean isRefusal(SdkException failure) {
    return failure instanceof S3Exception response
        && (response.statusCode() / 100 == 4 || response.statusCode() == NOT_IMPLEMENTED)
        && !isTransientResponse(response)
        && !EXPIRY_CODES.contains(getCode(response))
        && !CREDENTIAL_CODES.contains(getCode(response));
  }

  private static boolean isTransientResponse(S3Exception response) {
    int status = response.statusCode();
    return (status / 100 == 5 && status != NOT_IMPLEMENTED)
        || status == REQUEST_TIMEOUT
        || response.isThrottlingException()
        || TRANSIENT_CODES.contains(getCode(response));
  }

  private static String getCode(S3Exception response) {
    return response.awsErrorDetails() == null
        ? ""
        : Objects.requireNonNullElse(response.awsErrorDetails().errorCode(), "");
  }
}
