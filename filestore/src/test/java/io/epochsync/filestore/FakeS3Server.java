package io.epochsync.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The bucket {@code backups} on loopback, without versions, whose requests a test can fail. */
final class FakeS3Server implements AutoCloseable {
  /** An error response. With {@code hasEffect}, the request is carried out first. */
  record Failure(int status, String code, boolean hasEffect) {}

  final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final List<String> headerNames = new CopyOnWriteArrayList<>();

  /** Takes the method and the URI of a request, and returns null to let it succeed. */
  volatile Function<String, Failure> failureSelector = _ -> null;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  private record Response(int status, byte[] body) {
    static Response ofError(int status, String code) {
      return new Response(status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
    }
  }

  FakeS3Server() throws IOException {
    server.createContext("/", this::handleRequest);
    server.start();
  }

  URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      headerNames.addAll(exchange.getRequestHeaders().keySet());
      Failure failure =
          failureSelector.apply(exchange.getRequestMethod() + " " + exchange.getRequestURI());
      Response response = failure == null || failure.hasEffect ? runRequest(exchange, body) : null;
      if (failure != null) {
        response = Response.ofError(failure.status, failure.code);
      }
      exchange.sendResponseHeaders(
          response.status, response.body.length == 0 ? -1 : response.body.length);
      exchange.getResponseBody().write(response.body);
    }
  }

  private Response runRequest(HttpExchange exchange, byte[] body) {
    String key = exchange.getRequestURI().getPath().replaceFirst("/backups/?", "");
    switch (exchange.getRequestMethod()) {
      case "PUT" -> {
        if (exchange.getRequestHeaders().containsKey("If-None-Match") && objects.containsKey(key)) {
          return Response.ofError(412, "PreconditionFailed");
        }
        objects.put(key, body);
      }
      case "DELETE" -> objects.remove(key);
      default -> {
        byte[] content = key.isEmpty() ? listObjects(exchange.getRequestURI()) : objects.get(key);
        return content == null ? Response.ofError(404, "NoSuchKey") : new Response(200, content);
      }
    }
    return new Response(200, new byte[0]);
  }

  private byte[] listObjects(URI uri) {
    String prefix = uri.getQuery().replaceFirst(".*prefix=([^&]*).*", "$1");
    return objects.keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
        .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"))
        .getBytes(UTF_8);
  }
}
