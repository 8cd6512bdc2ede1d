package io.epochsync.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.json.Documents;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A complete response without record data.
 *
 * @param headers further header lines, each ending in CRLF
 * @param body called once, on an I/O thread, so that the state thread encodes nothing
 * @param closesConnection whether a client behind a load balancer should try another node
 * @param isShared see {@link #createShared}
 */
public record Response(
    int status,
    String contentType,
    String headers,
    Supplier<byte[]> body,
    boolean closesConnection,
    boolean isShared) {
  public static final String JSON = "application/json";
  public static final String PROBLEM_JSON = "application/problem+json";

  public Response(int status, String contentType, String headers, Supplier<byte[]> body) {
    this(status, contentType, headers, body, false, false);
  }

  /**
   * Returns status 200 with JSON that a cache holds for all readers. It takes no response memory,
   * and waits behind pages.
   */
  public static Response createShared(String headers, byte[] body) {
    return new Response(200, JSON, headers, () -> body, false, true);
  }

  /** Returns status 200 with the JSON text that {@code encoder} supplies. */
  public static Response createJson(Supplier<byte[]> encoder) {
    return new Response(200, JSON, "", encoder);
  }

  /** Returns status 200 with a JSON tree, a record, a map or a list. */
  public static Response createDocument(Object document) {
    return createJson(() -> Documents.encode(document));
  }

  /** Returns one part of a paged list, as the members {@code name} and {@code next}. */
  public static <T> Response createListing(
      String name, AdminService.Listing<T> listing, Function<T, ?> describeItem) {
    return createJson(
        () -> {
          ObjectNode document =
              Documents.createObject()
                  .putPOJO(name, listing.items().stream().map(describeItem).toList())
                  .put("next", listing.next());
          if (listing.unavailablePartitions() != null) {
            document.putPOJO("unavailablePartitions", listing.unavailablePartitions());
          }
          return Documents.encode(
              listing.total() == null ? document : document.put("total", listing.total()));
        });
  }

  Response withHeader(String name, String value) {
    return new Response(
        status,
        contentType,
        headers + name + ": " + value + "\r\n",
        body,
        closesConnection,
        isShared);
  }

  /** Returns the problem response for {@code failure}, and logs it unless it is a refusal. */
  public static Response createProblem(Throwable failure) {
    ApiException error = ApiCalls.toApiException(failure);
    boolean isRefusal = Failures.unwrap(failure) instanceof ApiException;
    int status = error.getCode().getHttpStatus();
    String headers =
        switch (status) {
          case 401 -> "www-authenticate: Bearer\r\n";
          case 415 -> "accept-encoding: identity\r\n";
          case 503 -> "retry-after: " + error.getRetryAfterSeconds() + "\r\n";
          default -> "";
        };
    return new Response(
        status,
        PROBLEM_JSON,
        headers,
        () -> Documents.encodeProblem(error),
        error.getCode() == ErrorCode.UNAVAILABLE && isRefusal,
        false);
  }
}
