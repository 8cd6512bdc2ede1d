package io.epochsync.core.recovery;

import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.model.RecordCodec;
import java.util.List;

/** Items that one partition applies in order. */
public record RestoreBatch(int partition, List<RestoreItem> items) {
  public static final RecordCodec<RestoreBatch> CODEC = RecordCodec.of(RestoreBatch.class);
}
