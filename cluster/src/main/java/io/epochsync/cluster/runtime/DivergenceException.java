package io.epochsync.cluster.runtime;

/** A replica has applied its log with other outcomes than the majority of its group. */
public final class DivergenceException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DivergenceException(String message) {
    super(message);
  }
}
