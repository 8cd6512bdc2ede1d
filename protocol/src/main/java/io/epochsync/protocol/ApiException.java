package io.epochsync.protocol;

import java.util.Collections;
import java.util.List;

/** A refusal that reaches the caller as a problem response. The message is its {@code detail}. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final transient List<String> replicas;

  public ApiException(ErrorCode code, String detail) {
    this(code, detail, Collections.emptyList());
  }

  public ApiException(ErrorCode code, String detail, List<String> replicas) {
    super(detail, null, false, false);
    this.code = code;
    this.replicas = replicas;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the base URLs to use after {@link ErrorCode#WRONG_NODE}. */
  public List<String> getReplicas() {
    return replicas;
  }
}
