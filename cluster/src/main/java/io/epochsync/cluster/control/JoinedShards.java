package io.epochsync.cluster.control;

import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.consensus.runtime.Shard;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The main shard's access to all shards of its node, which is by message. */
record JoinedShards(Shard main, List<JoinedShard> shards) {
  JoinedShard getMainShard() {
    return shards.get(Shard.MAIN_INDEX);
  }

  void sendToAll(Consumer<JoinedShard> task) {
    for (int index = 0; index < shards.size(); index++) {
      JoinedShard shard = shards.get(index);
      main.sendTask(index, () -> task.accept(shard));
    }
  }

  <T> CompletableFuture<List<T>> callAll(Function<JoinedShard, CompletableFuture<T>> request) {
    return main.callAllShards(index -> request.apply(shards.get(index)));
  }

  /** Combines the answers of all shards to {@code query}. */
  <T> CompletableFuture<T> queryAll(Function<JoinedShard, T> query, BinaryOperator<T> combiner) {
    return main.queryAllShards(index -> query.apply(shards.get(index)))
        .thenApply(answers -> answers.stream().reduce(combiner).orElseThrow());
  }

  CompletableFuture<List<ReplicaReport>> createReports() {
    return queryAll(
        JoinedShard::createReports,
        (first, second) ->
            Stream.concat(first.stream(), second.stream())
                .sorted(Comparator.comparingInt(ReplicaReport::group))
                .toList());
  }
}
