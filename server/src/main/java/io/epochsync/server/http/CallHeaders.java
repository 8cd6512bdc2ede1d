package io.epochsync.server.http;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Parameters;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The {@code Idempotency-Key} and {@code Request-Expires} of an administrator's request. */
record CallHeaders(@Nullable String key, long expiresAtMillis) {
  private static final String KEY = "Idempotency-Key";
  private static final String EXPIRES = "Request-Expires";
  private static final Hashes HASHES = new Hashes(0);

  /** Throws {@link ApiException} if a header is malformed or repeated. */
  static CallHeaders parse(HttpHeaders headers) {
    String key = findHeader(headers, KEY);
    String expiry = findHeader(headers, EXPIRES);
    return new CallHeaders(
        key == null
            ? null
            : Parameters.requireIdentifier(KEY, key.replaceFirst("^\"(.*)\"$", "$1")),
        expiry == null ? AdminCall.NO_EXPIRY : Parameters.parseTime(EXPIRES, expiry));
  }

  /** Returns the call of {@code request}, or throws {@link ApiException} if it must not start. */
  AdminCall createCall(Request request, BooleanSupplier isAbandoned) {
    if (System.currentTimeMillis() >= expiresAtMillis) {
      throw new ApiException(
          ErrorCode.REQUEST_EXPIRED,
          EXPIRES
              + " "
              + Documents.formatTime(expiresAtMillis)
              + " has passed on the node's clock");
    }
    // With both headers, the caller has stated which copies may run.
    boolean hasBothHeaders = key != null && expiresAtMillis != AdminCall.NO_EXPIRY;
    Principal principal = Objects.requireNonNull(request.principal());
    AdminCall call =
        new AdminCall(
            request.getActor(),
            key,
            key == null ? 0 : hashRequest(request),
            expiresAtMillis,
            () -> principal.isExpired() || (!hasBothHeaders && isAbandoned.getAsBoolean()));
    call.requireNotAbandoned();
    return call;
  }

  private static long hashRequest(Request request) {
    Route route = request.match().route();
    StringBuilder target = new StringBuilder(route.getName());
    for (int index = 0; index < route.segments().size(); index++) {
      if (route.isParameter(index)) {
        String segment = route.segments().get(index);
        target
            .append(' ')
            .append(request.getPathParameter(segment.substring(1, segment.length() - 1)));
      }
    }
    return HASHES.hashPair(
        HASHES.hashText(target.toString()),
        HASHES.hashRange(request.body(), 0, request.body().length));
  }

  private static @Nullable String findHeader(HttpHeaders headers, String name) {
    if (headers.getAll(name).size() > 1) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "the request has " + name + " twice");
    }
    return headers.get(name);
  }
}
