package io.epochsync.consensus;

/** A request failed with an unknown outcome, and may succeed if it is repeated. */
public final class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UnavailableException(String message) {
    super(message, null, false, false);
  }
}
