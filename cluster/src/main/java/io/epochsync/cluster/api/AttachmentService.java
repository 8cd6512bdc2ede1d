package io.epochsync.cluster.api;

import io.epochsync.core.directory.Purge;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The part of attachments that needs replicated state: access, descriptors, the send gate and the
 * progress of deletions. Any thread may call it, and a future fails with {@link ApiException}.
 */
public interface AttachmentService {
  /** {@code key} names a held or discarded write, or is null. */
  record Address(String patient, String record, @Nullable String key) {}

  /**
   * An attachment that its reader may download.
   *
   * @param descriptor the JSON text of its field, which must not leave the node
   */
  record Download(byte[] descriptor, ChunkSender sender) {}

  /** Sends chunks through the send gate. */
  interface ChunkSender {
    /**
     * Checks the access and the descriptor again. Completes when {@code chunk} has entered the
     * gate, or {@code channel} has failed.
     */
    CompletableFuture<?> sendChunk(byte[] chunk, ResponseChannel channel);
  }

  /** The purges of a partition from {@code startSequence} up to {@code endSequence}. */
  record Backlog(int partition, long startSequence, long endSequence) {}

  /**
   * Returns the descriptor in the held write of {@code address}, or else in its record. The caller
   * must have had access to the patient at some time.
   */
  CompletableFuture<byte[]> readUploadDescriptor(Caller caller, Address address);

  /** The caller must have access to the patient now. */
  CompletableFuture<Download> prepareDownload(Caller caller, Address address);

  /** {@code reviewer} is null for an administrator, who alone needs no key in {@code address}. */
  CompletableFuture<Download> prepareReview(
      HeldWriteService.@Nullable Reviewer reviewer, Address address);

  /** Returns true if a purge of the patient or the record was acknowledged before this call. */
  CompletableFuture<Boolean> isPurged(Address address);

  /** Returns an ID of the cluster's data and history. It fails while the cluster is closed. */
  CompletableFuture<String> readHistoryId();

  /** Returns the purges whose attachments may remain, in the partitions that this node leads. */
  CompletableFuture<List<Backlog>> listBacklogs();

  /** Returns a few purges that follow {@code after}, newest first, or none at the end. */
  CompletableFuture<List<Purge>> listPurges(int partition, @Nullable Purge after);

  /** Records that the attachments of the first {@code purgeCount} purges are deleted. */
  CompletableFuture<?> recordDeletion(int partition, long purgeCount);
}
