package io.epochsync.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.Conditions;
import io.netty.channel.ChannelException;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;

/** A blocking HTTP client that can send anything, and reads only when it is told to. */
final class RawConnection implements AutoCloseable {
  /** The requested size of the receive buffer, which the kernel doubles. */
  static final int RECEIVE_BUFFER_BYTES = 8 << 10;

  private static final int IPPROTO_IP = 0;
  private static final int IP_MINTTL = 21;
  private static final int TCP_INFO = 11;
  private static final int DATA_SEGS_IN_OFFSET = 152;

  private final Socket tcpSocket = new Socket();
  private final Socket socket;
  private final String token;

  record Reply(String head, String body) {
    int getStatus() {
      return Integer.parseInt(head.split(" ")[1]);
    }
  }

  RawConnection(SocketFactory sockets, InetSocketAddress address, String token) throws IOException {
    this.token = token;
    tcpSocket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
    tcpSocket.connect(address);
    socket =
        sockets instanceof SSLSocketFactory tls
            ? tls.createSocket(tcpSocket, address.getHostString(), address.getPort(), true)
            : tcpSocket;
  }

  /** Returns the length of the kernel's receive queue, which includes the framing of TLS. */
  int countUnreadBytes() throws IOException {
    return tcpSocket.getInputStream().available();
  }

  Socket getSocket() {
    return socket;
  }

  String formatHead(String methodAndPath, String... headers) {
    return methodAndPath
        + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
        + token
        + "\r\n"
        + Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining())
        + "\r\n";
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
  }

  void sendHead(String methodAndPath, String... headers) throws IOException {
    sendText(formatHead(methodAndPath, headers));
  }

  Reply requestEcho(String body) throws IOException {
    sendText(formatHead("POST /echo", "Content-Length: " + body.length()) + body);
    return readReply();
  }

  String readHead() throws IOException {
    return readUntil("\r\n\r\n");
  }

  /** Reads a response that has a {@code Content-Length}. */
  Reply readReply() throws IOException {
    String head = readHead();
    int length = Integer.parseInt(head.replaceFirst("(?s).*content-length: (\\d+).*", "$1"));
    return new Reply(
        head, new String(socket.getInputStream().readNBytes(length), StandardCharsets.UTF_8));
  }

  /** Reads one chunk of a chunked body. The last one is empty. */
  byte[] readChunk() throws IOException {
    byte[] chunk =
        socket.getInputStream().readNBytes(Integer.parseInt(readUntil("\r\n").strip(), 16));
    assertThat(readUntil("\r\n")).isEqualTo("\r\n");
    return chunk;
  }

  byte[] readChunkedBody() throws IOException {
    assertThat(readHead()).startsWith("HTTP/1.1 200");
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] chunk = readChunk(); chunk.length > 0; chunk = readChunk()) {
      body.write(chunk);
    }
    return body.toByteArray();
  }

  /** Returns the number of bytes that arrive before the server closes or resets the connection. */
  long countBytesUntilClosed() throws IOException {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    try {
      return socket.getInputStream().transferTo(received);
    } catch (SocketException reset) {
      return received.size();
    }
  }

  /** Returns the number of bytes that arrive before {@code idleMillis} pass without one. */
  long countBytesUntilIdle(int idleMillis) throws IOException {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    socket.setSoTimeout(idleMillis);
    try {
      return socket.getInputStream().transferTo(received);
    } catch (SocketException | SocketTimeoutException end) {
      return received.size();
    }
  }

  /** Makes this socket drop or accept its incoming packets, by the TTL that it requires of them. */
  void setLinkCut(boolean isCut) throws IOException {
    findNativeSocket().setIntOpt(IPPROTO_IP, IP_MINTTL, isCut ? 255 : 0);
  }

  /** Returns the number of TCP segments with data that this socket has received. */
  int countReceivedSegments() throws IOException {
    ByteBuffer info = ByteBuffer.allocateDirect(DATA_SEGS_IN_OFFSET + Integer.BYTES);
    findNativeSocket().getRawOpt(SendQueue.IPPROTO_TCP, TCP_INFO, info);
    return info.order(ByteOrder.nativeOrder()).getInt(DATA_SEGS_IN_OFFSET);
  }

  private io.netty.channel.unix.Socket findNativeSocket() {
    return new io.netty.channel.unix.Socket(
        Arrays.stream(requireNonNull(new File("/proc/self/fd").list()))
            .mapToInt(Integer::parseInt)
            .filter(this::hasDescriptor)
            .findAny()
            .orElseThrow());
  }

  private boolean hasDescriptor(int descriptor) {
    try {
      var candidate = new io.netty.channel.unix.Socket(descriptor);
      // Only an IP socket has this option.
      candidate.getIntOpt(IPPROTO_IP, IP_MINTTL);
      return socket.getLocalSocketAddress().equals(candidate.localAddress());
    } catch (IOException | ChannelException error) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readUntil(String terminator) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(terminator)) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        throw new EOFException("the connection was closed after '" + text + "'");
      }
      text.append((char) next);
    }
    return text.toString();
  }
}
