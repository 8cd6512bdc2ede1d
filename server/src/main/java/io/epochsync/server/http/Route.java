package io.epochsync.server.http;

import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param segments the path's segments, in which {@code {name}} stands for an identifier
 * @param permissions a token needs any one of them. If there are none, no token is needed.
 * @param userCheck precedes the action for the token of an administrator or a reviewer
 */
public record Route(
    String method,
    List<String> segments,
    List<String> queryParameters,
    List<Permission> permissions,
    Set<Option> options,
    Action action,
    @Nullable UserCheck userCheck) {
  /** Deviations from the ordinary handling of a request. */
  public enum Option {
    /** The request is refused if it names another history than the cluster's. */
    CHECKS_HISTORY,
    /** The handler decides what a request with an expired token, or without one, gets. */
    ACCEPTS_EXPIRED_TOKEN,
    /** The handler is too slow for an I/O thread, even without a body. */
    RUNS_ON_WORKER,
    /** The handler takes little time with any body, so it runs on the I/O thread. */
    DEFERS_LONG_WORK,
    /** A page of any origin may read the response. */
    ALLOWS_ANY_ORIGIN,
    /** The call changes nothing, although its method is not GET. */
    IS_READ_ONLY,
    /** The call revokes, suspends or purges, so its idempotency key may use the reserve. */
    IS_REMOVAL,
    /** The handler reserves the idempotency key. */
    RESERVES_KEY
  }

  /** What answers a request. It must not block, and may throw {@link ApiException}. */
  public sealed interface Action {}

  /** Answers without record data. */
  public non-sealed interface Handler extends Action {
    CompletableFuture<Response> handleRequest(Request request);
  }

  /** Answers through the send gate. */
  public non-sealed interface GatedHandler extends Action {
    void handleRequest(Request request, ResponseChannel channel);
  }

  /** Fails with {@link ApiException} if {@code user} may not call a route. It must not block. */
  public interface UserCheck {
    CompletableFuture<Void> authorizeUser(String user);
  }

  /** Returns a route for a {@code signature} such as {@code GET /v1/teams/{team}?after&limit}. */
  public static Route create(String signature, Handler handler, Permission... permissions) {
    return parseSignature(signature, handler, permissions);
  }

  /** As {@link #create}, for a response with record data. */
  public static Route createGated(
      String signature, GatedHandler handler, Permission... permissions) {
    return parseSignature(signature, handler, permissions);
  }

  private static Route parseSignature(String signature, Action action, Permission... permissions) {
    List<String> parts = List.of(signature.split("[ ?&]"));
    return new Route(
        parts.get(0),
        List.of(parts.get(1).split("/", -1)),
        parts.subList(2, parts.size()),
        List.of(permissions),
        Set.of(),
        action,
        null);
  }

  public Route withOptions(Option... newOptions) {
    return new Route(
        method, segments, queryParameters, permissions, Set.of(newOptions), action, userCheck);
  }

  /** Returns the method and the path's pattern. */
  public String getName() {
    return method + " " + String.join("/", segments);
  }

  /** Returns whether this is an administrator's call that can change something. */
  public boolean isAdminChange() {
    return segments.contains("admin")
        && !method.equals("GET")
        && !options.contains(Option.IS_READ_ONLY);
  }

  public Route withHandler(Handler handler) {
    return new Route(method, segments, queryParameters, permissions, options, handler, userCheck);
  }

  /** Returns a route that first runs {@code precondition}, which may throw {@link ApiException}. */
  public Route withPrecondition(Runnable precondition) {
    Action guardedAction =
        switch (action) {
          case Handler handler ->
              (Handler)
                  request -> {
                    precondition.run();
                    return handler.handleRequest(request);
                  };
          case GatedHandler handler ->
              (GatedHandler)
                  (request, channel) -> {
                    precondition.run();
                    handler.handleRequest(request, channel);
                  };
        };
    return new Route(
        method, segments, queryParameters, permissions, options, guardedAction, userCheck);
  }

  public Route withUserCheck(UserCheck check) {
    return new Route(method, segments, queryParameters, permissions, options, action, check);
  }

  /** Throws {@link ApiException} unless {@code principal} may call this route. */
  public void authorize(Principal principal) {
    if (principal.isExpired() && !options.contains(Option.ACCEPTS_EXPIRED_TOKEN)) {
      throw Authenticator.createExpiryRefusal();
    }
    if (Collections.disjoint(principal.permissions(), permissions)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          getName()
              + " needs a token with "
              + permissions.stream()
                  .map(Permission::getRequirement)
                  .collect(Collectors.joining(" or "))
              + (principal.permissions().contains(Permission.DEVICE)
                  ? ", and without a device claim"
                  : ""));
    }
  }

  boolean matchesPath(String[] path) {
    if (path.length != segments.size()) {
      return false;
    }
    for (int index = 0; index < path.length; index++) {
      if (!segments.get(index).equals(path[index]) && !isParameter(index)) {
        return false;
      }
    }
    return true;
  }

  boolean isParameter(int segmentIndex) {
    return segments.get(segmentIndex).startsWith("{");
  }
}
