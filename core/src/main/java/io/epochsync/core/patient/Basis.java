package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Guards;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a write was built on, besides its base version.
 *
 * @param isStated whether the mutation had {@code after}. Otherwise {@code sources} are the held
 *     writes of its device, which has also seen its own applied writes.
 * @param isLost whether the base version includes a change that a restore has lost
 * @param policies the mutation's conflict policies, which a release follows too
 * @param guards the mutation's enforced guards, which a release evaluates again
 */
public record Basis(
    List<Source> sources, boolean isStated, boolean isLost, Policies policies, List<Guard> guards)
    implements RecordCodec.SelfEncoding {
  public static final Function<ByteReader, Basis> DECODER = Basis::read;

  static final RecordCodec<Basis> CODEC = RecordCodec.of(Basis.class);
  private static final RecordCodec<Source> SOURCE_CODEC = RecordCodec.of(Source.class);
  private static final RecordCodec<Policies> POLICIES_CODEC = RecordCodec.of(Policies.class);

  /** Feature level 4 has only the first flag, as a boolean. */
  private static final int IS_LOST_FLAG = 1;

  private static final int HAS_GUARDS_FLAG = 2;

  /** Creates the basis of a write without guards. */
  public Basis(List<Source> sources, boolean isStated, boolean isLost, Policies policies) {
    this(sources, isStated, isLost, policies, List.of());
  }

  /**
   * A write that must be applied first. Names are hashed, so that a purge need not erase them.
   *
   * @param version its version, or {@link #NOT_APPLIED} as of the decision
   * @param suppliedHashes the hashes of the fields that it supplied, and of the records whose
   *     deletion it supplied
   */
  public record Source(String key, long version, List<Long> suppliedHashes) {
    public static final long NOT_APPLIED = 0;

    /** Marks an element that is no write. Its {@code key} is the ID of a whole record. */
    private static final long UNWRITTEN_RECORD = -1;

    public static Source of(Dependency dependency, long version, Hashes hashes) {
      return new Source(
          dependency.key(),
          version,
          hashNames(dependency.fields(), dependency.deletions(), hashes));
    }
  }

  /** The hashes of the names in {@link ConflictPolicies}. */
  public record Policies(List<Long> overwriteFields, List<Long> wholeRecords) {
    public static final Policies NONE = new Policies(List.of(), List.of());

    public static Policies of(ConflictPolicies policies, Hashes hashes) {
      return policies.isEmpty()
          ? NONE
          : new Policies(
              hashNames(policies.overwriteFields(), List.of(), hashes),
              hashNames(List.of(), policies.wholeRecords(), hashes));
    }
  }

  private static Basis read(ByteReader reader) {
    List<Source> sources = reader.readList(Basis::readSource);
    boolean isStated = reader.readBoolean();
    int flags = reader.readBoundedInt(IS_LOST_FLAG | HAS_GUARDS_FLAG);
    return new Basis(
        sources,
        isStated,
        (flags & IS_LOST_FLAG) != 0,
        POLICIES_CODEC.read(reader),
        (flags & HAS_GUARDS_FLAG) == 0 ? List.of() : reader.readList(Guard::read));
  }

  private static Source readSource(ByteReader reader) {
    return SOURCE_CODEC.read(reader);
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeList(sources, SOURCE_CODEC::write)
        .writeBoolean(isStated)
        .writeByte((isLost ? IS_LOST_FLAG : 0) | (guards.isEmpty() ? 0 : HAS_GUARDS_FLAG));
    POLICIES_CODEC.write(policies, writer);
    if (!guards.isEmpty()) {
      writer.writeList(guards, Guard::write);
    }
  }

  /** Returns this basis with {@code records}, which conflict as a whole. */
  public Basis addWholeRecords(List<String> records) {
    return new Basis(
        Stream.concat(
                sources.stream(),
                records.stream()
                    .map(record -> new Source(record, Source.UNWRITTEN_RECORD, List.of())))
            .toList(),
        isStated,
        isLost,
        policies,
        guards);
  }

  /**
   * Returns the records of {@link #addWholeRecords} that none of {@code operations} names. Those
   * include the records whose operations a purge has removed.
   */
  public List<String> listUnwrittenRecords(Operations operations) {
    List<String> wholeRecords =
        sources.stream()
            .filter(source -> source.version == Source.UNWRITTEN_RECORD)
            .map(Source::key)
            .toList();
    if (wholeRecords.isEmpty()) {
      return List.of();
    }
    Set<String> namedRecords = new HashSet<>(operations.listRecords());
    return wholeRecords.stream().filter(namedRecords::add).toList();
  }

  /** Returns an equal basis that needs less memory. */
  Basis createCompactCopy() {
    return new Basis(
        sources.isEmpty()
            ? List.of()
            : new EncodedList<>(sources, SOURCE_CODEC::write, Basis::readSource),
        isStated,
        isLost,
        policies.equals(Policies.NONE)
            ? Policies.NONE
            : new Policies(
                UnboxedHashes.copyOf(policies.overwriteFields),
                UnboxedHashes.copyOf(policies.wholeRecords)),
        guards.isEmpty() ? List.of() : new EncodedList<>(guards, Guard::write, Guard::read));
  }

  boolean hasWholeRecordIds() {
    return sources.stream().anyMatch(source -> source.version == Source.UNWRITTEN_RECORD);
  }

  /** Returns the {@code sources} that are writes. */
  public List<Source> listDependencies() {
    return sources.stream().filter(source -> source.version != Source.UNWRITTEN_RECORD).toList();
  }

  public boolean hasUnappliedSource() {
    for (Source source : sources) {
      if (source.version == Source.NOT_APPLIED) {
        return true;
      }
    }
    return false;
  }

  /** Returns about the size of the encoding. */
  public int estimateBytes() {

    int byteCount =
        Long.BYTES * (policies.overwriteFields.size() + policies.wholeRecords.size())
            + Guards.estimateBytes(guards);
    for (Source source : sources) {
      byteCount += source.key.length() + Long.BYTES * (1 + source.suppliedHashes.size());
    }
    return byteCount;
  }

  private static List<Long> hashNames(
      List<Dependency.RecordField> fields, List<String> records, Hashes hashes) {
    List<Long> nameHashes = new ArrayList<>(fields.size() + records.size());
    for (Dependency.RecordField name : fields) {
      nameHashes.add(
          hashes.hashPair(hashes.hashText(name.record()), hashes.hashText(name.field())));
    }
    for (String record : records) {
      nameHashes.add(hashes.hashText(record));
    }
    return nameHashes;
  }
}
