package io.epochsync.consensus.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One of a node's event loops, and the Raft groups that it owns for the life of the process. A
 * shard reaches the state of another only by message, and the messages from one shard to another
 * keep their order. The main shard also owns the peer sockets and the control plane. Immutable.
 */
public final class Shard {
  public static final int MAIN_INDEX = 0;
  public static final int MAX_COUNT = 64;

  private final List<EventLoop> loops;
  private final int[] indexesByGroup;
  private final int index;

  private Shard(List<EventLoop> loops, int[] indexesByGroup, int index) {
    this.loops = loops;
    this.indexesByGroup = indexesByGroup;
    this.index = index;
  }

  /**
   * Returns the main shard of {@code loops}. The shards take {@code groups} in turn, the main one
   * last. It also owns every group that is not listed.
   */
  public static Shard createMain(List<? extends EventLoop> loops, List<Integer> groups) {
    int[] indexesByGroup = new int[groups.stream().mapToInt(group -> group + 1).max().orElse(0)];
    for (int position = 0; position < groups.size(); position++) {
      indexesByGroup[groups.get(position)] = (position + 1) % loops.size();
    }
    return new Shard(List.copyOf(loops), indexesByGroup, MAIN_INDEX);
  }

  public int getIndex() {
    return index;
  }

  /** Returns the number of the node's shards. */
  public int getCount() {
    return loops.size();
  }

  public boolean isMain() {
    return index == MAIN_INDEX;
  }

  public EventLoop getLoop() {
    return loops.get(index);
  }

  /** Returns all shards of the node, by index. */
  public List<Shard> listAll() {
    return IntStream.range(0, loops.size())
        .mapToObj(other -> new Shard(loops, indexesByGroup, other))
        .toList();
  }

  /** Returns the index of the shard that owns {@code group}. */
  public int getOwnerIndex(int group) {
    return group >= 0 && group < indexesByGroup.length ? indexesByGroup[group] : MAIN_INDEX;
  }

  public boolean ownsGroup(int group) {
    return getOwnerIndex(group) == index;
  }

  /** Runs {@code task} on the shard {@code targetIndex}, ahead of its backlog and never inline. */
  public void sendTask(int targetIndex, Runnable task) {
    loops.get(targetIndex).executeUrgent(task);
  }

  /**
   * Runs {@code request} as {@link #sendTask} does. The returned future completes on this shard.
   */
  public <T> CompletableFuture<T> callShard(
      int targetIndex, Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    sendTask(
        targetIndex,
        () ->
            Futures.onComplete(
                loops.get(targetIndex),
                completedFuture(request).thenCompose(Supplier::get),
                value -> sendTask(index, () -> result.complete(value)),
                failure -> sendTask(index, () -> result.completeExceptionally(failure))));
    return result;
  }

  /** As {@link #callShard}, for the shard that owns {@code group}. */
  public <T> CompletableFuture<T> callOwner(int group, Supplier<CompletableFuture<T>> request) {
    return callShard(getOwnerIndex(group), request);
  }

  /** Calls every shard with its index, and returns the results by index. */
  public <T> CompletableFuture<List<T>> callAllShards(IntFunction<CompletableFuture<T>> request) {
    return Futures.callAll(
        IntStream.range(0, loops.size()).boxed().toList(),
        target -> callShard(target, () -> request.apply(target)));
  }

  /** As {@link #callAllShards}, for a {@code query} that answers at once. */
  public <T> CompletableFuture<List<T>> queryAllShards(IntFunction<T> query) {
    return callAllShards(target -> completedFuture(query.apply(target)));
  }
}
