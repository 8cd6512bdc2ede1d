package io.epochsync.server.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;

/**
 * The deferred input of one I/O thread's new connections. Started handshakes go first, so that
 * their tablets do not wait for a whole burst. The others start alternately from both ends, so a
 * tablet that connects after a burst does not wait for it, and none starves. Owned by that thread.
 */
final class HandshakeQueue {
  private final Queue<Runnable> laterFlights = new ArrayDeque<>();
  private final Deque<Runnable> firstFlights = new ArrayDeque<>();
  private boolean isNewestNext;

  void addFlight(Runnable task, boolean isFirst) {
    (isFirst ? firstFlights : laterFlights).add(task);
  }

  boolean isEmpty() {
    return laterFlights.isEmpty() && firstFlights.isEmpty();
  }

  Runnable takeFlight() {
    if (!laterFlights.isEmpty()) {
      return laterFlights.remove();
    }
    Runnable flight = isNewestNext ? firstFlights.removeLast() : firstFlights.removeFirst();
    isNewestNext = !isNewestNext;
    return flight;
  }
}
