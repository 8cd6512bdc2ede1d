package io.epochsync.client.store;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pending attachments and the reference data of a {@link LocalStore}. They are segments under
 * IDs that no copy has, so the storage erases and encrypts them as it does records. One segment
 * lists them all. It changes only inside a transaction, and is invalid after a failed one.
 *
 * <p>A transaction needs as much free space as it deletes. So the chunks of a removed upload become
 * garbage, which {@link LocalStore#deleteGarbage} deletes one at a time.
 */
public final class FileTable {
  private static final long INDEX_ID = 1L << 40;

  private final Storage storage;

  /** By the ID of the first chunk, which increases with each write. */
  private final TreeMap<Long, Upload> uploads = new TreeMap<>();

  private final Map<String, StoredCollection> collections = new TreeMap<>();

  /** The number of chunks by the ID of the first one. */
  private final TreeMap<Long, Integer> garbage = new TreeMap<>();

  private long nextId = INDEX_ID + 1;

  private record StoredCollection(long id, long version) {}

  FileTable(Storage storage) {
    this.storage = storage;
    storage.readSegments(INDEX_ID).forEach(index -> readIndex(new ByteReader(index)));
  }

  /** Returns the uploads in the order of their writing. */
  public List<Upload> listUploads() {
    return new ArrayList<>(uploads.values());
  }

  /** Returns the stored state of {@code upload}, or null if it was removed. */
  public @Nullable Upload findUpload(Upload upload) {
    return uploads.get(findId(upload));
  }

  public void addUpload(Upload upload, List<byte[]> chunks) {
    uploads.put(nextId, upload);
    for (int index = 0; index < chunks.size(); index++) {
      storage.appendSegment(nextId + index, chunks.get(index));
    }
    nextId += chunks.size() + 1;
    writeIndex();
  }

  /** Stores {@code updated} instead of {@code upload}, unless that was removed. */
  public void replaceUpload(Upload upload, Upload updated) {
    uploads.replace(findId(upload), updated);
    writeIndex();
  }

  /** Removes the uploads that match {@code predicate}, and returns whether there was one. */
  public boolean removeUploads(Predicate<Upload> predicate) {
    boolean hasRemoved = false;
    for (Map.Entry<Long, Upload> entry : new TreeMap<>(uploads).entrySet()) {
      if (predicate.test(entry.getValue())) {
        uploads.remove(entry.getKey());
        garbage.put(entry.getKey(), entry.getValue().getChunkCount());
        hasRemoved = true;
      }
    }
    if (hasRemoved) {
      writeIndex();
    }
    return hasRemoved;
  }

  /** {@code upload} must exist. */
  public byte[] readChunk(Upload upload, int index) {
    return storage.readSegments(findId(upload) + index).get(0);
  }

  /** Returns 0 if the collection is not stored. */
  public long getCollectionVersion(String name) {
    StoredCollection collection = collections.get(name);
    return collection == null ? 0 : collection.version;
  }

  public byte @Nullable [] readCollection(String name) {
    StoredCollection collection = collections.get(name);
    return collection == null ? null : storage.readSegments(collection.id).get(0);
  }

  public void putCollection(String name, long version, byte[] content) {
    StoredCollection previous = collections.put(name, new StoredCollection(nextId, version));
    if (previous != null) {
      storage.deleteSegments(previous.id);
    }
    storage.appendSegment(nextId++, content);
    writeIndex();
  }

  boolean hasGarbage() {
    return !garbage.isEmpty();
  }

  void deleteGarbageChunk() {
    Map.Entry<Long, Integer> chunks = garbage.pollFirstEntry();
    storage.deleteSegments(chunks.getKey());
    if (chunks.getValue() > 1) {
      garbage.put(chunks.getKey() + 1, chunks.getValue() - 1);
    }
    writeIndex();
    storage.requestErasure();
  }

  /** Returns 0 if {@code upload} was removed. */
  private long findId(Upload upload) {
    for (Map.Entry<Long, Upload> entry : uploads.entrySet()) {
      if (entry.getValue().key().equals(upload.key())
          && entry.getValue().record().equals(upload.record())) {
        return entry.getKey();
      }
    }
    return 0;
  }

  private void writeIndex() {
    ByteWriter writer = new ByteWriter().writeVarint(nextId).writeVarint(uploads.size());
    uploads.forEach(
        (id, upload) ->
            writer
                .writeVarint(id)
                .writeString(upload.key())
                .writeString(upload.patient())
                .writeString(upload.record())
                .writeString(upload.mediaType())
                .writeVarint(upload.size())
                .writeString(upload.keyHash())
                .writeOptionalString(upload.failure())
                .writeOptionalString(upload.supersedingKey())
                .writeOptionalString(upload.repeatingKey()));
    writer.writeVarint(collections.size());
    collections.forEach(
        (name, collection) ->
            writer.writeString(name).writeVarint(collection.id).writeVarint(collection.version));
    writer.writeVarint(garbage.size());
    garbage.forEach((id, count) -> writer.writeVarint(id).writeVarint(count));
    storage.deleteSegments(INDEX_ID);
    storage.appendSegment(INDEX_ID, writer.toByteArray());
  }

  private void readIndex(ByteReader reader) {
    nextId = reader.readVarint();
    for (int count = reader.readCount(); count > 0; count--) {
      uploads.put(
          reader.readVarint(),
          new Upload(
              reader.readString(),
              reader.readString(),
              reader.readString(),
              reader.readString(),
              reader.readVarintAsInt(),
              reader.readString(),
              reader.readOptionalString(),
              reader.readOptionalString(),
              reader.readOptionalString()));
    }
    for (int count = reader.readCount(); count > 0; count--) {
      collections.put(
          reader.readString(), new StoredCollection(reader.readVarint(), reader.readVarint()));
    }
    for (int count = reader.readCount(); count > 0; count--) {
      garbage.put(reader.readVarint(), reader.readVarintAsInt());
    }
  }
}
