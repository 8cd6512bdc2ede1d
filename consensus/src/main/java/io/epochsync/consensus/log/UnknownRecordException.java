package io.epochsync.consensus.log;

/** A log record has a valid checksum and an unknown format. Recovery must not discard it. */
final class UnknownRecordException extends MalformedRecordException {
  private static final long serialVersionUID = 1L;

  UnknownRecordException(MalformedRecordException cause) {
    super(
        "the write-ahead log has an intact record that this release cannot read ("
            + cause.getMessage()
            + "); it is left unchanged, so start the release that wrote it");
    initCause(cause);
  }
}
