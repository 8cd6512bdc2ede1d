package io.epochsync.server.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A Unix socket with an abstract name, which passes descriptors to another process. The offsets are
 * those of 64-bit Linux. Thread-safe.
 */
final class DescriptorChannel implements AutoCloseable {
  private static final int AF_UNIX = 1;
  private static final int SOCK_SEQPACKET = 5;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int SOL_SOCKET = 1;
  private static final int SO_PEERCRED = 17;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final int SCM_RIGHTS = 1;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int LISTEN_BACKLOG = 16;
  private static final int UCRED_BYTES = 12;

  /** After the address family and the zero byte that makes a name abstract. */
  private static final int NAME_OFFSET = 3;

  private static final int CMSG_LEVEL_OFFSET = 8;
  private static final int CMSG_TYPE_OFFSET = 12;
  private static final int CMSG_DATA_OFFSET = 16;
  private static final int CMSG_SPACE_BYTES = 24;

  /** Is -1 after {@link #close}, because another file can get the number. */
  private int socket;

  /** A descriptor that is valid in the process that has this object, and the sender's label. */
  record Message(int descriptor, long label) {}

  private DescriptorChannel(int socket) {
    this.socket = socket;
  }

  static DescriptorChannel listen(String name) throws IOException {
    DescriptorChannel channel = open("bind", name);
    Libc.call("listen", channel.socket, LISTEN_BACKLOG);
    return channel;
  }

  static DescriptorChannel connect(String name) throws IOException {
    return open("connect", name);
  }

  /** Sets how long each later call waits. */
  synchronized void setTimeout(long millis) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocateFrom(JAVA_LONG, millis / 1000, millis % 1000 * 1000);
      Libc.call("setsockopt", socket, SOL_SOCKET, SO_RCVTIMEO, time.address(), time.byteSize());
      Libc.call("setsockopt", socket, SOL_SOCKET, SO_SNDTIMEO, time.address(), time.byteSize());
    }
  }

  /** Returns the next connection, or null after the timeout or if it is not from {@code pid}. */
  synchronized @Nullable DescriptorChannel acceptProcess(long pid) throws IOException {
    int result = Libc.tryCall("accept4", socket, 0, 0, SOCK_CLOEXEC);
    if (result == -Libc.EAGAIN) {
      return null;
    }
    DescriptorChannel channel = new DescriptorChannel(Libc.checkResult("accept4", result));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment peer = arena.allocate(UCRED_BYTES, Integer.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, UCRED_BYTES);
      Libc.call("getsockopt", result, SOL_SOCKET, SO_PEERCRED, peer.address(), length.address());
      if (peer.get(JAVA_INT, 0) == pid) {
        return channel;
      }
    }
    channel.close();
    return null;
  }

  /** Returns false after the timeout. */
  synchronized boolean trySend(Message message) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment control = arena.allocate(CMSG_SPACE_BYTES, Long.BYTES);
      control.set(JAVA_LONG, 0, CMSG_DATA_OFFSET + Integer.BYTES);
      control.set(JAVA_INT, CMSG_LEVEL_OFFSET, SOL_SOCKET);
      control.set(JAVA_INT, CMSG_TYPE_OFFSET, SCM_RIGHTS);
      control.set(JAVA_INT, CMSG_DATA_OFFSET, message.descriptor);
      long header = createHeader(arena, arena.allocateFrom(JAVA_LONG, message.label), control);
      int result = Libc.tryCall("sendmsg", socket, header, MSG_NOSIGNAL);
      return result != -Libc.EAGAIN && Libc.checkResult("sendmsg", result) > 0;
    }
  }

  /** Returns null after the timeout, and throws {@link EOFException} if the peer has closed. */
  synchronized @Nullable Message receiveMessage() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment label = arena.allocate(JAVA_LONG);
      MemorySegment control = arena.allocate(CMSG_SPACE_BYTES, Long.BYTES);
      int result = Libc.tryCall("recvmsg", socket, createHeader(arena, label, control), 0);
      if (result == -Libc.EAGAIN) {
        return null;
      }
      if (Libc.checkResult("recvmsg", result) == 0) {
        throw new EOFException();
      }
      if (control.get(JAVA_INT, CMSG_TYPE_OFFSET) != SCM_RIGHTS) {
        throw new IOException("recvmsg returns no descriptor; the limit of open files is too low");
      }
      return new Message(control.get(JAVA_INT, CMSG_DATA_OFFSET), label.get(JAVA_LONG, 0));
    }
  }

  @Override
  public synchronized void close() {
    Libc.tryCall("close", socket);
    socket = -1;
  }

  private static DescriptorChannel open(String function, String name) throws IOException {
    DescriptorChannel channel =
        new DescriptorChannel(Libc.call("socket", AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment address = arena.allocate(NAME_OFFSET + name.length() + 1L, Short.BYTES);
      address.set(JAVA_SHORT, 0, (short) AF_UNIX);
      address.setString(NAME_OFFSET, name);
      Libc.call(function, channel.socket, address.address(), address.byteSize() - 1);
      return channel;
    } catch (IOException error) {
      channel.close();
      throw error;
    }
  }

  /** Returns the address of a {@code msghdr}. */
  private static long createHeader(Arena arena, MemorySegment data, MemorySegment control) {
    MemorySegment vector = arena.allocateFrom(JAVA_LONG, data.address(), data.byteSize());
    return arena
        .allocateFrom(
            JAVA_LONG, 0, 0, vector.address(), 1, control.address(), control.byteSize(), 0)
        .address();
  }
}
