package io.epochsync.server.http;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The CORS headers. Requests are authorized by tokens and never by cookies. Thread-safe.
 *
 * @param nodeUrls the base URLs of the cluster's nodes. Their origins are allowed too, so that a
 *     console can fail over from the node that served it.
 */
record Cors(List<String> allowedOrigins, Supplier<List<String>> nodeUrls) {
  static final Response PREFLIGHT_RESPONSE =
      new Response(
          200,
          "text/plain",
          """
      access-control-allow-methods: GET, POST, PUT, DELETE\r
      access-control-allow-headers: authorization, content-type, accept, idempotency-key, request-expires, epochsync-client, epochsync-history\r
      access-control-max-age: 7200\r
      """,
          () -> new byte[0]);

  static final String ANY_ORIGIN_HEADERS = formatHeaders("*");

  /**
   * Returns the header lines for a request from {@code origin}, which are empty if it is not
   * allowed.
   */
  String getHeaders(@Nullable String origin) {
    if (origin == null) {
      return "";
    }
    if (allowedOrigins.contains("*")) {
      return ANY_ORIGIN_HEADERS;
    }
    boolean isAllowed = allowedOrigins.contains(origin) || isNodeOrigin(origin);
    return isAllowed ? formatHeaders(origin) + "vary: origin\r\n" : "";
  }

  /** A browser sends the host in lower case, and omits the scheme's default port. */
  private boolean isNodeOrigin(String origin) {
    String originWithPort = origin + (origin.startsWith("https:") ? ":443" : ":80");
    return nodeUrls.get().stream()
        .anyMatch(url -> url.equalsIgnoreCase(origin) || url.equalsIgnoreCase(originWithPort));
  }

  private static String formatHeaders(String origin) {
    return "access-control-allow-origin: "
        + origin
        + "\r\naccess-control-expose-headers: date, retry-after, epochsync-history, epochsync-backlog\r\n";
  }
}
