package io.epochsync.consensus.log;

/** Bytes from a file or a peer do not follow their format. */
public class MalformedRecordException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedRecordException(String message) {
    super(message);
  }
}
