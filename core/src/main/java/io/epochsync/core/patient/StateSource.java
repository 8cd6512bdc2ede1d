package io.epochsync.core.patient;

import io.epochsync.core.store.Store;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Operations;
import org.jspecify.annotations.Nullable;

/**
 * The whole state of a copy, which any thread can read. If the stored image is recent enough, its
 * records are the state. Otherwise the journal is applied to it. Each read returns null if the
 * content has been deleted.
 */
public final class StateSource {
  private final String patient;
  private final ContentSnapshot snapshot;
  private final long imageVersion;
  private final long endOffset;

  /** The state has to include every change of {@code copy} before {@code requiredOffset}. */
  public StateSource(PatientCopy copy, long requiredOffset) {
    patient = copy.getPatient();
    snapshot = copy.createSnapshot();
    boolean isImageRecent = copy.getImageEndOffset() >= requiredOffset;
    imageVersion = isImageRecent ? copy.getImageVersion() : ImageStamp.UNKNOWN;
    endOffset = isImageRecent ? copy.getImageEndOffset() : Long.MAX_VALUE;
  }

  /** Returns the offset of the first existing change that the state can lack, or the maximum. */
  public long getEndOffset() {
    return endOffset;
  }

  public Event.@Nullable State readState(Store store) {
    StoredRecords records = readStoredRecords(store);
    return records == null
        ? buildState(store)
        : Event.State.ofWhole(
            patient,
            records.version(),
            Operations.read(
                Compression.readSection(records.section(), Integer.MAX_VALUE, byte[]::new)));
  }

  /** Returns the payload of a {@code STATE} frame, without decoding a recent image. */
  public byte @Nullable [] readPayload(Store store) {
    StoredRecords records = readStoredRecords(store);
    if (records != null) {
      return FrameCodec.encodeWholeState(patient, records.version(), records.section()).payload();
    }
    Event.State state = buildState(store);
    return state == null ? null : FrameCodec.encodeState(state).payload();
  }

  private @Nullable StoredRecords readStoredRecords(Store store) {
    return imageVersion == ImageStamp.UNKNOWN
        ? null
        : snapshot.readStoredRecords(store, imageVersion);
  }

  private Event.@Nullable State buildState(Store store) {
    return snapshot.readImage(
        store,
        PatientImage.Scope.RECORDS,
        image -> Event.State.ofWhole(patient, image.getVersion(), image.getRecords().encodeAll()));
  }
}
