package io.epochsync.client;

import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.Upload;
import io.epochsync.client.wire.FileMessages;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.client.wire.WriteStatus;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the attachments of the answered writes, one chunk at a time. A pass tries each once, also
 * those that were refused. No pull reports the purge of a lost patient, so a status call follows
 * each refusal.
 */
final class AttachmentUploader extends TransferLoop {
  private final PendingUploads pending;
  private final Deque<Upload> uploads = new ArrayDeque<>();

  /** The chunks of the first upload that the server lacks, or null until it has listed them. */
  private @Nullable Deque<Integer> missingIndexes;

  /** The code with which the server has refused the first upload, or null. */
  private @Nullable String refusalCode;

  AttachmentUploader(SyncContext context, Observer observer, List<String> baseUrls) {
    super(context, observer, baseUrls);
    pending = new PendingUploads(context);
  }

  @Override
  void startPass() {
    skipUpload();
    uploads.clear();
    uploads.addAll(pending.listUploads());
  }

  @Override
  boolean sendNextRequest() {
    while (!uploads.isEmpty() && !pending.isDue(uploads.element())) {
      skipUpload();
    }
    Upload upload = uploads.peek();
    if (upload == null) {
      return false;
    }
    if (refusalCode != null) {
      send(RequestEncoder.STATUS_PATH, JSON_MEDIA_TYPE, FileMessages.encodeStatusCall(upload));
    } else if (missingIndexes == null) {
      send(FileMessages.getUploadPath(upload, null), JSON_MEDIA_TYPE, null);
    } else {
      int index = missingIndexes.element();
      sendChunk(
          FileMessages.getUploadPath(upload, index),
          context.store.getFiles().readChunk(upload, index));
    }
    return true;
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    Upload upload = uploads.element();
    if (refusalCode != null) {
      handleStatus(baseUrl, upload, refusalCode, ResponseDecoder.decodeStatuses(body, 1).get(0));
      return;
    }
    Deque<Integer> missing = missingIndexes;
    if (missing == null) {
      missing =
          new ArrayDeque<>(
              IntStream.range(0, upload.getChunkCount()).boxed().collect(Collectors.toList()));
      missing.removeAll(FileMessages.decodeChunks(body));
      missingIndexes = missing;
    } else {
      FileMessages.requireStoredChunk(body, missing.element());
      missing.remove();
      recordProgress();
      storeFailure(upload, null);
      if (!missing.isEmpty()) {
        notifyListeners(
            upload.withFailure(null),
            (upload.getChunkCount() - missing.size()) * AttachmentDescriptor.CHUNK_BYTES);
      }
    }
    if (missing.isEmpty()) {
      removeUpload(upload);
      notifyListeners(upload.withFailure(null), upload.size());
    }
  }

  /** After these codes, only a restore, a replay or a reviewer can make the request succeed. */
  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (refusalCode == null
        && Stream.of(ErrorCode.INVALID_REQUEST, ErrorCode.FORBIDDEN, ErrorCode.NOT_FOUND)
            .anyMatch(problem::hasCode)) {
      refusalCode = problem.code();
    } else {
      super.handleRefusal(baseUrl, problem);
    }
  }

  @Override
  void handleFailure(boolean isPermanent) {
    Upload upload = uploads.peek();
    skipUpload();
    if (upload != null && !isPermanent) {
      uploads.add(upload);
    }
  }

  private void handleStatus(String baseUrl, Upload upload, String code, WriteStatus status) {
    PurgeReport purges =
        PurgeReport.of(
            upload.patient(), upload.key(), true, status.result(), status.purgedRecords());
    if (status.needsRetry()) {
      retryLater(baseUrl, Problem.withoutResponse("the status of an upload is unavailable"), false);
    } else if (purges.coversRecord(upload.record())) {
      eraseUploads(purges);
    } else {
      if (storeFailure(upload, code)) {
        notifyListeners(upload.withFailure(code), 0);
      }
      skipUpload();
    }
  }

  /** A sync has already run its own erasure when it waits for the uploads. */
  private void eraseUploads(PurgeReport purges) {
    try {
      context.store.runUpdate(() -> purges.removeUploads(context.store));
    } catch (StorageException e) {
      purges.hideData(context.unsavedRemovals);
      throw e;
    }
    context.store.deleteGarbage();
    context.storage.completeErasure();
    skipUpload();
  }

  /** Returns false if that is no change, or if a restore has queued the write again. */
  private boolean storeFailure(Upload upload, @Nullable String failure) {
    Upload stored = context.store.getFiles().findUpload(upload);
    if (stored == null || Objects.equals(stored.failure(), failure) || !pending.isDue(upload)) {
      return false;
    }
    context.store.runUpdate(
        () -> context.store.getFiles().replaceUpload(stored.withFailure(failure)));
    return true;
  }

  private void removeUpload(Upload upload) {
    context.store.runUpdate(
        () ->
            context
                .store
                .getFiles()
                .removeUploads(
                    other ->
                        other.key().equals(upload.key())
                            && other.record().equals(upload.record())));
    skipUpload();
  }

  private void skipUpload() {
    uploads.poll();
    missingIndexes = null;
    refusalCode = null;
  }

  private void notifyListeners(Upload upload, int storedBytes) {
    context.notifyListeners(listener -> listener.onUploadProgress(upload, storedBytes));
  }
}
