package io.epochsync.cluster.data.erasure;

import io.epochsync.core.model.RecordCodec;

/** Changes the encoded responses to a sweep's polls. */
public final class TestReports {
  private static final RecordCodec<ShardEraser.Report> CODEC =
      RecordCodec.of(ShardEraser.Report.class);

  private TestReports() {}

  /** Returns {@code response} with {@code generation}, and with its progress unchanged. */
  public static byte[] replaceGeneration(byte[] response, long generation) {
    ShardEraser.Report report = CODEC.decode(response);
    return CODEC.encode(
        new ShardEraser.Report(
            generation, report.receivedSweepId(), report.completedSweepId(), report.purgeCounts()));
  }
}
