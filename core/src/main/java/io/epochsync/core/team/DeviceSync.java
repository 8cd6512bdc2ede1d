package io.epochsync.core.team;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Tag;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one pull, or the latest of many, tells about one store's copy of {@code team}.
 *
 * @param store null if the client names none, which counts as one store of the device
 * @param client the name and version of the client library, or null if it sends none
 * @param uploadHashes the hash codes of the patients whose attachments the store has yet to upload.
 *     It has confirmed no removal of theirs.
 * @param missingChangeCount the changes of the feed that followed the store's cursor at {@code
 *     timeMillis}. It is null without a cursor of this history, during a resync of the team, and
 *     before {@link FeatureLevel#MISSING_CHANGE_COUNTS}.
 */
public record DeviceSync(
    String team,
    Author reader,
    Kind kind,
    long accessEpoch,
    long timeMillis,
    @Nullable String store,
    @Nullable String client,
    List<Integer> uploadHashes,
    @Nullable Long missingChangeCount)
    implements RecordCodec.SelfEncoding {
  public static final Function<ByteReader, DeviceSync> DECODER = DeviceSync::read;

  /** Is added to the stored ordinal of the kind if {@code uploadHashes} follows. */
  private static final int UPLOAD_FLAG = 64;

  /** Is added if {@code missingChangeCount} follows. Level 5 refuses it as an unknown kind. */
  private static final int COUNT_FLAG = 32;

  /** A store that follows its team lacks fewer changes than this at a pull. */
  private static final long MIN_CATCH_UP_CHANGE_COUNT = 1_000;

  private static final RecordCodec<Author> AUTHOR_CODEC = RecordCodec.of(Author.class);
  private static final Kind[] KINDS = Kind.values();

  public DeviceSync(
      String team,
      Author reader,
      Kind kind,
      long accessEpoch,
      long timeMillis,
      @Nullable String store,
      @Nullable String client) {
    this(team, reader, kind, accessEpoch, timeMillis, store, client, List.of(), null);
  }

  /** A pull as it was logged before feature level 3. */
  public record Legacy(String team, Author reader, Kind kind, long accessEpoch, long timeMillis) {
    public DeviceSync toSync() {
      return new DeviceSync(team, reader, kind, accessEpoch, timeMillis, null, null);
    }
  }

  /** What a pull says about its sender. See {@link io.epochsync.protocol.PullRequest}. */
  public record Sender(
      Author reader,
      @Nullable String store,
      @Nullable String client,
      boolean isErasurePending,
      List<String> uploadPatients) {
    /** A client that names no store may keep removed text, as those of 0.1.0 and 0.2.0 do. */
    public boolean promisesErasure() {
      return store != null && !isErasurePending;
    }
  }

  /** The order of the constants is part of the storage format. */
  public enum Kind {
    /** The pull had no cursor. A new device receives nothing removed up to {@code accessEpoch}. */
    @Tag(0)
    STARTED,
    /** The pull's cursor proves that the device has applied the removals up to that epoch. */
    @Tag(1)
    CONFIRMED,
    /** As {@link #REMOVAL_SENT} in entries of feature level 1, which delete the device's row. */
    @Tag(2)
    TEAM_REMOVED,
    /** In entries of feature level 2, the pull was answered with the removal of the team. */
    @Tag(3)
    REMOVAL_SENT,
    /**
     * The store has lost the team, and has erased its copy. From feature level 4 on, {@code
     * accessEpoch} of such a pull is the membership epoch at which it was served.
     */
    @Tag(4)
    REMOVAL_CONFIRMED
  }

  private static DeviceSync read(ByteReader reader) {
    String team = reader.readString();
    Author author = AUTHOR_CODEC.read(reader);
    int tag = reader.readBoundedInt(UPLOAD_FLAG + COUNT_FLAG + KINDS.length - 1);
    if (tag % COUNT_FLAG >= KINDS.length) {
      throw new MalformedDataException("unknown kind " + tag + " of a device's sync");
    }
    return new DeviceSync(
        team,
        author,
        KINDS[tag % COUNT_FLAG],
        reader.readVarint(),
        reader.readVarint(),
        readNullableString(reader),
        readNullableString(reader),
        (tag & UPLOAD_FLAG) == 0 ? List.of() : reader.readList(ByteReader::readInt),
        (tag & COUNT_FLAG) == 0 ? null : Long.valueOf(reader.readVarint()));
  }

  /** A row of feature level 2 ends before the store. */
  private static @Nullable String readNullableString(ByteReader reader) {
    return reader.hasRemaining() && reader.readBoolean() ? reader.readString() : null;
  }

  @Override
  public void write(ByteWriter writer) {
    AUTHOR_CODEC.write(reader, writer.writeString(team));
    writer
        .writeVarint(
            kind.ordinal()
                + (uploadHashes.isEmpty() ? 0 : UPLOAD_FLAG)
                + (missingChangeCount == null ? 0 : COUNT_FLAG))
        .writeVarint(accessEpoch)
        .writeVarint(timeMillis);
    writeNullableString(store, writer);
    writeNullableString(client, writer);
    if (!uploadHashes.isEmpty()) {
      writer.writeList(uploadHashes, (hash, output) -> output.writeInt(hash));
    }
    if (missingChangeCount != null) {
      writer.writeVarint(missingChangeCount);
    }
  }

  private static void writeNullableString(@Nullable String text, ByteWriter writer) {
    writer.writeBoolean(text != null);
    if (text != null) {
      writer.writeString(text);
    }
  }

  /** Returns whether the store may have an attachment of {@code patient}, whatever its epoch. */
  public boolean mayHaveUpload(String patient) {
    return uploadHashes.contains(patient.hashCode());
  }

  /** Returns its position in the registry. A space sorts before every character of an ID. */
  public String formatPosition() {
    return formatDevicePosition(reader) + (store == null ? "" : " " + store);
  }

  static String formatDevicePosition(Author device) {
    return device.user() + " " + device.device();
  }

  DeviceSync withoutStore() {
    return new DeviceSync(
        team,
        reader,
        kind,
        accessEpoch,
        timeMillis,
        null,
        client,
        uploadHashes,
        missingChangeCount);
  }

  public DeviceSync withMissingChangeCount(@Nullable Long count) {
    return new DeviceSync(
        team, reader, kind, accessEpoch, timeMillis, store, client, uploadHashes, count);
  }

  /** Returns this sync without the components that {@code featureLevel} cannot decode. */
  public DeviceSync limitToLevel(int featureLevel) {
    return featureLevel >= FeatureLevel.MISSING_CHANGE_COUNTS ? this : withMissingChangeCount(null);
  }

  boolean hasCaughtUp() {
    return missingChangeCount != null && missingChangeCount < MIN_CATCH_UP_CHANGE_COUNT;
  }

  /** Returns false if the store has removed the team. */
  public boolean hasCopy() {
    return kind == Kind.STARTED || kind == Kind.CONFIRMED;
  }
}
