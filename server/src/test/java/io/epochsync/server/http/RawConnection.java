package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.Conditions;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;

/** A blocking HTTP client that can send anything, and reads only when it is told to. */
final class RawConnection implements AutoCloseable {
  /** The requested size of the receive buffer, which the kernel doubles. */
  static final int RECEIVE_BUFFER_BYTES = 8 << 10;

  private final Socket socket;
  private final String token;

  record Reply(String head, String body) {
    int getStatus() {
      return Integer.parseInt(head.split(" ")[1]);
    }
  }

  RawConnection(Socket socket, InetSocketAddress address, String token) throws IOException {
    this.socket = socket;
    this.token = token;
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
    socket.connect(address);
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
