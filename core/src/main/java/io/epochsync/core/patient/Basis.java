package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.Dependency;
import java.util.ArrayList;
import java.util.List;

/**
 * What a write was built on, besides its base version.
 *
 * @param isStated whether the mutation had {@code after}. Otherwise {@code sources} are the held
 *     writes of its device, which has also seen its own applied writes.
 * @param isLost whether the base version includes a change that a restore has lost
 */
public record Basis(List<Source> sources, boolean isStated, boolean isLost) {
  static final RecordCodec<Basis> CODEC = RecordCodec.of(Basis.class);

  /**
   * A write that must be applied first. Names are hashed, so that a purge need not erase them.
   *
   * @param version its version, or {@link #NOT_APPLIED} as of the decision
   * @param suppliedHashes the hashes of the fields that it supplied, and of the records whose
   *     deletion it supplied
   */
  public record Source(String key, long version, List<Long> suppliedHashes) {
    public static final long NOT_APPLIED = 0;

    public static Source of(Dependency dependency, long version, Hashes hashes) {
      List<Long> supplied =
          new ArrayList<>(dependency.fields().size() + dependency.deletions().size());
      for (Dependency.RecordField name : dependency.fields()) {
        supplied.add(
            hashes.hashPair(hashes.hashText(name.record()), hashes.hashText(name.field())));
      }
      for (String record : dependency.deletions()) {
        supplied.add(hashes.hashText(record));
      }
      return new Source(dependency.key(), version, supplied);
    }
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
    return sources.stream()
        .mapToInt(source -> source.key.length() + Long.BYTES * (1 + source.suppliedHashes.size()))
        .sum();
  }
}
