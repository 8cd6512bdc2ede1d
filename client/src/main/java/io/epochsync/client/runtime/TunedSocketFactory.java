package io.epochsync.client.runtime;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Creates sockets with two options. Without {@code TCP_NODELAY}, a request of several TLS records
 * waits for the server's delayed acknowledgement of the first. Without a small send buffer, the
 * kernel accepts a whole request at once, so a slow upload shows no progress.
 */
final class TunedSocketFactory extends SocketFactory {
  /** Linux doubles this value. */
  private static final int SEND_BUFFER_BYTES = 32 << 10;

  private final SocketFactory delegate = SocketFactory.getDefault();

  @Override
  public Socket createSocket() throws IOException {
    return setOptions(delegate.createSocket());
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return setOptions(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localAddress, int localPort)
      throws IOException {
    return setOptions(delegate.createSocket(host, port, localAddress, localPort));
  }

  @Override
  public Socket createSocket(InetAddress address, int port) throws IOException {
    return setOptions(delegate.createSocket(address, port));
  }

  @Override
  public Socket createSocket(InetAddress address, int port, InetAddress localAddress, int localPort)
      throws IOException {
    return setOptions(delegate.createSocket(address, port, localAddress, localPort));
  }

  private static Socket setOptions(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSendBufferSize(SEND_BUFFER_BYTES);
    return socket;
  }
}
