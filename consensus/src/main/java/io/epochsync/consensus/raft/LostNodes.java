package io.epochsync.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.peer.Messenger;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One shard's copy of the {@link LostNodeRegistry}. The shard blocks a node in the same step in
 * which it starts to report it as lost. Owned by the shard's loop.
 */
final class LostNodes {
  private final Messenger messenger;
  private Map<Integer, BitSet> groupsByNode = Map.of();

  LostNodes(Messenger messenger) {
    this.messenger = messenger;
  }

  /** Returns the lost nodes in ascending order. */
  List<Integer> getNodes() {
    return List.copyOf(groupsByNode.keySet());
  }

  /**
   * Returns the lost nodes that were members of {@code group} at their declaration. A configuration
   * that names any other lost node is obsolete.
   */
  List<Integer> getMemberNodes(int group) {
    return groupsByNode.entrySet().stream()
        .filter(entry -> entry.getValue().get(group))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** {@code declarations} is sorted, and no shard changes it. */
  CompletableFuture<Void> applyDeclarations(Map<Integer, BitSet> declarations) {
    groupsByNode = declarations;
    declarations.keySet().forEach(messenger::blockNode);
    return completedFuture(null);
  }
}
