package io.epochsync.client.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * A mutation made on this device, and its outcome so far.
 *
 * @param sequence the position in the upload queue
 * @param result null while the write is queued; never has the status {@code RETRY}
 * @param awaitsPurgeNotice whether the server rejected the write as purged before a page named the
 *     purged record, so that its operations may still contain purged data
 */
public record LocalWrite(
    long sequence, Mutation mutation, @Nullable MutationResult result, boolean awaitsPurgeNotice) {
  private static final int FORMAT_VERSION = 1;

  public boolean isQueued() {
    return result == null;
  }

  public boolean hasStatus(MutationResult.Status status) {
    return result != null && result.status() == status;
  }

  public LocalWrite withResult(MutationResult newResult) {
    return new LocalWrite(sequence, mutation, newResult, false);
  }

  /** Returns this write rejected as purged, with only {@code operations} left. */
  public LocalWrite rejectAsPurged(Operations operations, boolean newAwaitsPurgeNotice) {
    Mutation remainder =
        new Mutation(
            mutation.key(),
            mutation.patient(),
            operations,
            mutation.baseVersion(),
            mutation.team(),
            mutation.holdOnConflict(),
            mutation.createPatient());
    return new LocalWrite(
        sequence,
        remainder,
        MutationResult.refused(MutationResult.Reason.PURGED),
        newAwaitsPurgeNotice);
  }

  /** Returns the bytes that a {@link Storage} adapter stores. */
  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(sequence)
            .writeString(mutation.key())
            .writeString(mutation.patient());
    mutation.operations().write(writer);
    writer
        .writeSignedVarint(mutation.baseVersion())
        .writeOptionalString(mutation.team())
        .writeBoolean(mutation.holdOnConflict())
        .writeBoolean(mutation.createPatient());
    writer.writeBoolean(result != null);
    if (result != null) {
      MutationResult.Reason reason = result.reason();
      writer.writeBoolean(reason != null);
      if (reason == null) {
        writer.writeVarint(result.version());
      } else {
        writer.writeEnum(reason).writeOptionalString(result.detail());
      }
    }
    return writer.writeBoolean(awaitsPurgeNotice).toByteArray();
  }

  /** Decodes {@link #encode}'s bytes. Conflicts are reported to listeners only and not stored. */
  public static LocalWrite decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("local write", FORMAT_VERSION);
    long sequence = reader.readVarint();
    Mutation mutation =
        new Mutation(
            reader.readString(),
            reader.readString(),
            Operations.read(reader),
            reader.readSignedVarint(),
            reader.readOptionalString(),
            reader.readBoolean(),
            reader.readBoolean());
    MutationResult result = null;
    if (reader.readBoolean()) {
      result =
          reader.readBoolean()
              ? MutationResult.refused(
                  reader.readEnum(MutationResult.Reason.values()), reader.readOptionalString())
              : MutationResult.applied(reader.readVarint(), false, Collections.emptyList());
    }
    return new LocalWrite(sequence, mutation, result, reader.readBoolean());
  }
}
