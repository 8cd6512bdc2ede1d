package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.StateSource;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.StateBundle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StateBundle} of some copies. The stamp is a feed offset below which the states include
 * every change.
 *
 * <p>A stored bundle is never updated, so each use checks each of its states: it must belong to the
 * copy's admission, and include its required changes and record purges. If that holds for exactly
 * the requested states, the row is the result. Otherwise the others are left out or built.
 */
final class BundleBuild implements SharedBuild<Payload> {
  static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  /** The reader's feed continues here, so the states need not include later changes. */
  final long resumeOffset;

  final List<Long> admissionEpochs;

  private final Retention retention;
  private final List<PatientCopy> copies;
  private final byte @Nullable [] rowKey;

  /** It is fixed here, so that a job from before a purge is not cached for later readers. */
  private final Key key;

  /** A stored bundle, whose states include the changes before {@code offset}. */
  record Row(long offset, List<Long> admissionEpochs, byte[] payload) {}

  /** A record purge changes the key, because it requires a later offset of only one state. */
  private record Key(Object teamIdentity, List<Long> admissionEpochs, long purgeEndOffset) {}

  private record Source(
      String patient, long admissionEpoch, long requiredOffset, StateSource state) {}

  /** {@code rowKey} is that of a stored bundle which can have some of the states, or null. */
  BundleBuild(
      Object teamIdentity,
      List<PatientCopy> copies,
      byte @Nullable [] rowKey,
      long resumeOffset,
      Retention retention) {
    this.retention = retention;
    this.copies = copies;
    this.rowKey = rowKey;
    this.resumeOffset = resumeOffset;
    admissionEpochs = copies.stream().map(copy -> copy.getAdmission().epoch()).toList();
    key =
        new Key(
            teamIdentity,
            admissionEpochs,
            copies.stream().mapToLong(PatientCopy::getPurgeEndOffset).max().orElseThrow());
  }

  @Override
  public Object getKey() {
    return key;
  }

  @Override
  public long getRequiredStamp() {
    return Math.min(
        resumeOffset,
        copies.stream().mapToLong(PatientCopy::getChangeEndOffset).max().orElseThrow());
  }

  @Override
  public Retention getRetention() {
    return retention;
  }

  @Override
  public Job<Payload> createJob(@Nullable Stamped<Payload> outdated) {
    List<Source> sources =
        copies.stream()
            .map(
                copy ->
                    new Source(
                        copy.getPatient(),
                        copy.getAdmission().epoch(),
                        copy.getRequiredBundleOffset(resumeOffset),
                        new StateSource(copy, copy.getRequiredStateOffset(resumeOffset))))
            .toList();
    return new Job<>(resumeOffset, store -> buildPayload(sources, store));
  }

  private @Nullable Payload buildPayload(List<Source> sources, Store store) {
    byte[] value = rowKey == null ? null : store.get(rowKey);
    Row row = value == null ? null : ROW_CODEC.decode(value);
    Set<String> keptPatients = new HashSet<>();
    List<Event.State> builtStates = new ArrayList<>();
    for (Source source : sources) {
      if (row != null
          && row.offset >= source.requiredOffset
          && row.admissionEpochs.contains(source.admissionEpoch)) {
        keptPatients.add(source.patient);
        continue;
      }
      Event.State state = source.state.readState(store);
      if (state == null) {
        return null;
      }
      builtStates.add(state);
    }
    if (row == null || keptPatients.isEmpty()) {
      return Payload.wrap(StateBundle.encode(builtStates));
    }
    return Payload.wrap(
        builtStates.isEmpty() && keptPatients.size() == row.admissionEpochs.size()
            ? row.payload
            : StateBundle.update(row.payload, keptPatients, builtStates));
  }
}
