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
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the attachments of the answered writes, one chunk at a time. A pass tries each once, also
 * those that were refused. No pull reports the purge of a lost patient, so a status call follows
 * each refusal. The bytes of a purged write are erased only after a refusal, because the chart can
 * have a copy of it.
 */
final class AttachmentUploader extends TransferLoop {
  private final PendingUploads pending;
  private final Deque<Upload> uploads = new ArrayDeque<>();
  private final Map<Upload, Attempt> attempts = new LinkedHashMap<>();

  /**
   * The uploads with the fewest failures are first, so that one unavailable patient delays no
   * other. Among them, those are first that the server may refuse as purged.
   */
  private final Map<Attempt, Integer> failureCounts = new HashMap<>();

  /** The chunks of the first upload that the server lacks, or null until it has listed them. */
  private @Nullable Deque<Integer> missingIndexes;

  /** The code with which the server has refused the first upload, or null. */
  private @Nullable String refusalCode;

  private record Attempt(String key, String record, boolean mayBePurged) {}

  AttachmentUploader(SyncContext context, Observer observer, List<String> baseUrls) {
    super(context, observer, baseUrls);
    pending = new PendingUploads(context);
  }

  @Override
  void startPass() {
    skipUpload();
    uploads.clear();
    attempts.clear();
    for (Upload upload : pending.listUploads()) {
      attempts.put(
          upload, new Attempt(upload.key(), upload.record(), pending.mayBeWritePurged(upload)));
    }
    failureCounts.keySet().retainAll(new HashSet<>(attempts.values()));
    attempts.entrySet().stream()
        .sorted(
            Map.Entry.comparingByValue(
                Comparator.comparing((Attempt attempt) -> failureCounts.getOrDefault(attempt, 0))
                    .thenComparing(attempt -> !attempt.mayBePurged)))
        .forEach(entry -> uploads.add(entry.getKey()));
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
      Attempt attempt = attempts.get(upload);
      if (attempt != null) {
        failureCounts.merge(attempt, 1, Integer::sum);
      }
      uploads.add(upload);
    }
  }

  private void handleStatus(String baseUrl, Upload upload, String code, WriteStatus status) {
    PurgeReport purges =
        PurgeReport.of(
            upload.patient(), upload.key(), true, status.result(), status.purgedRecords());
    Upload stored = context.store.getFiles().findUpload(upload);
    String repeatingKey = stored == null ? null : stored.repeatingKey();
    if (status.needsRetry()) {
      retryLater(baseUrl, Problem.withoutResponse("the status of an upload is unavailable"), false);
    } else if (purges.isPurgedByKey() && stored != null && repeatingKey != null) {
      Upload repeated = stored.withKey(repeatingKey);
      context.store.runUpdate(() -> context.store.getFiles().replaceUpload(stored, repeated));
      skipUpload();
      uploads.add(repeated);
    } else if (purges.coversRecord(upload.record())) {
      eraseUploads(purges.selectRecord(upload.record()));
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
        () -> context.store.getFiles().replaceUpload(stored, stored.withFailure(failure)));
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
