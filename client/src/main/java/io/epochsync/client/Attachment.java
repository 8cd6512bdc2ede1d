package io.epochsync.client;

import io.epochsync.protocol.AttachmentDescriptor;

/**
 * The content of the attachment of {@code record}. Its author has chosen {@code mediaType}, which
 * nothing has checked against {@code bytes}.
 *
 * @param bytes must not change until {@link SyncClient#write} has returned
 */
public record Attachment(String record, String mediaType, byte[] bytes) {
  public Attachment {
    Edit.requireIdentifier("record", record);
    if (!AttachmentDescriptor.isMediaType(mediaType)) {
      throw new IllegalArgumentException(
          "mediaType of record " + record + " must be a media type such as image/jpeg");
    }
    if (bytes.length > AttachmentDescriptor.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the attachment of record "
              + record
              + " has "
              + bytes.length
              + " bytes, expected at most "
              + AttachmentDescriptor.MAX_BYTES);
    }
  }
}
