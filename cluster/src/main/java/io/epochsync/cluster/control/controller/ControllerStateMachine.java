package io.epochsync.cluster.control.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.runtime.StateFile;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One replica of the {@link ClusterState}. Runs on the event loop.
 *
 * <p>An entry holds records and the version from which they were planned, and takes effect only at
 * that version. All decisions are therefore the leader's, and a proposal that commits late cannot
 * overwrite a newer one. The state is small, so it is saved and transferred as one piece.
 */
final class ControllerStateMachine implements ReplicatedStateMachine {
  private static final int FORMAT_VERSION = 1;
  private static final int CHUNK_BYTES = 1 << 20;

  private final StateFile file;
  private final Supplier<List<StateRecord>> initialRecords;
  private final Consumer<Boolean> leadershipListener;
  private final Consumer<RuntimeException> failureHandler;
  private final ClusterState state = new ClusterState();
  private long appliedIndex;
  private long durableIndex;

  /**
   * Restores the state from {@code fileContent}, which is empty for a new replica.
   *
   * @param initialRecords returns the cached state. While the replicated state is empty, that is
   *     the state with which the cluster was created, and the first leader commits it.
   * @param failureHandler called for an entry or a snapshot of an unknown format
   */
  ControllerStateMachine(
      StateFile file,
      byte[] fileContent,
      Supplier<List<StateRecord>> initialRecords,
      Consumer<Boolean> leadershipListener,
      Consumer<RuntimeException> failureHandler) {
    this.failureHandler = failureHandler;
    this.file = file;
    this.initialRecords = initialRecords;
    this.leadershipListener = leadershipListener;
    if (fileContent.length > 0) {
      restoreSnapshot(fileContent);
    }
  }

  ClusterState getState() {
    return state;
  }

  /** Returns an entry that appends {@code records}. Its result is whether it took effect. */
  byte[] encodeEntry(List<StateRecord> records) {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeVarint(state.getVersion())
        .writeList(records, StateRecord::write)
        .toByteArray();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public Boolean applyEntry(long index, byte[] payload) {
    try {
      boolean isApplied = payload.length > 0 && applyRecords(payload);
      appliedIndex = index;
      return isApplied;
    } catch (MalformedDataException unknownFormat) {
      failureHandler.accept(unknownFormat);
      throw unknownFormat;
    }
  }

  private boolean applyRecords(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("the controller entry", FORMAT_VERSION);
    boolean isCurrent = reader.readVarint() == state.getVersion();
    if (isCurrent) {
      state.appendRecords(reader.readList(StateRecord::read));
    }
    return isCurrent;
  }

  @Override
  public byte[] createLeaderEntry() {
    return encodeEntry(state.isEmpty() ? initialRecords.get() : List.of());
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {
    leadershipListener.accept(isLeader);
  }

  @Override
  public CompletableFuture<Void> makeDurable() {
    long index = appliedIndex;
    if (index <= durableIndex) {
      return completedFuture(null);
    }
    return file.writeContent(this::encodeSnapshot)
        .thenRun(() -> durableIndex = Math.max(durableIndex, index));
  }

  @Override
  public CompletableFuture<SnapshotSource> openSnapshot() {
    return completedFuture(new Source(appliedIndex, new ByteReader(encodeSnapshot())));
  }

  @Override
  public SnapshotSink receiveSnapshot() {
    return new Sink();
  }

  private byte[] encodeSnapshot() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeVarint(appliedIndex)
        .writeBytes(state.encodeChanges(0))
        .toByteArray();
  }

  private void restoreSnapshot(byte[] snapshot) {
    mergeSnapshot(snapshot);
    durableIndex = appliedIndex;
  }

  /** Records are never deleted, so merging a later state equals replacing this one with it. */
  private void mergeSnapshot(byte[] snapshot) {
    ByteReader reader = new ByteReader(snapshot);
    reader.readFormatVersion("the controller snapshot", FORMAT_VERSION);
    long index = reader.readVarint();
    state.applyChanges(reader.readBytes());
    appliedIndex = index;
  }

  private record Source(long index, ByteReader reader) implements SnapshotSource {
    @Override
    public long getIndex() {
      return index;
    }

    @Override
    public CompletableFuture<byte[]> readChunk() {
      return completedFuture(reader.readRaw(Math.min(CHUNK_BYTES, reader.getRemaining())));
    }

    @Override
    public void close() {}
  }

  private final class Sink implements SnapshotSink {
    private final ByteWriter snapshot = new ByteWriter();

    @Override
    public CompletableFuture<Void> writeChunk(byte[] chunk) {
      snapshot.writeRaw(chunk);
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> install() {
      try {
        mergeSnapshot(snapshot.toByteArray());
      } catch (MalformedDataException unknownFormat) {
        failureHandler.accept(unknownFormat);
        return CompletableFuture.failedFuture(unknownFormat);
      }
      return makeDurable();
    }

    @Override
    public void abort() {
      snapshot.clear();
    }
  }
}
