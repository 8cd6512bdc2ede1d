package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Upload;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.wire.FileMessages;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rules of the attachments of this device's writes. They stay until the server has every chunk,
 * or they are purged or dismissed, so an upload can outlive its write.
 */
record PendingUploads(SyncContext context) {
  private static final long MAX_PENDING_BYTES = 128 << 20;
  private static final int MAX_PENDING_COUNT = 1000;

  /** An edit whose operations have the descriptors of its attachments. */
  record DescribedEdit(Edit edit, List<Content> contents) {}

  record Content(String record, AttachmentDescriptor descriptor, List<byte[]> chunks) {}

  /** Changes nothing, and throws {@link IllegalArgumentException} above the limits. */
  DescribedEdit describeAttachments(Edit edit) {
    List<Content> contents = new ArrayList<>();
    if (edit.attachments().isEmpty()) {
      return new DescribedEdit(edit, contents);
    }
    requireCapacity(edit.attachments());
    List<Operation> operations = new ArrayList<>(edit.operations());
    for (Attachment attachment : edit.attachments()) {
      Content content = splitAttachment(attachment);
      contents.add(content);
      setDescriptor(operations, content);
    }
    return new DescribedEdit(
        new Edit(
            edit.patient(),
            operations,
            edit.overwritesOnConflict(),
            edit.baseVersion(),
            edit.newPatientTeam()),
        contents);
  }

  /**
   * Stores {@code contents} in the transaction of their {@code write}, except those that are
   * purged.
   */
  void addUploads(LocalWrite write, List<Content> contents) {
    for (Content content : contents) {
      AttachmentDescriptor descriptor = content.descriptor;
      if (write.listRecords().contains(content.record)) {
        context
            .store
            .getFiles()
            .addUpload(
                new Upload(
                    write.mutation().key(),
                    write.mutation().patient(),
                    content.record,
                    descriptor.mediaType(),
                    descriptor.size(),
                    descriptor.computeKeyHash(),
                    null),
                content.chunks);
      }
    }
  }

  /** Returns the uploads that are not known to be purged. */
  List<Upload> listUploads() {
    List<Upload> uploads = new ArrayList<>();
    for (Upload upload : context.store.getFiles().listUploads()) {
      LocalWrite write = findWrite(upload);
      if (!context.unsavedRemovals.isUploadPurged(upload)) {
        boolean isRejected = write != null && write.getState() == WriteState.REJECTED;
        uploads.add(isRejected ? upload.withFailure(Upload.WRITE_REJECTED) : upload);
      }
    }
    return uploads;
  }

  /** Returns whether {@code upload} still exists, and the server has applied or held its write. */
  boolean isDue(Upload upload) {
    LocalWrite write = findWrite(upload);
    return context.store.getFiles().findUpload(upload) != null
        && !context.unsavedRemovals.isUploadPurged(upload)
        && (write == null || (!write.isQueued() && write.getState() != WriteState.REJECTED));
  }

  /**
   * Returns whether an upload has no operation left, whose purge a pull or a status call would
   * report.
   */
  boolean hasUncheckedBytes() {
    return context.store.getFiles().listUploads().stream()
        .anyMatch(
            upload -> {
              LocalWrite write = findWrite(upload);
              return write == null || !write.listRecords().contains(upload.record());
            });
  }

  byte[] readBytes(Upload upload) {
    ByteBuffer bytes = ByteBuffer.allocate(upload.size());
    for (int index = 0; index < upload.getChunkCount(); index++) {
      bytes.put(context.store.getFiles().readChunk(upload, index));
    }
    return bytes.array();
  }

  /** Returns null if the bytes are missing, or hidden as the text of a held write would be. */
  byte @Nullable [] readVisibleBytes(PatientReader reader, String key, String record) {
    for (Upload upload : listUploads()) {
      if (upload.key().equals(key) && upload.record().equals(record)) {
        boolean isVisible =
            reader.readPatient(upload.patient()) != null
                || reader.listUnappliedWrites().stream()
                    .anyMatch(
                        write ->
                            write.mutation().key().equals(key)
                                && write.listRecords().contains(record));
        return isVisible ? readBytes(upload) : null;
      }
    }
    return null;
  }

  private @Nullable LocalWrite findWrite(Upload upload) {
    return context.store.getWrites().listWritesWithRetained(upload.patient()).stream()
        .filter(write -> write.mutation().key().equals(upload.key()))
        .findFirst()
        .orElse(null);
  }

  private void requireCapacity(List<Attachment> attachments) {
    List<Upload> uploads = context.store.getFiles().listUploads();
    int count = uploads.size() + attachments.size();
    long byteCount =
        uploads.stream().mapToLong(Upload::size).sum()
            + attachments.stream().mapToLong(attachment -> attachment.bytes().length).sum();
    if (count > MAX_PENDING_COUNT || byteCount > MAX_PENDING_BYTES) {
      throw new IllegalArgumentException(
          count
              + " attachments with "
              + byteCount
              + " bytes would await their upload, expected at most "
              + MAX_PENDING_COUNT
              + " with "
              + MAX_PENDING_BYTES
              + "; sync or dismiss some first");
    }
  }

  private Content splitAttachment(Attachment attachment) {
    byte[] bytes = attachment.bytes();
    List<byte[]> chunks = new ArrayList<>();
    for (int start = 0; start < bytes.length; start += AttachmentDescriptor.CHUNK_BYTES) {
      chunks.add(
          Arrays.copyOfRange(
              bytes, start, Math.min(bytes.length, start + AttachmentDescriptor.CHUNK_BYTES)));
    }
    byte[] key = new byte[AttachmentDescriptor.KEY_BYTES];
    context.runtime.random().nextBytes(key);
    return new Content(
        attachment.record(),
        new AttachmentDescriptor(
            bytes.length,
            attachment.mediaType(),
            AttachmentDescriptor.formatHex(key),
            chunks.stream().map(AttachmentDescriptor::computeHash).collect(Collectors.toList())),
        chunks);
  }

  /** Adds the field to the last operation on the record, or else appends the record's creation. */
  private static void setDescriptor(List<Operation> operations, Content content) {
    int index =
        operations.stream()
            .map(Operation::record)
            .collect(Collectors.toList())
            .lastIndexOf(content.record);
    if (index < 0) {
      index = operations.size();
      operations.add(Operation.create(content.record));
    }
    Operation operation = operations.get(index);
    List<Field> set = new ArrayList<>(operation.set());
    set.add(
        Field.of(AttachmentDescriptor.FIELD, FileMessages.formatDescriptor(content.descriptor)));
    operations.set(index, new Operation(operation.kind(), content.record, set, operation.unset()));
  }
}
