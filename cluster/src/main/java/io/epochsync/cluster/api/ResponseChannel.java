package io.epochsync.cluster.api;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Backlog;
import org.jspecify.annotations.Nullable;

/**
 * The client connection of one request that reads record data. The event loop calls these methods,
 * which do not block and take effect in call order.
 */
public interface ResponseChannel {
  /** Starts to send {@code transmission}. The next one follows only after its {@code onWritten}. */
  void send(Transmission transmission);

  /** Sets the totals that the response's head has, unless that was already sent. */
  default void setBacklog(Backlog backlog) {}

  /** If a page with record data has not started, finishes it as {@code WITHDRAWN}. */
  void withdraw();

  /**
   * Requires that {@code transmission} finishes promptly, even if its request has ended. If none of
   * its bytes were written, it is dropped and finishes as {@code WITHDRAWN}. Otherwise the peer has
   * {@code drainMillis} to acknowledge all of them, after which the connection is reset.
   */
  void abort(Transmission transmission, long drainMillis);

  /**
   * Sends a problem response or, if pages were sent already, ends the stream after the last one.
   */
  void fail(ApiException error);

  /** Returns the user of an administrator's or a reviewer's token, or null for a tablet. */
  @Nullable String findAdministrator();

  /** Returns a refusal if the node has no connection left for a pull that waits for events. */
  default @Nullable ApiException findWaitRefusal() {
    return null;
  }

  /**
   * Admits a catch-up or a resync and returns null, or returns its refusal.
   *
   * @param skipsQueue whether the reader is online, or another node can have moved it here
   */
  default @Nullable ApiException findCatchUpRefusal(boolean skipsQueue) {
    return null;
  }

  /**
   * Returns whether the node queues catch-ups, and the reader has started none. A reader that has
   * started one can have a young cursor without being online.
   */
  default boolean mayOvertakeCatchUps() {
    return false;
  }

  /** Reports that the reader is current, although its response continues. */
  default void finishCatchUp() {}

  /** Returns false once the connection has closed. */
  boolean isOpen();

  /**
   * Returns for how long the reader has accepted none of the bytes that are ready for it. Time that
   * a response waits for the node does not count.
   */
  long getStalledMillis();
}
