package io.epochsync.core.patient;

/**
 * Relates a copy's stored image to its team's feed: the copy's changes after {@code version} start
 * at {@code endOffset}. That is true whatever the store holds, and a read checks that the image has
 * reached {@code version}. A wrong expectation therefore costs only that read.
 *
 * @param endOffset meaningless while the copy still has {@code version}
 */
public record ImageStamp(long version, long endOffset) {
  /** The image lacks changes whose offset is unknown, or that precede the copy's admission. */
  static final long UNKNOWN = -1;
}
