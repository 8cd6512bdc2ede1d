package io.epochsync.client.wire;

import io.epochsync.protocol.ErrorCode;
import java.util.Collections;
import java.util.List;

/**
 * A request that failed, with or without a response.
 *
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 * @param code the stable code of a problem response, or the empty string
 * @param replicas the base URLs to use after status 421
 * @param retryAfterMillis the response's {@code Retry-After}, or 0
 */
public record Problem(
    int status, String code, String detail, List<String> replicas, long retryAfterMillis) {
  /** The status of a request that ended without a complete, well-formed response. */
  public static final int NO_RESPONSE = 0;

  public static Problem withoutResponse(String detail) {
    return new Problem(NO_RESPONSE, "", detail, Collections.emptyList(), 0);
  }

  public static Problem ofStorageFailure(RuntimeException cause) {
    return new Problem(
        NO_RESPONSE,
        "storage_failed",
        String.valueOf(cause.getMessage()),
        Collections.emptyList(),
        0);
  }

  public boolean hasCode(ErrorCode errorCode) {
    return code.equals(errorCode.getWireName());
  }

  /** Returns whether the same request can succeed later or on another node. */
  public boolean isTransient() {
    return status == NO_RESPONSE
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
