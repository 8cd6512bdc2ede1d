package io.epochsync.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;

/** Serves the API's description and the console from the class path, without a token. */
final class FileRoutes {
  private static final String SERVER_DIRECTORY = "/io/epochsync/server/";
  private static final String LIT_PROPERTIES = "/META-INF/maven/org.mvnpm/lit-html/pom.properties";

  /** The hash of the import map in the console's index.html, which is its only inline script. */
  private static final String IMPORT_MAP_HASH =
      "sha256-v0yQggZhG/u6DiR1z62D2JqHBgEKrun0owYc89ZBiTA=";

  private static final String HEADERS =
      "content-security-policy: default-src 'self'; script-src 'self' '"
          + IMPORT_MAP_HASH
          + "'; object-src 'none'; connect-src *; img-src data:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types lit-html\r\n"
          + "x-content-type-options: nosniff\r\n";
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "yaml",
          "application/yaml");

  private FileRoutes() {}

  static List<Route> createRoutes() {
    String litDirectory = "/META-INF/resources/_static/lit-html/" + readLitVersion() + "/";
    Response redirect =
        new Response(308, "text/plain", "location: /console/\r\n", () -> new byte[0]);
    return List.of(
        createFileRoute("/openapi.yaml", SERVER_DIRECTORY, "openapi.yaml"),
        Route.create("GET /console", _ -> completedFuture(redirect)),
        createFileRoute("/console/", SERVER_DIRECTORY + "console/", "index.html"),
        createDirectoryRoute("/console/", SERVER_DIRECTORY + "console/"),
        createDirectoryRoute("/console/lit-html/", litDirectory),
        createDirectoryRoute("/console/lit-html/directives/", litDirectory + "directives/"));
  }

  private static Route createFileRoute(String path, String directory, String name) {
    return Route.create("GET " + path, _ -> readResource(directory, name))
        .withOptions(Route.Option.RUNS_ON_WORKER);
  }

  /** A path parameter is an identifier, which has no slash and does not start with a dot. */
  private static Route createDirectoryRoute(String path, String directory) {
    return Route.create(
            "GET " + path + "{file}",
            request -> readResource(directory, request.getPathParameter("file")))
        .withOptions(Route.Option.RUNS_ON_WORKER);
  }

  private static CompletableFuture<Response> readResource(String directory, String name) {
    String contentType = CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    try (InputStream input = FileRoutes.class.getResourceAsStream(directory + name)) {
      if (input == null || contentType == null) {
        throw new ApiException(ErrorCode.NOT_FOUND, name + " does not exist");
      }
      byte[] content = input.readAllBytes();
      return completedFuture(new Response(200, contentType, HEADERS, () -> content));
    } catch (IOException error) {
      return failedFuture(error);
    }
  }

  private static String readLitVersion() {
    try (InputStream input = FileRoutes.class.getResourceAsStream(LIT_PROPERTIES)) {
      Properties properties = new Properties();
      properties.load(requireNonNull(input, LIT_PROPERTIES + " is not on the class path"));
      return requireNonNull(properties.getProperty("version"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
