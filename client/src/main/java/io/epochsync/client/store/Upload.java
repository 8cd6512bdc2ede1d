package io.epochsync.client.store;

import io.epochsync.protocol.AttachmentDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * An attachment whose bytes this device has, and the server may lack.
 *
 * @param key the key of its write
 * @param keyHash tells it from a later attachment of the same record
 * @param failure null, {@link #WRITE_REJECTED}, or the code of the server's refusal
 * @param supersedingKey null, or the key of this device's write that replaces or deletes it
 */
public record Upload(
    String key,
    String patient,
    String record,
    String mediaType,
    int size,
    String keyHash,
    @Nullable String failure,
    @Nullable String supersedingKey) {
  public static final String WRITE_REJECTED = "write_rejected";

  public Upload withFailure(@Nullable String newFailure) {
    return new Upload(key, patient, record, mediaType, size, keyHash, newFailure, supersedingKey);
  }

  public Upload withSupersedingKey(@Nullable String newKey) {
    return new Upload(key, patient, record, mediaType, size, keyHash, failure, newKey);
  }

  public int getChunkCount() {
    return AttachmentDescriptor.countChunks(size);
  }
}
