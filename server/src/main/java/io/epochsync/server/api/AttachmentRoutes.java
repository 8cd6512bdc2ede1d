package io.epochsync.server.api;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.AttachmentService.Address;
import io.epochsync.cluster.api.AttachmentService.Download;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.core.model.Author;
import io.epochsync.filestore.Tasks;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.files.AttachmentStore.Location;
import io.epochsync.server.files.FileServices;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Parameters;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls on the chunks of attachments. No response has a descriptor's values. */
final class AttachmentRoutes {
  private static final String PATH = "/patients/{patient}/attachments/{record}";
  private static final String CHUNK_PATH = PATH + "/chunks/{index}";
  private static final long QUOTA_RETRY_MILLIS = 10_000;

  private final Supplier<AttachmentService> service;
  private final @Nullable FileServices files;

  record Listing(int chunkCount, List<Integer> chunks) {}

  AttachmentRoutes(Supplier<AttachmentService> service, @Nullable FileServices files) {
    this.service = service;
    this.files = files;
  }

  List<Route> getRoutes() {
    Permission[] writers = {Permission.DEVICE, Permission.WRITE};
    Permission[] reviewers = {Permission.READ, Permission.REVIEW};
    return List.of(
        Route.create(
            "GET /v1" + PATH + "?key&keyHash",
            request -> listChunks(request, readListedDescriptor(request)),
            writers),
        Route.create("PUT /v1" + CHUNK_PATH + "?key&keyHash", this::uploadChunk, writers)
            .withOptions(Route.Option.CHECKS_HISTORY),
        Route.createGated(
            "GET /v1" + CHUNK_PATH + "?keyHash",
            (request, channel) ->
                sendChunk(
                    request,
                    service.get().prepareDownload(request.getCaller(), getAddress(request)),
                    channel),
            Permission.DEVICE),
        Route.create(
            "GET /v1/admin" + PATH + "?key&keyHash",
            request -> listChunks(request, prepareReview(request).thenApply(Download::descriptor)),
            reviewers),
        Route.createGated(
            "GET /v1/admin" + CHUNK_PATH + "?key&keyHash",
            (request, channel) -> sendChunk(request, prepareReview(request), channel),
            reviewers),
        Route.create(
            "PUT /v1/admin/attachment-deletion", this::permitDeletion, Permission.CLUSTER));
  }

  /** Without a key, the response confirms to a tablet that it may keep a late download. */
  private CompletableFuture<byte[]> readListedDescriptor(Request request) {
    Address address = getAddress(request);
    return address.key() == null && !request.getCaller().isAdministrator()
        ? service
            .get()
            .prepareDownload(request.getCaller(), address)
            .thenApply(Download::descriptor)
        : readUploadDescriptor(request);
  }

  private CompletableFuture<byte[]> readUploadDescriptor(Request request) {
    return service.get().readUploadDescriptor(request.getCaller(), getAddress(request));
  }

  private CompletableFuture<Download> prepareReview(Request request) {
    return service
        .get()
        .prepareReview(
            requireNonNull(request.principal()).findReviewer(Permission.READ), getAddress(request));
  }

  /** A 404 does not depend on the file store, because it makes a tablet erase purged bytes. */
  private CompletableFuture<Response> listChunks(
      Request request, CompletableFuture<byte[]> lookup) {
    return lookup.thenCompose(
        descriptor -> {
          Location location = findLocation(request, descriptor);
          FileServices store = requireFiles();
          return store.attachmentCalls.runCall(
              () ->
                  Response.createDocument(
                      new Listing(
                          location.descriptor().chunkHashes().size(),
                          store.attachments.listChunks(location))));
        });
  }

