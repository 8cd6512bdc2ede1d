package io.epochsync.server.http;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A process beside the node, which resets each connection that has unacknowledged record data at
 * the end of its lease. The kernel would go on sending that data while the node is stopped or
 * collects garbage. The process has a descriptor of each such socket, and reads no data.
 */
final class LeaseWatchdog {
  private static final long SCAN_INTERVAL_MILLIS = 20;

  /** A deadline counts as reached this early, so that the reset precedes it. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * SCAN_INTERVAL_MILLIS);

  private static final int PR_SET_PDEATHSIG = 1;
  private static final int SIGINT = 2;
  private static final int SIGKILL = 9;
  private static final int SIGTERM = 15;
  private static final int SIG_IGN = 1;

  private final DeadlineTable deadlines;
  private final List<DescriptorChannel.Message> sockets = new ArrayList<>();

  private LeaseWatchdog(DeadlineTable deadlines) {
    this.deadlines = deadlines;
  }

  /**
   * The argument is the name of the node's {@link DescriptorChannel}, and the standard input is the
   * file of its {@link DeadlineTable}.
   */
  public static void main(String[] arguments) throws IOException {
    // A signal that stops the node's process group must not stop this process.
    Libc.call("setsid");
    // A service manager sends these to every process, while the node still finishes its responses.
    Libc.tryCall("signal", SIGINT, SIG_IGN);
    Libc.tryCall("signal", SIGTERM, SIG_IGN);
    // Even if this process is stopped, its descriptors must not outlive the node.
    Libc.call("prctl", PR_SET_PDEATHSIG, SIGKILL);
    LeaseWatchdog watchdog = new LeaseWatchdog(new DeadlineTable(Path.of("/proc/self/fd/0")));
    watchdog.linkCalls();
    try (DescriptorChannel channel = DescriptorChannel.connect(arguments[0])) {
      channel.setTimeout(SCAN_INTERVAL_MILLIS / 2);
      watchdog.watchSockets(channel);
    } catch (EOFException _) {
      // The node has exited. SO_LINGER is 0, so this process's exit resets its connections.
    }
  }

  /** The first call of each kind takes long, and must not delay a reset. */
  private void linkCalls() throws IOException {
    int socket = Libc.call("socket", /* AF_INET */ 2, /* SOCK_STREAM */ 1, 0);
    SendQueue.getUnacknowledgedBytes(socket);
    Libc.disconnectSocket(socket);
    Libc.call("close", socket);
    deadlines.getDeadline(0);
  }

  private void watchSockets(DescriptorChannel channel) throws IOException {
    while (true) {
      long scanNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(SCAN_INTERVAL_MILLIS / 2);
      while (System.nanoTime() < scanNanos) {
        DescriptorChannel.Message socket = channel.receiveMessage();
        if (socket != null) {
          sockets.add(socket);
        }
      }
      scanSockets();
    }
  }

  private void scanSockets() throws IOException {
    long expiredNanos = System.nanoTime() + MARGIN_NANOS;
    for (int index = sockets.size() - 1; index >= 0; index--) {
      DescriptorChannel.Message socket = sockets.get(index);
      if (needsReset(socket, expiredNanos)) {
        Libc.disconnectSocket(socket.descriptor());
        Libc.call("close", socket.descriptor());
        sockets.set(index, sockets.getLast());
        sockets.removeLast();
      }
    }
  }

  /** The flag is read before the queue, so a write that ends in between is seen in one of them. */
  private boolean needsReset(DescriptorChannel.Message socket, long expiredNanos)
      throws IOException {
    long deadline = deadlines.getDeadline(socket.label());
    return !deadlines.hasSlot(socket.label())
        || (deadline <= expiredNanos
            && (DeadlineTable.isWriting(deadline)
                || SendQueue.getUnacknowledgedBytes(socket.descriptor()) > 0));
  }
}
