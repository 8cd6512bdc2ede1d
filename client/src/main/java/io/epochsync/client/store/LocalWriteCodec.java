package io.epochsync.client.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Dependency.RecordField;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import java.util.List;

/**
 * The stored form of a {@link LocalWrite}. Release 0.1.0 wrote format 1, 0.2.0 format 2, and 0.3.0
 * and 0.4.0 format 3. Conflicts are reported to listeners only and not stored.
 */
final class LocalWriteCodec {
  private static final int FORMAT_VERSION = 4;

  private LocalWriteCodec() {}

  static byte[] encode(LocalWrite write) {
    Mutation mutation = write.mutation();
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(write.sequence())
            .writeString(mutation.key())
            .writeString(mutation.patient());
    mutation.operations().write(writer);
    writer
        .writeSignedVarint(mutation.baseVersion())
        .writeOptionalString(mutation.team())
        .writeBoolean(mutation.holdOnConflict())
        .writeBoolean(mutation.createPatient());
    Mutation.History history = mutation.history();
    writer.writeBoolean(history != null);
    if (history != null) {
      writer.writeString(history.team()).writeString(history.cursor());
    }
    List<Dependency> after = mutation.after();
    writer.writeBoolean(after != null);
    if (after != null) {
      writer.writeList(after, LocalWriteCodec::writeDependency);
    }
    MutationResult result = write.result();
    writer.writeBoolean(result != null);
    if (result != null) {
      writeResult(result, writer);
    }
    return writer
        .writeStrings(write.purgedRecords())
        .writeBoolean(write.isCreationObsolete())
        .writeVarint(write.replay().retainedAtMillis())
        .writeBoolean(write.replay().ownsVersion())
        .writeBoolean(write.replay().isBaseFinal())
        .writeBoolean(write.replay().needsReview())
        .writeOptionalString(write.purgeCheck().resyncTeam())
        .writeVarint(write.purgeCheck().stateCount())
        .writeOptionalString(write.replacedKey())
        .toByteArray();
  }

  static LocalWrite decode(byte[] bytes) {
    int format = Math.max(1, Math.min(FORMAT_VERSION, new ByteReader(bytes).readByte()));
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("local write", format);
    long sequence = reader.readVarint();
    Mutation mutation =
        new Mutation(
            reader.readString(),
            reader.readString(),
            Operations.read(reader),
            // Format 1 can lack a base version, and the write would then overwrite everything.
            Math.max(0, reader.readSignedVarint()),
            reader.readOptionalString(),
            // In format 1, overwriting was the default and not a choice of the author.
            reader.readBoolean() || format == 1,
            reader.readBoolean(),
            format >= 3 && reader.readBoolean()
                ? new Mutation.History(reader.readString(), reader.readString())
                : null,
            format >= 3 && reader.readBoolean()
                ? reader.readList(LocalWriteCodec::readDependency)
                : null);
    if (format == 1) {
      MutationResult result = reader.readBoolean() ? readFormat1Result(reader) : null;
      return new LocalWrite(
          sequence,
          mutation,
          result,
          Collections.emptyList(),
          false,
          ReplayState.INITIAL,
          PurgeCheck.NONE,
          null);
    }
    MutationResult result = reader.readBoolean() ? readResult(reader) : null;
    List<String> purgedRecords = reader.readStrings();
    if (format == 2) {
      // Skips the flag that a later write has changed the same field.
      reader.readBoolean();
    }
    return new LocalWrite(
        sequence,
        mutation,
        result,
        purgedRecords,
        reader.readBoolean(),
        format == 2
            ? ReplayState.INITIAL
            : new ReplayState(
                reader.readVarint(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean()),
        format == 2
            ? PurgeCheck.NONE
            : new PurgeCheck(reader.readOptionalString(), reader.readVarint()),
        format >= 4 ? reader.readOptionalString() : null);
  }

  private static void writeDependency(Dependency entry, ByteWriter writer) {
    writer
        .writeString(entry.key())
        .writeVarint(entry.version())
        .writeList(
            entry.fields(),
            (field, output) -> output.writeString(field.record()).writeString(field.field()))
        .writeStrings(entry.deletions());
  }

  private static Dependency readDependency(ByteReader reader) {
    return new Dependency(
        reader.readString(),
        reader.readVarint(),
        reader.readList(input -> new RecordField(input.readString(), input.readString())),
        reader.readStrings());
  }

  private static void writeResult(MutationResult result, ByteWriter writer) {
    Reason reason = result.reason();
    writer.writeEnum(result.status()).writeBoolean(reason != null);
    if (reason != null) {
      writer.writeEnum(reason);
    }
    writer.writeVarint(result.version()).writeOptionalString(result.detail());
  }

  private static MutationResult readResult(ByteReader reader) {
    return new MutationResult(
        reader.readEnum(Status.values()),
        reader.readBoolean() ? reader.readEnum(Reason.values()) : null,
        reader.readVarint(),
        false,
        Collections.emptyList(),
        reader.readOptionalString(),
        Collections.emptyList());
  }

  private static MutationResult readFormat1Result(ByteReader reader) {
    return reader.readBoolean()
        ? MutationResult.refused(reader.readEnum(Reason.values()), reader.readOptionalString())
        : MutationResult.applied(reader.readVarint(), false, Collections.emptyList());
  }
}
