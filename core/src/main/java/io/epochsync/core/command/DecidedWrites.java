package io.epochsync.core.command;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.EncodedChange;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.ScratchArray;
import io.epochsync.protocol.Tag;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The mutations of a push with their leader's decisions, which stay encoded in their log entry. It
 * has only what applying them reads, so no replica can act on more than the log has. Not
 * thread-safe.
 *
 * <p>Each write is a form, the content ID and the entry count for which its decision holds, and a
 * length. The patient follows, and then an {@link EncodedChange}, nothing for a skipped write, or
 * else the key, operations, base version and {@link Decision}.
 */
public final class DecidedWrites implements RecordCodec.SelfEncoding {
  /** A result refers to the array of its reader, which must not change. */
  public static final Function<ByteReader, DecidedWrites> DECODER = DecidedWrites::read;

  /** The content ID of a write whose copy must be looked up by its patient. */
  private static final long UNKNOWN_CONTENT_ID = 0;

  private static final RecordCodec<Decision> DECISION_CODEC = RecordCodec.of(Decision.class);
  private static final Form[] FORMS = Form.values();
  private static final ScratchArray ENCODING = new ScratchArray();
  private static final ScratchArray BODY_ENCODING = new ScratchArray();
  private static final int TYPICAL_WRITE_BYTES = 256;

  private final int count;
  private final byte[] bytes;
  private final int start;
  private final int length;
  private @Nullable Summary summary;

  /** What the prefetch, the application and the fingerprint of an entry read, in one pass. */
  private record Summary(long[] patientHashes, long[] contentIds, boolean hasHold) {}

  /** The order of the constants is part of the storage format. */
  public enum Form {
    @Tag(0)
    SKIP,
    @Tag(1)
    CHANGE,
    @Tag(2)
    HOLD,
    @Tag(3)
    OTHER
  }

  private DecidedWrites(int count, byte[] bytes, int start, int length) {
    this.count = count;
    this.bytes = bytes;
    this.start = start;
    this.length = length;
  }

  /**
   * {@code copies} has the copy for which each decision was made, or null. {@code keys} has the
   * packed key of each mutation that can be an {@link EncodedChange}.
   */
  public static DecidedWrites encode(
      List<Mutation> mutations,
      @Nullable PackedKey[] keys,
      List<Decision> decisions,
      @Nullable PatientCopy[] copies) {
    ByteWriter writer = ENCODING.acquireWriter(TYPICAL_WRITE_BYTES * copies.length);
    ByteWriter body = BODY_ENCODING.acquireWriter(16 * TYPICAL_WRITE_BYTES);
    for (int index = 0; index < copies.length; index++) {
      PatientCopy copy = copies[index];
      Decision decision = decisions.get(index);
      body.clear();
      writer
          .writeEnum(
              writeBody(mutations.get(index), decision, copy == null ? null : keys[index], body))
          .writeVarint(copy == null ? UNKNOWN_CONTENT_ID : copy.getContentId())
          .writeSignedVarint(decision.entryCount())
          .writeVarint(body.size())
          .writeRaw(body);
    }
    return new DecidedWrites(copies.length, writer.toByteArray(), 0, writer.size());
  }

  private static DecidedWrites read(ByteReader reader) {
    int count = reader.readCount();
    int length = reader.readCount();
    return new DecidedWrites(count, reader.getArray(), reader.skip(length), length);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeVarint(count).writeVarint(length).writeRaw(bytes, start, length);
  }

  public int getCount() {
    return count;
  }

  /** Returns the hash of each write's patient ID. The caller must not modify the result. */
  public long[] hashPatients(Hashes hashes) {
    return summarize(hashes).patientHashes;
  }

  /** Returns whether a write has the form {@code HOLD}. */
  public boolean hasHold(Hashes hashes) {
    return summarize(hashes).hasHold;
  }

  private Summary summarize(Hashes hashes) {
    if (summary == null) {
      long[] patientHashes = new long[count];
      long[] contentIds = new long[count];
      boolean hasHold = false;
      Cursor cursor = new Cursor();
      for (int index = 0; cursor.next(); index++) {
        ByteReader body = cursor.openBody();
        int patientLength = body.readCount();
        patientHashes[index] = hashes.hashRange(bytes, body.getPosition(), patientLength);
        contentIds[index] = cursor.contentId;
        hasHold |= cursor.form == Form.HOLD;
      }
      summary = new Summary(patientHashes, contentIds, hasHold);
    }
    return summary;
  }

  /** Returns the copy of each write's patient in {@code team}. It can miss. */
  public @Nullable PatientCopy[] findCopies(Team team, Hashes hashes) {
    @Nullable PatientCopy[] copies =
        team.findLoadedCopies(hashPatients(hashes), summarize(hashes).contentIds);
    Cursor fallback = new Cursor();
    for (int index = 0, visitedCount = 0; index < count; index++) {
      if (copies[index] == null) {
        for (; visitedCount <= index; visitedCount++) {
          fallback.next();
        }
        copies[index] = team.findCopy(fallback.decodePatient());
      }
    }
    return copies;
  }

  private static Form writeBody(
      Mutation mutation, Decision decision, @Nullable PackedKey key, ByteWriter body) {
    body.writeString(mutation.patient());
    if (decision instanceof Decision.Skip) {
      return Form.SKIP;
    }
    if (key != null
        && decision instanceof Decision.Apply apply
        && EncodedChange.tryWrite(key, mutation.operations(), apply.conflicts(), body)) {
      return Form.CHANGE;
    }
    mutation.operations().write(body.writeString(mutation.key()));
    DECISION_CODEC.write(decision, body.writeSignedVarint(mutation.baseVersion()));
    return decision.isHold() ? Form.HOLD : Form.OTHER;
  }

  /** A write of the form {@code HOLD} or {@code OTHER}. */
  public record Write(Mutation mutation, Decision decision) {}

  /** Visits the writes in order. Not thread-safe. */
  public final class Cursor {
    private final ByteReader reader = new ByteReader(bytes, start, length);
    private Form form = Form.SKIP;
    private long contentId;
    private long entryCount;
    private int bodyStart;

    /** Advances to the next write. Returns false at the end. */
    public boolean next() {
      if (!reader.hasRemaining()) {
        return false;
      }
      form = reader.readEnum(FORMS);
      contentId = reader.readVarint();
      entryCount = reader.readSignedVarint();
      bodyStart = reader.skip(reader.readCount());
      return true;
    }

    public Form getForm() {
      return form;
    }

    /** See {@link Decision#entryCount}. */
    public long getEntryCount() {
      return entryCount;
    }

    public String decodePatient() {
      return openBody().readString();
    }

    /**
     * Moves {@code change} to this write of the form {@code CHANGE}, which takes {@code version}.
     */
    public void selectChange(EncodedChange change, long version) {
      change.moveTo(bytes, bodyStart, version);
    }

    public Write decodeWrite() {
      ByteReader body = openBody();
      String patient = body.readString();
      Mutation mutation =
          new Mutation(
              body.readString(),
              patient,
              Operations.read(body),
              body.readSignedVarint(),
              null,
              false,
              false);
      return new Write(mutation, DECISION_CODEC.read(body));
    }

    private ByteReader openBody() {
      return new ByteReader(bytes, bodyStart, reader.getPosition() - bodyStart);
    }
  }
}
