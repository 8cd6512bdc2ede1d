package io.epochsync.cluster.data;

import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the age of this node's log entries to two intervals. A delayed copy of a message between
 * partitions can reach a log after a sweep. It is not applied, but a quiet cluster would otherwise
 * keep its bytes for months.
 */
final class LogExpiry {
  static final long INTERVAL_MILLIS = 20 * 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(LogExpiry.class);

  private LogExpiry() {}

  /** Erases, after each interval, the entries that were applied at its start. */
  static void schedule(DataContext context) {
    Map<Integer, Long> appliedIndexes = new TreeMap<>();
    context.replicas.forEach(
        (partition, replica) ->
            appliedIndexes.put(partition, replica.getState().getAppliedIndex()));
    context.loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          schedule(context);
          Futures.onComplete(
              context.loop,
              Futures.callAll(
                  appliedIndexes.entrySet(),
                  entry -> context.host.eraseLog(entry.getKey(), entry.getValue())),
              _ -> {},
              failure ->
                  LOG.warn(
                      "Expired log entries stay for another interval: {}",
                      Futures.toApiException(failure).getMessage()));
        });
  }
}
