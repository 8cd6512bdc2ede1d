package io.epochsync.cluster.control.state;

import io.epochsync.core.model.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * Why a node leads fewer partitions than its peers. The node repeats the controller's last value in
 * its heartbeats, so that the next leader of the controller continues with it.
 *
 * @param countOffset how many partitions fewer it leads because of its lasting CPU pressure
 * @param verdict null unless the node is slow
 */
public record LeaderPenalty(int countOffset, @Nullable Verdict verdict) {
  public static final LeaderPenalty NONE = new LeaderPenalty(0, null);
  public static final RecordCodec<LeaderPenalty> CODEC = RecordCodec.of(LeaderPenalty.class);

  /** A slow node leads at most {@code leaderLimit} partitions. {@code reason} is for operators. */
  public record Verdict(String reason, int leaderLimit) {}
}
