package io.epochsync.core.patient;

import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.Operations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A held or discarded write and its operations.
 *
 * @param operations in a {@link HomeLedger}, only their record IDs are reliable. {@link
 *     PatientImage#readHeldMutations} returns the operations themselves.
 * @param baseVersion the version that its author stated, or else the one at which it was held.
 *     Feature level 1 did not store it, so it is 0 for a write that was held then.
 * @param refusedCallIds the latest calls whose release of it was refused
 * @param basis null if it was held before feature level 3
 * @param discard who discarded it and when, or null while it is held
 */
public record HeldMutation(
    HeldWrite write,
    Operations operations,
    long baseVersion,
    List<Long> refusedCallIds,
    @Nullable Basis basis,
    CommitLog.@Nullable Commit discard) {
  static final RecordCodec<HeldMutation> CODEC = RecordCodec.of(HeldMutation.class);
  private static final int MAX_REFUSED_CALLS = 64;

  /** Creates a write that was held before feature level 3. */
  HeldMutation(
      HeldWrite write, Operations operations, long baseVersion, List<Long> refusedCallIds) {
    this(write, operations, baseVersion, refusedCallIds, null, null);
  }

  /** Reads the encoding of feature level 2. */
  static HeldMutation readLegacy(ByteReader reader) {
    return new HeldMutation(
        HeldWrite.CODEC.read(reader),
        Operations.read(reader),
        reader.readVarint(),
        reader.readList(ByteReader::readVarint));
  }

  HeldMutation addRefusal(long callId) {
    List<Long> kept =
        refusedCallIds.subList(
            refusedCallIds.size() < MAX_REFUSED_CALLS ? 0 : 1, refusedCallIds.size());
    return new HeldMutation(
        write, operations, baseVersion, Lists.append(kept, callId), basis, discard);
  }

  HeldMutation markDiscarded(String actor, long timeMillis) {
    return new HeldMutation(
        write.markDiscarded(),
        operations,
        baseVersion,
        List.of(),
        null,
        new CommitLog.Commit(actor, timeMillis));
  }

  public HeldMutation withBasis(Basis replacement) {
    return new HeldMutation(write, operations, baseVersion, refusedCallIds, replacement, discard);
  }

  HeldMutation withOperations(Operations replacement) {
    return new HeldMutation(write, replacement, baseVersion, refusedCallIds, basis, discard);
  }
}
