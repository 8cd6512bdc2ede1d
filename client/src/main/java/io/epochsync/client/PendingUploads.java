package io.epochsync.client;

import io.epochsync.client.replica.RecordSet;
import io.epochsync.client.store.FileTable;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Upload;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.wire.FileMessages;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
                    null,
                    null,
                    null),
                content.chunks);
      }
    }
  }

  /**
   * Stores {@code key} in the uploads whose descriptor {@code edit} replaces, deletes or repeats.
   * Call it in the transaction of that write, before the view has it.
   */
  void markSupersededUploads(PatientReader reader, Edit edit, String key) {
    FileTable files = context.store.getFiles();
    for (Upload upload : files.listUploads()) {
      Operation change = findDescriptorChange(edit, upload);
      if (change == null) {
        continue;
      }
      // A form can save the descriptor unchanged, and an undo can restore it.
      if (change.set().stream()
          .anyMatch(
              field ->
                  field.name().equals(AttachmentDescriptor.FIELD)
                      && describesUpload(field.getJsonText(), upload))) {
        files.replaceUpload(upload, upload.withRepeatingKey(key));
      } else if (isShown(reader, upload)) {
        files.replaceUpload(upload, upload.withSupersedingKey(key));
      }
    }
  }

  /**
   * Removes the uploads that {@code write} has superseded if it is applied, inside a transaction.
   */
  void removeSupersededUploads(LocalWrite write) {
    if (write.hasStatus(MutationResult.Status.APPLIED)) {
      context
          .store
          .getFiles()
          .removeUploads(upload -> write.mutation().key().equals(upload.supersedingKey()));
    }
  }

  /** Returns the uploads that are not known to be purged. */
  List<Upload> listUploads() {
    List<Upload> uploads = new ArrayList<>();
    for (Upload upload : context.store.getFiles().listUploads()) {
      if (!context.unsavedRemovals.isUploadPurged(upload)) {
        uploads.add(isWriteRejected(upload) ? upload.withFailure(Upload.WRITE_REJECTED) : upload);
      }
    }
    return uploads;
  }

  /** Returns whether {@code upload} still exists, and the server has applied or held its write. */
  boolean isDue(Upload upload) {
    LocalWrite write = findWrite(upload);
    return context.store.getFiles().findUpload(upload) != null
        && !context.unsavedRemovals.isUploadPurged(upload)
        && (write == null || !write.isQueued())
        && !isWriteRejected(upload);
  }

  /** Returns whether the write of {@code upload} was dismissed, purged, or has expired. */
  boolean mayBeWritePurged(Upload upload) {
    LocalWrite write = findWrite(upload);
    return write == null || isWritePurged(write);
  }

  /**
   * Returns the patients of the uploads that have no operation left, whose purge a pull or a status
   * call would report.
   */
  List<String> listUncheckedPatients() {
    return context.store.getFiles().listUploads().stream()
        .filter(
            upload -> {
              LocalWrite write = findWrite(upload);
              return write == null || !write.listRecords().contains(upload.record());
            })
        .map(Upload::patient)
        .distinct()
        .collect(Collectors.toList());
  }

  byte[] readBytes(Upload upload) {
    ByteBuffer bytes = ByteBuffer.allocate(upload.size());
    for (int index = 0; index < upload.getChunkCount(); index++) {
      bytes.put(context.store.getFiles().readChunk(upload, index));
    }
    return bytes.array();
  }

  /**
   * Returns null if the bytes are missing, if their write is purged, or if the patient is hidden
   * and their write is not rejected.
   */
  byte @Nullable [] readVisibleBytes(PatientReader reader, String key, String record) {
    for (Upload upload : listUploads()) {
      if (upload.key().equals(key) && upload.record().equals(record)) {
        boolean isVisible =
            reader.hasView(upload.patient())
                || reader.listUnappliedWrites().stream()
                    .anyMatch(
                        other ->
                            other.mutation().key().equals(key)
                                && other.getState() == WriteState.REJECTED
                                && other.listRecords().contains(record));
        LocalWrite write = findWrite(upload);
        return isVisible && (write == null || !isWritePurged(write)) ? readBytes(upload) : null;
      }
    }
    return null;
  }

  /**
   * Returns the last operation that deletes the record of {@code upload}, or writes its descriptor.
   */
  private static @Nullable Operation findDescriptorChange(Edit edit, Upload upload) {
    return edit.operations().stream()
        .filter(
            operation ->
                edit.patient().equals(upload.patient())
                    && operation.record().equals(upload.record()))
        .filter(
            operation ->
                operation.kind() == Operation.Kind.DELETE
                    || operation.unset().contains(AttachmentDescriptor.FIELD)
                    || operation.set().stream()
                        .anyMatch(field -> field.name().equals(AttachmentDescriptor.FIELD)))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  private static boolean isShown(PatientReader reader, Upload upload) {
    RecordSet records = reader.readRecords(upload.patient(), upload.record()::equals);
    Map<String, String> fields =
        records == null ? null : records.toJsonValues().get(upload.record());
    return fields != null && describesUpload(fields.get(AttachmentDescriptor.FIELD), upload);
  }

  private static boolean describesUpload(@Nullable String json, Upload upload) {
    try {
      return json != null
          && FileMessages.parseDescriptor(json).computeKeyHash().equals(upload.keyHash());
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** A purged write does not count, because a copy of it can need the bytes. */
  private boolean isWriteRejected(Upload upload) {
    LocalWrite write = findWrite(upload);
    return write != null && write.getState() == WriteState.REJECTED && !isWritePurged(write);
  }

  private boolean isWritePurged(LocalWrite write) {
    return write.hasReason(MutationResult.Reason.PURGED)
        || write.hasReason(MutationResult.Reason.WRITE_PURGED)
        || context.unsavedRemovals.isWritePurged(write, UnsavedRemovals.ALL_RECORDS);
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
