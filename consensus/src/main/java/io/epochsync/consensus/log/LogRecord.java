package io.epochsync.consensus.log;

import io.epochsync.consensus.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of the write-ahead log. */
sealed interface LogRecord {
  /**
   * The first record of a segment.
   *
   * @param previousEndOffset the valid length of the previous segment
   */
  record SegmentStart(int previousEndOffset) implements LogRecord {}

  /** An entry, which replaces the group's entries from {@code index} on. */
  record GroupEntry(int group, long index, Entry entry) implements LogRecord {}

  /**
   * Everything about a replica except its entries. Each segment starts with one for every group.
   *
   * @param commitIndex a lower bound of the group's commit index
   * @param base the position before the first entry that the log keeps
   * @param baseConfiguration the configuration in effect at {@code base}
   * @param isReset whether entries after {@code base} are discarded too
   * @param isDeleted whether this is the tombstone of a deleted replica
   */
  record GroupState(
      int group,
      Member member,
      List<Member> initialVoters,
      int term,
      @Nullable Member votedFor,
      long commitIndex,
      LogPosition base,
      Configuration baseConfiguration,
      boolean isReset,
      boolean isDeleted)
      implements LogRecord {
    GroupState withoutReset() {
      return new GroupState(
          group,
          member,
          initialVoters,
          term,
          votedFor,
          commitIndex,
          base,
          baseConfiguration,
          false,
          isDeleted);
    }
  }
}
