package io.epochsync.cluster.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A partition whose whole state is the number of writes that it has applied. */
final class CounterReplica implements DataPlane.Replica, ReplicatedStateMachine {
  static final byte[] INCREMENT = {1};
  static final byte[] STATE_KEY = {1};

  private final Store store;
  private final Consumer<RuntimeException> corruptionHandler;
  private @Nullable RaftGroup group;
  private long appliedIndex;
  private long durableIndex;
  private long writeCount;
  private long loadCounter;

  CounterReplica(Store store, Consumer<RuntimeException> corruptionHandler) {
    this.store = store;
    this.corruptionHandler = corruptionHandler;
    byte[] state = store.get(STATE_KEY);
    if (state != null) {
      decodeState(state);
      durableIndex = appliedIndex;
    }
  }

  boolean isLeader() {
    return group != null && group.isLeader();
  }

  RaftGroup getGroup() {
    return requireNonNull(group);
  }

  long getWriteCount() {
    return writeCount;
  }

  void addLoad(long amount) {
    loadCounter += amount;
  }

  void reportCorruption() {
    corruptionHandler.accept(new CorruptStoreException("injected checksum mismatch", null));
  }

  @Override
  public ReplicatedStateMachine getStateMachine() {
    return this;
  }

  @Override
  public void start(RaftGroup startedGroup) {
    group = startedGroup;
  }

  @Override
  public long getLoadCounter() {
    return loadCounter;
  }

  @Override
  public CompletableFuture<Void> close() {
    group = null;
    return completedFuture(null);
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
  public Long applyEntry(long index, byte[] payload) {
    appliedIndex = index;
    writeCount += Arrays.equals(payload, INCREMENT) ? 1 : 0;
    return writeCount;
  }

  @Override
  public byte[] createLeaderEntry() {
    return new byte[] {0};
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {}

  @Override
  public CompletableFuture<Void> makeDurable() {
    RowBatch batch = new RowBatch();
    batch.put(STATE_KEY, encodeState());
    store.write(batch);
    store.sync();
    durableIndex = appliedIndex;
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<SnapshotSource> openSnapshot() {
    long index = appliedIndex;
    Iterator<byte[]> chunks = List.of(encodeState(), new byte[0]).iterator();
    return completedFuture(
        new SnapshotSource() {
          @Override
          public long getIndex() {
            return index;
          }

          @Override
          public CompletableFuture<byte[]> readChunk() {
            return completedFuture(chunks.next());
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public SnapshotSink receiveSnapshot() {
    ByteWriter state = new ByteWriter();
    return new SnapshotSink() {
      @Override
      public CompletableFuture<Void> writeChunk(byte[] chunk) {
        state.writeRaw(chunk);
        return completedFuture(null);
      }

      @Override
      public CompletableFuture<Void> install() {
        decodeState(state.toByteArray());
        return makeDurable();
      }

      @Override
      public void abort() {}
    };
  }

  private byte[] encodeState() {
    return new ByteWriter().writeLong(appliedIndex).writeLong(writeCount).toByteArray();
  }

  private void decodeState(byte[] state) {
    ByteReader reader = new ByteReader(state);
    appliedIndex = reader.readLong();
    writeCount = reader.readLong();
  }
}
