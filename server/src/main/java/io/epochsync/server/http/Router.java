package io.epochsync.server.http;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.json.Parameters;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the route of a request, and validates its path and query. Immutable. */
public final class Router {
  private final List<Route> routes;

  /** The matches of the URIs without a parameter or a query. */
  private final Map<Target, Match> constantMatches = new HashMap<>();

  private record Target(String method, String uri) {}

  /** A route with the decoded path segments and query of one request. */
  public record Match(Route route, List<String> segments, Map<String, List<String>> query) {
    String getPathParameter(String name) {
      return segments.get(route.segments().indexOf("{" + name + "}"));
    }
  }

  /** The first matching element of {@code routes} wins. */
  public Router(List<Route> routes) {
    this.routes = List.copyOf(routes);
    for (Route route : routes) {
      String uri = String.join("/", route.segments());
      if (!uri.contains("{")) {
        constantMatches.put(new Target(route.method(), uri), searchRoutes(route.method(), uri));
      }
    }
  }

  /** Returns the match, or throws {@link ApiException}. HEAD matches the routes of GET. */
  public Match findRoute(String requestMethod, String uri) {
    String method = requestMethod.equals("HEAD") ? "GET" : requestMethod;
    Match match = constantMatches.get(new Target(method, uri));
    return match == null ? searchRoutes(method, uri) : match;
  }

  private Match searchRoutes(String method, String uri) {
    QueryStringDecoder decoder = createDecoder(uri);
    String[] path = decoder.rawPath().split("/", -1);
    for (Route route : routes) {
      if (route.method().equals(method) && route.matchesPath(path)) {
        try {
          return new Match(
              route, decodePath(route, path), validateQuery(route, decoder.parameters()));
        } catch (IllegalArgumentException error) {
          throw new ApiException(
              ErrorCode.INVALID_REQUEST, "the URI has an invalid percent-encoding");
        }
      }
    }
    String methods = formatAllowedMethods(uri);
    throw methods.isEmpty()
        ? new ApiException(ErrorCode.NOT_FOUND, "the path does not exist")
        : new ApiException(ErrorCode.METHOD_NOT_ALLOWED, "the path supports only " + methods);
  }

  /** Returns the value of the header {@code Allow} for {@code uri}. */
  String formatAllowedMethods(String uri) {
    String[] path = createDecoder(uri).rawPath().split("/", -1);
    return routes.stream()
        .filter(route -> route.matchesPath(path))
        .map(route -> route.method().equals("GET") ? "GET, HEAD" : route.method())
        .distinct()
        .collect(Collectors.joining(", "));
  }

  /** A request has no fragment, so {@code #} in {@code uri} is a character of an ID. */
  private static QueryStringDecoder createDecoder(String uri) {
    return new QueryStringDecoder(uri.replace("#", "%23"));
  }

  private static List<String> decodePath(Route route, String[] path) {
    for (int index = 0; index < path.length; index++) {
      if (route.isParameter(index)) {
        String pattern = route.segments().get(index);
        String name = pattern.substring(1, pattern.length() - 1);
        // Only in a query does a plus sign stand for a space.
        String value = QueryStringDecoder.decodeComponent(path[index].replace("+", "%2B"));
        path[index] =
            switch (name) {
              case "user", "device" -> Parameters.requireIdentity(name, value);
              case "nodes" -> value; // A list of integers, which its route parses.
              default -> Parameters.requireIdentifier(name, value);
            };
      }
    }
    return Arrays.asList(path);
  }

  private static Map<String, List<String>> validateQuery(
      Route route, Map<String, List<String>> query) {
    query.forEach(
        (name, values) -> {
          if (!route.queryParameters().contains(name)) {
            throw new ApiException(
                ErrorCode.INVALID_REQUEST,
                "the query has the unknown parameter '"
                    + name
                    + "', expected one of "
                    + route.queryParameters());
          }
          if (values.size() > 1) {
            throw new ApiException(
                ErrorCode.INVALID_REQUEST, "the query has the parameter " + name + " twice");
          }
        });
    return query;
  }
}
