package io.epochsync.consensus.raft;

import io.epochsync.consensus.log.GroupLog;

/**
 * The size of the end of a leader's log, which only grows there. A call visits only the entries
 * that have entered or left the range since the previous one. Owned by the event loop.
 */
final class LogSuffixSize {
  private final GroupLog log;
  private long firstIndex;
  private long lastIndex;
  private long byteCount;

  LogSuffixSize(GroupLog log) {
    this.log = log;
  }

  /** Returns the size of the entries from {@code index} on, which must exceed the base index. */
  long sumBytesFrom(long index) {
    boolean isReusable =
        log.getBaseIndex() < firstIndex && firstIndex <= index && index <= lastIndex;
    byteCount =
        isReusable
            ? byteCount
                - log.sumBytes(firstIndex, index - 1)
                + log.sumBytes(lastIndex + 1, log.getLastIndex())
            : log.sumBytes(index, log.getLastIndex());
    firstIndex = index;
    lastIndex = log.getLastIndex();
    return byteCount;
  }
}