  private CompletableFuture<Response> uploadChunk(Request request) {
    FileServices store = requireFiles();
    if (request.body().length > AttachmentDescriptor.CHUNK_BYTES) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the chunk has "
              + request.body().length
              + " bytes, expected at most "
              + AttachmentDescriptor.CHUNK_BYTES);
    }
    return readUploadDescriptor(request)
        .thenCompose(
            descriptor ->
                store.attachmentCalls.runCall(() -> storeChunk(store, request, descriptor)));
  }

  /** The last check runs even if the request has timed out, because its chunk is stored. */
  private Response storeChunk(FileServices store, Request request, byte[] descriptor)
      throws IOException {
    Location location = findLocation(request, descriptor);
    int index = parseIndex(request, location);
    byte[] chunk = request.body();
    if (!location.descriptor().matchesChunk(index, chunk)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the length or the SHA-256 of chunk " + index + " differs from the descriptor's");
    }
    Author author = new Author(request.getCaller().user(), request.getCaller().device());
    if (!store.uploadQuota.tryAcquire(author, chunk.length)) {
      throw ApiException.createOverload(
          "this device has reached files.uploadMegabytesPerDevicePerDay", QUOTA_RETRY_MILLIS);
    }
    try {
      store.attachments.writeChunk(location, index, chunk);
    } catch (IOException e) {
      store.uploadQuota.release(author, chunk.length);
      throw e;
    }
    Address address = getAddress(request);
    if (Tasks.awaitResult(service.get().isPurged(address))) {
      if (store.attachments.acquireDeletionPermit(
          Tasks.awaitResult(service.get().readHistoryId()))) {
        store.attachments.deleteAttachments(address.patient(), List.of(address.record()));
      }
      throw new ApiException(ErrorCode.NOT_FOUND, "record " + address.record() + " was purged");
    }
    return Response.createDocument(Map.of("index", index));
  }

  private void sendChunk(
      Request request, CompletableFuture<Download> lookup, ResponseChannel channel) {
    FileServices store = requireFiles();
    lookup
        .thenCompose(
            download ->
                store.attachmentCalls.runCall(
                    () -> readChunk(store, request, download),
                    chunk -> download.sender().sendChunk(chunk, channel).thenApply(_ -> true)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                channel.fail(ApiCalls.toApiException(failure));
              }
            });
  }

  private static byte[] readChunk(FileServices store, Request request, Download download)
      throws IOException {
    Location location = findLocation(request, download.descriptor());
    int index = parseIndex(request, location);
    byte[] chunk = store.attachments.readChunk(location, index);
    if (chunk == null) {
      throw new ApiException(
          ErrorCode.ATTACHMENT_PENDING, "chunk " + index + " is not uploaded yet");
    }
    return chunk;
  }

  private CompletableFuture<Response> permitDeletion(Request request) {
    request.parseBody();
    FileServices store = requireFiles();
    return service
        .get()
        .readHistoryId()
        .thenCompose(
            historyId ->
                store.attachmentCalls.runCall(
                    () -> {
                      store.attachments.permitDeletion(historyId);
                      return Response.createDocument(Map.of("isEnabled", true));
                    }));
  }

  /** The status makes tablets keep their bytes and try again. */
  private FileServices requireFiles() {
    if (files == null) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "attachments need the node setting files.location");
    }
    return files;
  }

  private static Address getAddress(Request request) {
    return new Address(
        request.getPathParameter("patient"),
        request.getPathParameter("record"),
        request.findQueryIdentifier("key"));
  }

  private static Location findLocation(Request request, byte[] json) {
    Address address = getAddress(request);
    AttachmentDescriptor descriptor = parseDescriptor(json);
    String keyHash = request.findQuery("keyHash");
    if (keyHash != null && !keyHash.equals(descriptor.computeKeyHash())) {
      throw new ApiException(
          ErrorCode.NOT_FOUND,
          "record " + address.record() + " has another attachment than that of keyHash");
    }
    return Location.of(address, descriptor);
  }

  /** The parser's own message can quote a member's name, which is record data. */
  private static AttachmentDescriptor parseDescriptor(byte[] json) {
    try {
      Parameters members =
          Parameters.parse(json, "size", "mediaType", "encryptionKey", "chunkHashes");
      return new AttachmentDescriptor(
          (int) members.getInteger("size", 0, AttachmentDescriptor.MAX_BYTES),
          members.getString("mediaType"),
          members.getString("encryptionKey"),
          members.getIdentifiersWithDuplicates(
              "chunkHashes", AttachmentDescriptor.MAX_CHUNK_COUNT));
    } catch (ApiException | MalformedDataException _) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the field "
              + AttachmentDescriptor.FIELD
              + " must be "
              + AttachmentDescriptor.EXPECTATION);
    }
  }

  private static int parseIndex(Request request, Location location) {
    String text = request.getPathParameter("index");
    if (!text.matches("0|[1-9][0-9]{0,8}")
        || Integer.parseInt(text) >= location.descriptor().chunkHashes().size()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "index is " + text + ", which is not that of a chunk");
    }
    return Integer.parseInt(text);
  }
}
