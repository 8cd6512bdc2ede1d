package io.epochsync.protocol;

import java.util.Collections;
import java.util.List;

/** A refusal that reaches the caller as a problem response. The message is its {@code detail}. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** An estimate of a queue's wait is wrong once its cause ends, so no caller waits longer. */
  private static final int MAX_RETRY_AFTER_SECONDS = 10;

  private final ErrorCode code;
  private final transient List<String> replicas;
  private final int retryAfterSeconds;

  public ApiException(ErrorCode code, String detail) {
    this(code, detail, Collections.emptyList());
  }

  public ApiException(ErrorCode code, String detail, List<String> replicas) {
    this(code, detail, replicas, 1);
  }

  private ApiException(
      ErrorCode code, String detail, List<String> replicas, int retryAfterSeconds) {
    super(detail, null, false, false);
    this.code = code;
    this.replicas = replicas;
    this.retryAfterSeconds = retryAfterSeconds;
  }

  /** Returns a refusal whose request should be repeated after about {@code retryAfterMillis}. */
  public static ApiException createOverload(String detail, long retryAfterMillis) {
    long seconds = Math.max(1, Math.min(MAX_RETRY_AFTER_SECONDS, (retryAfterMillis + 999) / 1000));
    return new ApiException(ErrorCode.OVERLOADED, detail, Collections.emptyList(), (int) seconds);
  }

  /** Returns the refusal of a device whose turn comes in about {@code retryAfterMillis}. */
  public static ApiException createQueued(String detail, long retryAfterMillis) {
    int seconds = (int) Math.max(1, retryAfterMillis / 1000);
    return new ApiException(ErrorCode.QUEUED, detail, Collections.emptyList(), seconds);
  }

  /** Returns the {@code Retry-After} of a response with status 503. */
  public int getRetryAfterSeconds() {
    return retryAfterSeconds;
  }

  public ErrorCode getCode() {
    return code;
  }

  /**
   * Returns the base URLs to use after {@link ErrorCode#WRONG_NODE}, or after a slow node's 503.
   */
  public List<String> getReplicas() {
    return replicas;
  }
}
