package io.epochsync.cluster.control.state;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.Tag;

/**
 * Evidence that the cluster has lost committed entries without a declaration.
 *
 * @param historyId the history in which the evidence was found. A later declaration outdates it,
 *     unless {@code kind} is {@code PARTITIONS}.
 * @param evidence a clause for the log and for error messages
 */
public record HistoryLoss(long historyId, Kind kind, String evidence) {
  public static final RecordCodec<HistoryLoss> CODEC = RecordCodec.of(HistoryLoss.class);

  /** The source of the evidence. */
  public enum Kind {
    /** The cluster has signed a cursor at a log position that it lacks. */
    @Tag(0)
    CURSOR,
    /** A majority of the nodes has started on copies of their files. */
    @Tag(1)
    COPIES,
    /** Two partitions disagree on their messages. See {@link InconsistencyRecord}. */
    @Tag(2)
    PARTITIONS
  }
}
