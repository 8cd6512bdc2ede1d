package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Invariants;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The content of a patient copy at one instant, which any thread can load.
 *
 * <p>The store has an image row and journal rows for each content ID. Entries are numbered, and the
 * image row names how many it includes, so a checkpoint that completes after the snapshot was taken
 * causes no entry to be applied twice.
 *
 * @param unstoredImage the first image, or null if the store has an image row
 * @param chunks the journal entries that the store may lack, oldest first
 */
public record ContentSnapshot(
    long contentId,
    byte @Nullable [] unstoredImage,
    List<JournalBuffer.Chunk> chunks,
    Hashes hashes) {
  /** The position in the key of the image row. Journal entries are numbered from 1. */
  static final long IMAGE_POSITION = 0;

  /** Returns the content, or null if a checkpoint has deleted it since the snapshot was taken. */
  public @Nullable PatientImage loadImage(Store store, PatientImage.Scope scope) {
    return loadImage(store, scope, key -> {});
  }

  /** Also reports the key of each row that was read. */
  @Nullable PatientImage loadImage(
      Store store, PatientImage.Scope scope, Consumer<byte[]> keyConsumer) {
    Loader loader = new Loader(hashes);
    if (unstoredImage != null) {
      loader.image = PatientImage.decode(unstoredImage, scope);
    } else {
      store.scanPrefix(
          Table.PATIENT_CONTENT.createKey(contentId),
          (key, value) -> {
            keyConsumer.accept(key);
            long position = new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readLong();
            ByteReader reader = new ByteReader(value);
            if (position == IMAGE_POSITION) {
              loader.entryCount = reader.readVarint();
              loader.image = PatientImage.decode(reader.readBytes(), scope);
            } else {
              loader.applyEntries(position, value);
            }
          });
    }
    chunks.forEach(chunk -> loader.applyEntries(chunk.firstEntry(), chunk.gatherEntries()));
    return loader.image;
  }

  static byte[] encodeImageRow(long entryCount, byte[] image) {
    return new ByteWriter(image.length + 24)
        .writeVarint(entryCount)
        .writeBytes(image)
        .toByteArray();
  }

  private static final class Loader {
    private final Hashes hashes;
    private @Nullable PatientImage image;
    private long entryCount;

    Loader(Hashes hashes) {
      this.hashes = hashes;
    }

    void applyEntries(long firstEntry, byte[] entries) {
      ByteReader reader = new ByteReader(entries);
      for (long number = firstEntry; image != null && reader.hasRemaining(); number++) {
        JournalEntry entry = JournalEntry.read(reader);
        if (number > entryCount) {
          Invariants.checkEqual(++entryCount, number, "entry number", "a patient journal");
          image.apply(entry, hashes);
        }
      }
    }
  }
}
