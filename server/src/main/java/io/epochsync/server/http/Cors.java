package io.epochsync.server.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The CORS headers. Requests are authorized by tokens and never by cookies. Immutable. */
record Cors(List<String> allowedOrigins) {
  static final Response PREFLIGHT_RESPONSE =
      new Response(
          200,
          "text/plain",
          """
      access-control-allow-methods: GET, POST, PUT, DELETE\r
      access-control-allow-headers: authorization, content-type, accept, idempotency-key, request-expires\r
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
    return allowedOrigins.contains(origin) ? formatHeaders(origin) + "vary: origin\r\n" : "";
  }

  private static String formatHeaders(String origin) {
    return "access-control-allow-origin: "
        + origin
        + "\r\naccess-control-expose-headers: retry-after\r\n";
  }
}
