package io.epochsync.cli.demo;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.Request;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Serves the demo page and its configuration on loopback. The configuration holds tokens, so a
 * request for any other host name, which DNS rebinding would produce, is refused.
 */
final class DemoServer implements AutoCloseable {
  private static final List<String> HOSTS = List.of("127.0.0.1", "localhost");

  private final HttpServer server;
  private final HttpHandler fileHandler;

  DemoServer(int port, Path pageDirectory) throws IOException {
    if (!Files.exists(pageDirectory.resolve("index.html"))) {
      throw new IOException(
          pageDirectory + " does not hold the demo page; build it with: npm ci && npm run build");
    }
    fileHandler = SimpleFileServer.createFileHandler(pageDirectory.toRealPath());
    try {
      server = HttpServer.create(new InetSocketAddress(HOSTS.getFirst(), port), 0);
    } catch (BindException error) {
      throw new IOException(
          "cannot listen on port "
              + port
              + " ("
              + error.getMessage()
              + "); choose another with --port",
          error);
    }
  }

  List<String> getOrigins() {
    return HOSTS.stream()
        .map(host -> "http://" + host + ":" + server.getAddress().getPort())
        .toList();
  }

  void start(DemoConfig config) throws IOException {
    addHandler("/", fileHandler);
    addHandler(
        "/config.json",
        HttpHandlers.of(
            200,
            Headers.of("Content-Type", "application/json"),
            new ObjectMapper().writeValueAsString(config)));
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void addHandler(String path, HttpHandler handler) {
    HttpHandler refusal =
        HttpHandlers.of(
            403,
            Headers.of("Content-Type", "text/plain"),
            "the Host header must match one of " + getOrigins());
    server
        .createContext(path, HttpHandlers.handleOrElse(this::hasLoopbackHost, handler, refusal))
        .getFilters()
        .add(
            Filter.beforeHandler(
                "disables caching",
                exchange -> exchange.getResponseHeaders().set("Cache-Control", "no-store")));
  }

  private boolean hasLoopbackHost(Request request) {
    return getOrigins().contains("http://" + request.getRequestHeaders().getFirst("Host"));
  }
}
