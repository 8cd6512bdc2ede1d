package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a mutation in the log and in a binary push. It leaves out {@code team}, {@code
 * createPatient} and {@code history}, which only the receiving node uses.
 */
public final class MutationCodec {
  private static final int HOLD_ON_CONFLICT_FLAG = 1;
  private static final int HAS_AFTER_FLAG = 2;
  private static final int HAS_RESTORE_FLAG = 4;
  private static final int HAS_POLICIES_FLAG = 8;
  private static final int NEEDS_REVIEW_FLAG = 16;
  private static final int HAS_GUARDS_FLAG = 32;

  private MutationCodec() {}

  public static void writeMutation(Mutation mutation, ByteWriter writer) {
    List<Dependency> after = mutation.after();
    Long restoreId = mutation.findRestoreId();
    ConflictPolicies policies = mutation.policies();
    mutation.operations().write(writer.writeString(mutation.key()).writeString(mutation.patient()));
    writer
        .writeSignedVarint(mutation.baseVersion())
        .writeByte(
            (mutation.holdOnConflict() ? HOLD_ON_CONFLICT_FLAG : 0)
                | (after == null ? 0 : HAS_AFTER_FLAG)
                | (restoreId == null ? 0 : HAS_RESTORE_FLAG)
                | (mutation.needsReview() ? NEEDS_REVIEW_FLAG : 0)
                | (policies.isEmpty() ? 0 : HAS_POLICIES_FLAG)
                | (mutation.guards().isEmpty() ? 0 : HAS_GUARDS_FLAG));
    if (after != null) {
      writer.writeList(after, MutationCodec::writeDependency);
    }
    if (restoreId != null) {
      writer.writeVarint(restoreId);
    }
    if (!policies.isEmpty()) {
      writer
          .writeList(policies.overwriteFields(), MutationCodec::writeField)
          .writeStrings(policies.wholeRecords());
    }
    if (!mutation.guards().isEmpty()) {
      writer
          .writeList(mutation.guards().elements(), Guard::write)
          .writeBoolean(mutation.guards().isEnforced());
    }
  }

  public static Mutation readMutation(ByteReader reader) {
    return readMutation(reader, null, false, null);
  }

  static Mutation readMutation(
      ByteReader reader,
      @Nullable String team,
      boolean createPatient,
      Mutation.@Nullable History history) {
    String key = reader.readString();
    String patient = reader.readString();
    Operations operations = Operations.read(reader);
    long baseVersion = reader.readSignedVarint();
    int flags = reader.readBoundedInt(2 * HAS_GUARDS_FLAG - 1);
    NameReader names = new NameReader(reader);
    return new Mutation(
        key,
        patient,
        operations,
        baseVersion,
        team,
        (flags & HOLD_ON_CONFLICT_FLAG) != 0,
        createPatient,
        history,
        (flags & HAS_AFTER_FLAG) == 0 ? null : names.readAfter(),
        Mutation.Recovery.of(
            (flags & NEEDS_REVIEW_FLAG) != 0,
            (flags & HAS_RESTORE_FLAG) == 0 ? null : reader.readVarint()),
        (flags & HAS_POLICIES_FLAG) == 0
            ? ConflictPolicies.NONE
            : new ConflictPolicies(names.readFields(), names.readRecords()),
        (flags & HAS_GUARDS_FLAG) == 0 ? Guards.NONE : names.readGuards());
  }

  private static void writeDependency(Dependency dependency, ByteWriter writer) {
    writer
        .writeString(dependency.key())
        .writeVarint(dependency.version())
        .writeList(dependency.fields(), MutationCodec::writeField)
        .writeStrings(dependency.deletions());
  }

  private static void writeField(Dependency.RecordField name, ByteWriter writer) {
    writer.writeString(name.record()).writeString(name.field());
  }

  /**
   * Reads the lists of one mutation. Each element takes far more memory than input, so their total
   * is limited to what a valid mutation can have.
   */
  private static final class NameReader {
    private static final int MAX_ELEMENTS = Limits.MAX_MUTATION_BYTES / Long.BYTES;

    private final ByteReader reader;
    private int remainingCount = MAX_ELEMENTS;

    NameReader(ByteReader reader) {
      this.reader = reader;
    }

    List<Dependency> readAfter() {
      return readList(
          () ->
              new Dependency(
                  reader.readString(), reader.readVarint(), readFields(), readRecords()));
    }

    List<Dependency.RecordField> readFields() {
      return readList(
          () -> new Dependency.RecordField(reader.readString(), reader.readValidString()));
    }

    Guards readGuards() {
      int count = reader.readBoundedInt(Limits.MAX_GUARDS_PER_MUTATION);
      List<Guard> guards = new ArrayList<>(count);
      while (guards.size() < count) {
        guards.add(Guard.read(reader));
      }
      return new Guards(guards, reader.readBoolean());
    }

    List<String> readRecords() {
      return readList(reader::readString);
    }

    private <T> List<T> readList(Supplier<T> elementReader) {
      int count = reader.readCount();
      if (count == 0) {
        return Collections.emptyList();
      }
      remainingCount -= count;
      if (remainingCount < 0) {
        throw new MalformedDataException(
            "after and the policies have more than " + MAX_ELEMENTS + " keys and names");
      }
      List<T> elements = new ArrayList<>(count);
      while (elements.size() < count) {
        elements.add(elementReader.get());
      }
      return elements;
    }
  }
}
