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
 * @param repeatingKey null, or the key of this device's last write that sets its descriptor again
 */
public record Upload(
    String key,
    String patient,
    String record,
    String mediaType,
    int size,
    String keyHash,
    @Nullable String failure,
    @Nullable String supersedingKey,
    @Nullable String repeatingKey) {
  public static final String WRITE_REJECTED = "write_rejected";

  public Upload withFailure(@Nullable String newFailure) {
    return new Upload(
        key, patient, record, mediaType, size, keyHash, newFailure, supersedingKey, repeatingKey);
  }

  public Upload withSupersedingKey(@Nullable String newKey) {
    return new Upload(
        key, patient, record, mediaType, size, keyHash, failure, newKey, repeatingKey);
  }

  public Upload withRepeatingKey(String newKey) {
    return new Upload(key, patient, record, mediaType, size, keyHash, failure, null, newKey);
  }

  /** Returns this upload as one of the write {@code newKey}. */
  public Upload withKey(String newKey) {
    return new Upload(
        newKey, patient, record, mediaType, size, keyHash, null, supersedingKey, null);
  }

  public int getChunkCount() {
    return AttachmentDescriptor.countChunks(size);
  }
}
