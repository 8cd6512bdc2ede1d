package io.epochsync.cluster.data;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new data for a partition unless a majority of its replicas has the memory and the disk
 * for it, so that what remains is left for removals. A node with a shortage announces it to every
 * node until it ends. Owned by the event loop.
 */
public final class ShortageGuard {
  private static final long INTERVAL_MILLIS = 500;
  private static final long ANNOUNCEMENT_LIFETIME_MILLIS = 4 * INTERVAL_MILLIS;

  private final DataContext context;
  private final Map<Integer, Announcement> announcementsByNode = new HashMap<>();

  private record Announcement(String description, long receivedMillis) {}

  ShortageGuard(DataContext context) {
    this.context = context;
    context.rpc.registerHandler(
        RpcTypes.ANNOUNCE_SHORTAGE,
        (node, bytes) -> {
          String description = "node " + node + " " + new String(bytes, StandardCharsets.UTF_8);
          announcementsByNode.put(
              node, new Announcement(description, context.loop.getMonotonicMillis()));
          return completedFuture(new byte[0]);
        });
  }

  /** Returns the error for new data in {@code partition}, or null if it is accepted. */
  public @Nullable ApiException findRefusal(int partition) {
    if (announcementsByNode.isEmpty()) {
      return null;
    }
    List<Integer> voters = context.view.getVoterNodes(partition);
    List<String> shortages =
        voters.stream()
            .map(announcementsByNode::get)
            .filter(Objects::nonNull)
            .map(Announcement::description)
            .toList();
    return 2 * shortages.size() < voters.size()
        ? null
        : new ApiException(
            ErrorCode.OVERLOADED,
            "partition " + partition + " accepts no new data: " + String.join("; ", shortages));
  }

  void schedule() {
    context.loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          long expiryMillis = context.loop.getMonotonicMillis() - ANNOUNCEMENT_LIFETIME_MILLIS;
          announcementsByNode.values().removeIf(latest -> latest.receivedMillis < expiryMillis);
          context.config.shortage().get().ifPresent(this::announceShortage);
          schedule();
        });
  }

  private void announceShortage(String description) {
    byte[] request = description.getBytes(StandardCharsets.UTF_8);
    for (int node : context.view.getNodes()) {
      var _ = context.rpc.call(node, RpcTypes.ANNOUNCE_SHORTAGE, request, INTERVAL_MILLIS);
    }
  }
}
