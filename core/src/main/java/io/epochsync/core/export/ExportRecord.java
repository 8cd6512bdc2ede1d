package io.epochsync.core.export;

import io.epochsync.core.model.RecordCodec;

/** An event and the time of the log entry that committed it. In a snapshot that time is 0. */
public record ExportRecord(long timeMillis, ExportEvent event) {
  public static final RecordCodec<ExportRecord> CODEC = RecordCodec.of(ExportRecord.class);

  public boolean isFromSnapshot() {
    return timeMillis == 0;
  }
}
