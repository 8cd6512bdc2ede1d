package io.epochsync.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;

/** A host and a port, written as {@code HOST:PORT} or {@code [IPV6]:PORT}. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    try {
      URI uri = URI.create("tcp://" + text);
      Address address = new Address(String.valueOf(uri.getHost()), uri.getPort());
      if (address.port >= 0 && address.port <= MAX_PORT && address.toString().equals(text)) {
        return address;
      }
    } catch (IllegalArgumentException error) {
      throw new ConfigException("address is '" + text + "', expected HOST:PORT", error);
    }
    throw new ConfigException("address is '" + text + "', expected HOST:PORT");
  }

  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  boolean isLoopback() {
    return resolveHost().isLoopbackAddress();
  }

  boolean isWildcard() {
    return resolveHost().isAnyLocalAddress();
  }

  private InetAddress resolveHost() {
    InetAddress address = toSocketAddress().getAddress();
    if (address == null) {
      throw new ConfigException("host '" + host + "' does not resolve");
    }
    return address;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
