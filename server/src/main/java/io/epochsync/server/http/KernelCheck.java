package io.epochsync.server.http;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tries the socket calls of the fence on a loopback connection whose reader has stalled. Some
 * sandboxes refuse these calls, and others accept them and return zeros.
 */
public final class KernelCheck {
  private static final int TCP_USER_TIMEOUT = 18;
  private static final int TCP_NOTSENT_LOWAT = 25;
  private static final int TIMEOUT_MILLIS = 10_000;

  /** Far more than the receive buffer and the low watermark permit. */
  private static final int MAX_WRITTEN_BYTES = 16 << 20;

  /** The default since Linux 5.4. A storm of the reference workload fits in it. */
  private static final int MIN_ACCEPT_BACKLOG = 4_096;

  private KernelCheck() {}

  /** Returns a warning if the kernel's limit {@code somaxconn} is too low for a burst. */
  public static Optional<String> findBacklogWarning(int somaxconn) {
    return somaxconn >= MIN_ACCEPT_BACKLOG
        ? Optional.empty()
        : Optional.of(
            ("net.core.somaxconn is %d, expected at least %d; the kernel drops the further"
                    + " connections of a burst, and their tablets wait for a second or more")
                .formatted(somaxconn, MIN_ACCEPT_BACKLOG));
  }

  /** Throws an exception that names the missing call, unless the fence works on this kernel. */
  public static void checkSocketCalls() throws IOException {
    try {
      if (!Epoll.isAvailable()) {
        throw new IOException("epoll is unavailable: " + Epoll.unavailabilityCause());
      }
      probeConnection();
    } catch (IOException error) {
      throw new IOException(
          "this kernel cannot stop record data after a revoke, because "
              + error.getMessage()
              + "; run the node on Linux 5.4 or later, outside any sandbox that emulates TCP",
          error);
    }
  }

  /** Requires that the kernel reports an open window at first, and unsent bytes at the end. */
  static void checkReports(
      SendQueue.@Nullable Flight initial, SendQueue.@Nullable Flight full, int unacknowledgedBytes)
      throws IOException {
    if (initial == null || full == null) {
      throw new IOException("getsockopt(TCP_INFO) fails");
    }
    if (initial.receiveWindowBytes() <= 0 || initial.congestionWindowSegments() <= 0) {
      throw new IOException("getsockopt(TCP_INFO) reports no receive or congestion window");
    }
    if (!full.hasUnsentBytes()) {
      throw new IOException("getsockopt(TCP_INFO) reports no unsent bytes for a stalled reader");
    }
    if (unacknowledgedBytes <= 0) {
      throw new IOException("ioctl(SIOCOUTQ) reports no queued bytes for a stalled reader");
    }
  }

  private static void probeConnection() throws IOException {
    Socket writer = Socket.newSocketStream();
    try (ServerSocket listener = new ServerSocket()) {
      setOption(writer, "TCP_USER_TIMEOUT", TCP_USER_TIMEOUT, TIMEOUT_MILLIS);
      setOption(writer, "TCP_NOTSENT_LOWAT", TCP_NOTSENT_LOWAT, WriteLimit.BULK_WATERMARK_BYTES);
      listener.setReceiveBufferSize(4 << 10);
      listener.setSoTimeout(TIMEOUT_MILLIS);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      writer.connect(listener.getLocalSocketAddress());
      try (var _ = listener.accept()) {
        SendQueue.Flight initial = SendQueue.findFlight(writer);
        fillSendQueue(writer);
        checkReports(
            initial, SendQueue.findFlight(writer), SendQueue.getUnacknowledgedBytes(writer));
        Libc.disconnectSocket(writer.intValue());
      }
    } finally {
      writer.close();
    }
  }

  private static void fillSendQueue(Socket writer) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocateDirect(16 << 10);
    for (int byteCount = 0; byteCount < MAX_WRITTEN_BYTES; byteCount += bytes.capacity()) {
      if (writer.write(bytes, 0, bytes.capacity()) == 0) {
        return;
      }
    }
  }

  private static void setOption(Socket socket, String name, int option, int value)
      throws IOException {
    try {
      socket.setIntOpt(SendQueue.IPPROTO_TCP, option, value);
      if (socket.getIntOpt(SendQueue.IPPROTO_TCP, option) != value) {
        throw new IOException("the value is not kept");
      }
    } catch (IOException | ChannelException error) {
      throw new IOException("setsockopt(" + name + ") fails: " + error.getMessage(), error);
    }
  }
}
