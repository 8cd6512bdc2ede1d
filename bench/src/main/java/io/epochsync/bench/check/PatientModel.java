package io.epochsync.bench.check;

import io.epochsync.bench.evidence.Digests;
import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.Visits;
import io.epochsync.bench.plan.Write;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The expected history of one patient: the backlog from the plan, and then the measured writes in
 * the order of their acknowledged versions. It uses nothing that a pull returned. Not thread-safe.
 */
final class PatientModel {
  private final Plan plan;
  private final int patient;
  private final int backlogVersion;

  /** The first acknowledgement of each version after the backlog. */
  private final TreeMap<Integer, WriteOutcome> measuredWrites = new TreeMap<>();

  /** For each version after the backlog, the earliest acknowledgement of it or a later one. */
  private final TreeMap<Long, Integer> versionsByTime = new TreeMap<>();

  /** Whether a write can have been applied although a purge hid its acknowledgement. */
  private final boolean hasUnknownWrites;

  private int @Nullable [] changeHashes;
  private long @Nullable [] stateDigests;

  PatientModel(Plan plan, int patient, List<WriteOutcome> outcomes) {
    this.plan = plan;
    this.patient = patient;
    backlogVersion = plan.getBacklogHistory().getFinalVersion(patient);
    boolean isAnyUnknown = false;
    for (WriteOutcome outcome : outcomes) {
      if (outcome.reason() == null && outcome.version() > backlogVersion) {
        measuredWrites.merge(
            outcome.version(),
            outcome,
            (first, second) -> first.answeredMicros() <= second.answeredMicros() ? first : second);
      }
      isAnyUnknown |= outcome.wasRetried() && outcome.reason() == MutationResult.Reason.PURGED;
    }
    hasUnknownWrites = isAnyUnknown;
    for (WriteOutcome outcome : measuredWrites.descendingMap().values()) {
      if (versionsByTime.isEmpty() || outcome.answeredMicros() < versionsByTime.firstKey()) {
        versionsByTime.put(outcome.answeredMicros(), outcome.version());
      }
    }
  }

  int getBacklogVersion() {
    return backlogVersion;
  }

  /** Returns whether {@code version} can belong to a write whose result is unknown. */
  boolean isUnknown(int version) {
    return hasUnknownWrites && version > getLastKnownVersion();
  }

  /** Returns the highest version up to which every write is known. */
  int getLastKnownVersion() {
    return getChangeHashes().length - 1;
  }

  /** Returns the highest version that was acknowledged before {@code micros}. */
  int getAcknowledgedVersion(long micros) {
    Map.Entry<Long, Integer> entry = versionsByTime.lowerEntry(micros);
    return entry == null ? backlogVersion : entry.getValue();
  }

  /** Returns when a measured write was acknowledged with {@code version}, or 0 if none was. */
  long getAcknowledgementTime(int version) {
    WriteOutcome outcome = version > backlogVersion ? measuredWrites.get(version) : null;
    return outcome == null ? 0 : outcome.answeredMicros();
  }

  boolean matchesChange(int version, int hash) {
    return isUnknown(version)
        || (version >= 1 && version <= getLastKnownVersion() && getChangeHashes()[version] == hash);
  }

  boolean matchesState(int version, long digest) {
    return isUnknown(version)
        || (version <= getLastKnownVersion() && getStateDigests()[version] == digest);
  }

  /** Visits the known writes and their authors in version order. */
  void visitWrites(BiConsumer<Write, Integer> visitor) {
    Visits visits = new Visits(plan.getFleet().getVisitCount(patient));
    for (int version = 1; version <= backlogVersion; version++) {
      visitor.accept(
          plan.getWriteFactory().drawBacklogWrite(patient, version, visits),
          plan.getBacklogHistory().getAuthor(patient, version));
    }
    WriteOutcome outcome;
    for (int version = backlogVersion + 1;
        (outcome = measuredWrites.get(version)) != null;
        version++) {
      visitor.accept(outcome.write(), outcome.author());
    }
  }

  private int[] getChangeHashes() {
    if (changeHashes == null) {
      IntStream.Builder hashes = IntStream.builder().add(0);
      visitWrites(
          (write, author) ->
              hashes.add(
                  Digests.hashChange(
                      Names.formatUser(author), plan.getWriteFactory().createOperations(write))));
      changeHashes = hashes.build().toArray();
    }
    return changeHashes;
  }

  private long[] getStateDigests() {
    if (stateDigests == null) {
      StateDigest state = new StateDigest();
      state.applyOperations(
          Operations.encode(plan.getWriteFactory().createInitialRecords(patient)));
      LongStream.Builder digests = LongStream.builder().add(state.getDigest());
      visitWrites(
          (write, author) -> {
            state.applyOperations(plan.getWriteFactory().createOperations(write));
            digests.add(state.getDigest());
          });
      stateDigests = digests.build().toArray();
    }
    return stateDigests;
  }
}
