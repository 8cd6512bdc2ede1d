package io.epochsync.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.peer.Messenger;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.StateFile;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that an operator has declared lost, each with the groups that it belonged to then. The
 * set only grows, so two nodes agree on it by exchanging it. A declaration takes effect here once
 * it is on disk: this node then exchanges no message with the lost one, except to make it halt.
 * Owned by the main shard's loop.
 */
final class LostNodeRegistry {
  static final int RPC_TYPE = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(LostNodeRegistry.class);
  private static final String FILE_NAME = "lost-nodes";
  private static final int FORMAT_VERSION = 1;
  private static final long EXCHANGE_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final StateFile file;
  private final Messenger messenger;
  private final int localNode;
  private final Function<Map<Integer, BitSet>, CompletableFuture<?>> publisher;
  private final Set<Integer> exchangingNodes = new HashSet<>();

  /** Includes the declarations that are not durable yet. */
  private Map<Integer, BitSet> receivedGroups = Map.of();

  private Map<Integer, BitSet> durableGroups = Map.of();

  /** {@code publisher} completes when all shards have applied the durable declarations. */
  LostNodeRegistry(
      EventLoop loop,
      Disk disk,
      Messenger messenger,
      int localNode,
      Function<Map<Integer, BitSet>, CompletableFuture<?>> publisher) {
    this.publisher = publisher;
    this.loop = loop;
    this.file = new StateFile(loop, disk, FILE_NAME);
    this.messenger = messenger;
    this.localNode = localNode;
    messenger.registerHandler(
        RPC_TYPE,
        (_, request) -> addDeclarations(decode(request)).thenApply(_ -> encode(durableGroups)));
  }

  /** Reads the file. A damaged one counts as empty, because the restart guards fetch it again. */
  CompletableFuture<Void> loadFile() {
    CompletableFuture<StateFile.Content> read = new CompletableFuture<>();
    file.readContent(read::complete);
    return read.thenCompose(
        content -> {
          if (content.damage() != null) {
            LOGGER.error("This node fetches the lost nodes from its peers: {}", content.damage());
          } else if (content.bytes().length > 0) {
            receivedGroups = decode(content.bytes());
          }
          return applyDeclarations(receivedGroups);
        });
  }

  /** Completes when the declaration is durable on this node. */
  CompletableFuture<Void> declareLost(Map<Integer, List<Integer>> groupsByNode) {
    Map<Integer, BitSet> declarations = new TreeMap<>();
    groupsByNode.forEach(
        (node, groups) ->
            groups.forEach(declarations.computeIfAbsent(node, _ -> new BitSet())::set));
    return addDeclarations(declarations);
  }

  /** Completes when this node and {@code node} have stored each other's declarations. */
  CompletableFuture<Void> exchangeWith(int node) {
    return messenger
        .call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RPC_TYPE,
            encode(durableGroups),
            EXCHANGE_TIMEOUT_MILLIS)
        .thenCompose(response -> addDeclarations(decode(response)));
  }

  /** Starts an exchange with {@code node}, unless one is in progress. */
  void requestExchange(int node) {
    if (exchangingNodes.add(node)) {
      exchangeWith(node).whenComplete((_, _) -> exchangingNodes.remove(node));
    }
  }

  /** Tells {@code node}, which is lost but has sent a message, that it must halt. */
  void notifyLostNode(int node) {
    messenger.notifyBlockedNode(node, RPC_TYPE, encode(durableGroups));
  }

  CompletableFuture<Void> close() {
    return file.close();
  }

  private CompletableFuture<Void> addDeclarations(Map<Integer, BitSet> declarations) {
    if (declarations.containsKey(localNode)) {
      IllegalStateException failure =
          new IllegalStateException(
              "node "
                  + localNode
                  + " was declared lost and cannot rejoin the cluster. Its data directory is kept, and may"
                  + " hold writes that the cluster lacks. To reuse this machine, start it with an empty"
                  + " data directory and a new nodeId");
      loop.halt(failure);
      return CompletableFuture.failedFuture(failure);
    }
    Map<Integer, BitSet> merged = merge(receivedGroups, declarations);
    receivedGroups = merged;
    return merged.equals(durableGroups)
        ? completedFuture(null)
        : file.writeContent(() -> encode(merged)).thenCompose(_ -> applyDeclarations(merged));
  }

  private CompletableFuture<Void> applyDeclarations(Map<Integer, BitSet> declarations) {
    Map<Integer, BitSet> merged = merge(durableGroups, declarations);
    if (!merged.equals(durableGroups)) {
      durableGroups = merged;
      LOGGER.info("Nodes {} are declared lost.", merged.keySet());
    }
    return publisher.apply(merged).thenAccept(_ -> {});
  }

  private static Map<Integer, BitSet> merge(
      Map<Integer, BitSet> first, Map<Integer, BitSet> second) {
    Map<Integer, BitSet> merged = new TreeMap<>();
    for (Map<Integer, BitSet> source : List.of(first, second)) {
      source.forEach((node, groups) -> merged.computeIfAbsent(node, _ -> new BitSet()).or(groups));
    }
    return merged;
  }

  private static byte[] encode(Map<Integer, BitSet> declarations) {
    return Encoding.encode(
        output -> {
          output.writeByte(FORMAT_VERSION).writeInt(declarations.size());
          declarations.forEach(
              (node, groups) -> Encoding.writeBytes(output.writeInt(node), groups.toByteArray()));
        });
  }

  private static Map<Integer, BitSet> decode(byte[] bytes) {
    return Encoding.decode(bytes, LostNodeRegistry::readDeclarations);
  }

  private static Map<Integer, BitSet> readDeclarations(ByteBuf input) {
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new UnsupportedOperationException(
          FILE_NAME + " has format version " + version + ", expected " + FORMAT_VERSION);
    }
    Map<Integer, BitSet> declarations = new TreeMap<>();
    for (int count = Encoding.readCount(input, 2 * Integer.BYTES); count > 0; count--) {
      declarations.put(input.readInt(), BitSet.valueOf(Encoding.readBytes(input)));
    }
    return declarations;
  }
}
