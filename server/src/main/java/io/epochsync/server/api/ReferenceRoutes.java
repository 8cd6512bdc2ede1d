package io.epochsync.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.files.FileServices;
import io.epochsync.server.files.ReferenceCache;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Parameters;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls on reference data. Tablets' calls use only the node's cache. */
final class ReferenceRoutes {
  private final @Nullable FileServices files;

  record Summary(String name, long version, int bytes) {
    static Summary of(ReferenceCache.Document document) {
      return new Summary(document.name(), document.version(), document.byteCount());
    }
  }

  ReferenceRoutes(@Nullable FileServices files) {
    this.files = files;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /v1/reference",
            _ -> completedFuture(createListing(getDocuments())),
            Permission.values()),
        Route.create("GET /v1/reference/{name}", this::readCollection, Permission.values()),
        Route.create(
            "GET /v1/admin/reference",
            _ -> listStoredCollections(),
            Permission.READ,
            Permission.WRITE),
        Route.create("PUT /v1/admin/reference/{name}", this::publishCollection, Permission.WRITE));
  }

  private Map<String, ReferenceCache.Document> getDocuments() {
    return files == null ? Map.of() : files.reference.getDocuments();
  }

  private CompletableFuture<Response> readCollection(Request request) {
    String name = request.getPathParameter("name");
    ReferenceCache.Document document = getDocuments().get(name);
    if (document == null) {
      throw new ApiException(ErrorCode.NOT_FOUND, "collection " + name + " does not exist");
    }
    return completedFuture(Response.createShared("content-encoding: gzip\r\n", document.gzip()));
  }

  private CompletableFuture<Response> listStoredCollections() {
    FileServices store = requireFiles();
    return store
        .referenceCalls
        .runCall(store.reference::refresh)
        .thenApply(ReferenceRoutes::createListing);
  }

  private CompletableFuture<Response> publishCollection(Request request) {
    FileServices store = requireFiles();
    String name = request.getPathParameter("name");
    Parameters body = request.parseBody("version", "content");
    long version = body.getInteger("version", 1, Limits.MAX_REFERENCE_VERSION);
    byte[] text =
        new ByteWriter()
            .writeRaw(("{\"version\":" + version + ",\"content\":").getBytes(UTF_8))
            .writeRaw(body.getCanonicalJson("content"))
            .writeByte('}')
            .toByteArray();
    return store
        .referenceCalls
        .runCall(() -> store.reference.publish(name, version, text))
        .thenApply(document -> Response.createDocument(Summary.of(document)));
  }

  private FileServices requireFiles() {
    if (files == null) {
      throw new ApiException(
          ErrorCode.CONFLICT, "reference data needs the node setting files.location");
    }
    return files;
  }

  private static Response createListing(Map<String, ReferenceCache.Document> documents) {
    return Response.createDocument(
        Map.of("collections", documents.values().stream().map(Summary::of).toList()));
  }
}
