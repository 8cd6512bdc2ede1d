package io.epochsync.client.wire;

import io.epochsync.protocol.ErrorCode;
import java.util.Collections;
import java.util.List;

/**
 * A request that failed, with or without a response.
 *
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 * @param code the stable code of a problem response or of a failure on the device, or the empty
 *     string
 * @param replicas the base URLs to use after status 421
 * @param retryAfterMillis the response's {@code Retry-After}, or 0
 */
public record Problem(
    int status, String code, String detail, List<String> replicas, long retryAfterMillis) {
  /** The status of a request that ended without a complete, well-formed response. */
  public static final int NO_RESPONSE = 0;

  public static final String STORAGE_FAILED = "storage_failed";
  public static final String TOKEN_FAILED = "token_failed";
  public static final String IDENTITY_MISMATCH = "identity_mismatch";
  public static final String OWNER_UNKNOWN = "owner_unknown";
  public static final String INDEX_TOO_LARGE = "index_too_large";
  public static final String TOO_MANY_ROWS = "too_many_rows";
  public static final String UNSENT_WRITES = "unsent_writes";
  public static final String UNVERIFIED_WRITES = "unverified_writes";

  public static Problem withoutResponse(String detail) {
    return new Problem(NO_RESPONSE, "", detail, Collections.emptyList(), 0);
  }

  public static Problem ofLocalFailure(String code, String detail) {
    return new Problem(NO_RESPONSE, code, detail, Collections.emptyList(), 0);
  }

  public static Problem ofStorageFailure(RuntimeException cause) {
    return ofLocalFailure(STORAGE_FAILED, String.valueOf(cause.getMessage()));
  }

  /** Returns whether the cause is on the device, so that another node would not help. */
  public boolean isLocal() {
    return status == NO_RESPONSE && !code.isEmpty();
  }

  /**
   * Returns whether the link, a proxy, the node or the storage failed, any of which may take less
   * data.
   */
  public boolean canDependOnSize() {
    return code.isEmpty() || code.equals(STORAGE_FAILED) || status == 500;
  }

  /**
   * Returns whether the server or a proxy has refused a request that may pass with less content.
   */
  public boolean canDependOnContent() {
    return status == ErrorCode.TOO_LARGE.getHttpStatus()
        || status == ErrorCode.INVALID_REQUEST.getHttpStatus()
        || (status == ErrorCode.FORBIDDEN.getHttpStatus() && code.isEmpty());
  }

  public boolean hasCode(ErrorCode errorCode) {
    return code.equals(errorCode.getWireName());
  }

  /** Returns whether the request failed for lack of a valid token of the store's owner. */
  public boolean isTokenMissing() {
    return hasCode(ErrorCode.UNAUTHENTICATED)
        || code.equals(TOKEN_FAILED)
        || code.equals(IDENTITY_MISMATCH);
  }

  /** Returns whether the token can be the cause of this failure, for example by its size. */
  public boolean canDependOnToken() {
    return isTokenMissing() || !isTransient();
  }

  /** Returns whether the same request can succeed later or on another node. */
  public boolean isTransient() {
    return (status == NO_RESPONSE
            && (code.isEmpty() || code.equals(STORAGE_FAILED) || code.equals(TOKEN_FAILED)))
        || status == 408
        || status == 421
        || status == 429
        || status >= 500;
  }

  @Override
  public String toString() {
    return status == NO_RESPONSE
        ? detail
        : "HTTP " + status + (code.isEmpty() ? "" : " " + code) + ": " + detail;
  }
}
