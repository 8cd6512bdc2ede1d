package io.epochsync.cluster.api;

import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The change export, backups and restores. Any thread may call these methods; futures fail with
 * {@link ApiException}.
 */
public interface ExportService {
  PageEncoder BINARY_ENCODER =
      (page, _) ->
          new GatedResponse.Document(
              ExportPage.MEDIA_TYPE,
              ByteWriter.encodeExactly(writer -> ExportPage.CODEC.write(page, writer)));

  /** The first cursor of a stream, and the base URLs of the nodes that serve it. */
  record StreamStart(String cursor, List<String> replicas) {}

  /** Encodes a page on a worker. */
  interface PageEncoder {
    GatedResponse.Document encodePage(ExportPage page, Hashes hashes);
  }

  /** Makes every partition record its events, and returns the start of a new snapshot of each. */
  CompletableFuture<List<StreamStart>> startExport(AdminCall call);

  /** Stops recording, and drops the recorded events. */
  CompletableFuture<Void> stopExport(AdminCall call);

  /** Sends the page after {@code cursor}, after waiting up to {@code waitMillis} for an event. */
  void readPage(
      ExportCursor cursor,
      int maxBytes,
      long waitMillis,
      PageEncoder encoder,
      ResponseChannel channel);

  CompletableFuture<Void> reportBackups(AdminCall call, BackupCatalog.Report report);

  /** Commits {@code batch}. Only a cluster that awaits a restore accepts it. */
  CompletableFuture<Void> writeRestoreBatch(RestoreBatch batch);

  /** Sends a page with the state of {@code patient}. */
  void readPatient(String patient, PageEncoder encoder, ResponseChannel channel);
}
