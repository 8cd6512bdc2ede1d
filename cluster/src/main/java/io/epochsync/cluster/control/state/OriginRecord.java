package io.epochsync.cluster.control.state;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import java.lang.reflect.Type;

/**
 * Marks a cluster that was created to receive a backup. It serves nothing until that has finished.
 *
 * @param dataId that of the cluster which was backed up
 */
public record OriginRecord(long dataId, ClusterManifest.Progress progress) implements StateRecord {
  private static final RecordCodec<OriginRecord> CODEC = RecordCodec.of(OriginRecord.class);

  static OriginRecord readContent(ByteReader reader) {
    return CODEC.read(reader);
  }

  public static ApiException createUnfinishedError() {
    return new ApiException(
        ErrorCode.UNAVAILABLE, "the cluster waits for the end of 'epochsync restore'");
  }

  @Override
  public Type getType() {
    return Type.ORIGIN;
  }

  @Override
  public String getKey() {
    return "";
  }

  @Override
  public void writeContent(ByteWriter writer) {
    CODEC.write(this, writer);
  }
}
