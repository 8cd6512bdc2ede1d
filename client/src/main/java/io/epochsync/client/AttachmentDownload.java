package io.epochsync.client;

import io.epochsync.client.wire.FileMessages;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One download of an attachment. Like a late page, a chunk can have waited in a buffer until after
 * a revoke or purge, so a listing follows the last chunk, and confirms the access.
 */
final class AttachmentDownload extends SingleCall<Optional<Attachment>> {
  private final PatientReader reader;
  private final Target target;
  private final ByteBuffer bytes;
  private int nextIndex;

  /** An attachment that the view of {@code patient} shows through {@code team}. */
  record Target(String patient, String record, String team, AttachmentDescriptor descriptor) {
    /** Returns null if there is none, and throws {@link SyncException} for an invalid field. */
    static @Nullable Target find(PatientReader reader, String patient, String record) {
      PatientView view = reader.readPatient(patient);
      String field =
          view == null
              ? null
              : view.records()
                  .getOrDefault(record, Collections.emptyMap())
                  .get(AttachmentDescriptor.FIELD);
      if (view == null || field == null) {
        return null;
      }
      try {
        return new Target(
            patient, record, view.teams().get(0), FileMessages.parseDescriptor(field));
      } catch (MalformedDataException e) {
        // The cause can quote the field.
        throw new SyncException(
            "the field "
                + AttachmentDescriptor.FIELD
                + " of record "
                + record
                + " must be "
                + AttachmentDescriptor.EXPECTATION,
            null);
      }
    }

    Optional<Attachment> createResult(byte[] content) {
      return Optional.of(new Attachment(record, descriptor.mediaType(), content));
    }

    String getPath(@Nullable Integer index) {
      return FileMessages.getAttachmentPath(patient, record, index, descriptor.computeKeyHash());
    }
  }

  AttachmentDownload(
      SyncContext context,
      Observer observer,
      List<String> nodes,
      PatientReader reader,
      Target target) {
    super(context, observer, nodes, "the download of record " + target.record);
    this.reader = reader;
    this.target = target;
    bytes = ByteBuffer.allocate(target.descriptor.size());
  }

  @Override
  void sendRequest() {
    if (bytes.hasRemaining()) {
      send(target.getPath(nextIndex), AttachmentDescriptor.CHUNK_MEDIA_TYPE, null);
    } else {
      send(target.getPath(null), JSON_MEDIA_TYPE, null);
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    if (!bytes.hasRemaining()) {
      FileMessages.decodeChunks(body);
      complete(isStillShown() ? target.createResult(bytes.array()) : Optional.empty());
    } else if (target.descriptor.matchesChunk(nextIndex, body)) {
      bytes.put(body);
      nextIndex++;
      route.recordSuccess();
    } else {
      throw new MalformedDataException("chunk " + nextIndex + " does not match its hash");
    }
  }

  private boolean isStillShown() {
    try {
      context.ownership.requireAccess();
      Target current = Target.find(reader, target.patient, target.record);
      return current != null && current.descriptor.equals(target.descriptor);
    } catch (SyncException e) {
      return false;
    }
  }
}
