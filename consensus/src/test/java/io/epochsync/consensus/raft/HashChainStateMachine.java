package io.epochsync.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.MetadataFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A state machine whose state is a hash of all its entries, stored in one file. */
final class HashChainStateMachine implements ReplicatedStateMachine {
  static final int SNAPSHOT_CHUNK_BYTES = 1_024;
  static final int SNAPSHOT_CHUNK_COUNT = 4;

  private final EventLoop loop;
  private final MetadataFile file;
  private final Consumer<State> observer;
  private State state;
  private long durableIndex;
  int installCount;
  int receivedChunkCount;
  int flushCount;
  boolean isFlushBlocked;
  boolean isApplyBlocked;
  ApplyUrgency urgency = ApplyUrgency.AWAITED;
  Predicate<byte[]> isPoison = _ -> false;

  record State(long index, long hash) {
    static State decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new State(buffer.getLong(), buffer.getLong());
    }

    byte[] encode() {
      return ByteBuffer.allocate(16).putLong(index).putLong(hash).array();
    }
  }

  HashChainStateMachine(EventLoop loop, MetadataFile file, Consumer<State> observer) {
    this.loop = loop;
    this.file = file;
    this.observer = observer;
    state = readState();
    durableIndex = state.index();
  }

  @Override
  public long getAppliedIndex() {
    return state.index();
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public Object applyEntry(long index, byte[] payload) {
    if (isPoison.test(payload)) {
      throw new IllegalStateException("injected failure");
    }
    if (index != state.index() + 1) {
      throw new AssertionError("entry " + index + " follows entry " + state.index());
    }
    state = new State(index, state.hash() * 0x9E3779B97F4A7C15L + Arrays.hashCode(payload));
    observer.accept(state);
    return state;
  }

  @Override
  public ApplyUrgency getApplyUrgency() {
    return urgency;
  }

  @Override
  public byte[] createLeaderEntry() {
    return ByteBuffer.allocate(8).putLong(loop.getRandom().nextLong()).array();
  }

  @Override
  public CompletableFuture<?> prefetchEntry(byte[] payload) {
    return isApplyBlocked ? new CompletableFuture<>() : null;
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {}

  @Override
  public CompletableFuture<Void> makeDurable() {
    flushCount++;
    return isFlushBlocked ? new CompletableFuture<>() : writeState(state);
  }

  @Override
  public CompletableFuture<SnapshotSource> openSnapshot() {
    State copy = state;
    return completedFuture(
        new SnapshotSource() {
          private int chunkCount;

          @Override
          public long getIndex() {
            return copy.index();
          }

          @Override
          public CompletableFuture<byte[]> readChunk() {
            int length = chunkCount++ < SNAPSHOT_CHUNK_COUNT ? SNAPSHOT_CHUNK_BYTES : 0;
            return runInBackground(() -> {}).thenApply(_ -> Arrays.copyOf(copy.encode(), length));
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public SnapshotSink receiveSnapshot() {
    return new SnapshotSink() {
      private final List<State> chunks = new ArrayList<>();

      @Override
      public CompletableFuture<Void> writeChunk(byte[] chunk) {
        receivedChunkCount++;
        return runInBackground(() -> chunks.add(State.decode(chunk)));
      }

      @Override
      public CompletableFuture<Void> install() {
        State received = chunks.getFirst();
        assertThat(chunks).hasSize(SNAPSHOT_CHUNK_COUNT).containsOnly(received);
        assertThat(received.index()).isGreaterThan(state.index());
        return writeState(received)
            .thenRun(
                () -> {
                  state = received;
                  installCount++;
                });
      }

      @Override
      public void abort() {
        chunks.clear();
      }
    };
  }

  private CompletableFuture<Void> writeState(State written) {
    return runInBackground(
            () -> {
              try {
                if (readState().index() < written.index()) {
                  file.write(written.encode());
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            })
        .thenRun(() -> durableIndex = Math.max(durableIndex, written.index()));
  }

  private State readState() {
    try {
      return file.read().map(State::decode).orElse(new State(0, 0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<Void> runInBackground(Runnable job) {
    CompletableFuture<CompletableFuture<Void>> result = new CompletableFuture<>();
    loop.runInBackground(
        EventLoop.Priority.MAINTENANCE,
        () -> CompletableFuture.runAsync(job, Runnable::run),
        result::complete);
    return result.thenCompose(Function.identity());
  }
}
