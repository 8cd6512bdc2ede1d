package io.epochsync.core.store;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ordered key-value store of one partition. Keys are compared as unsigned bytes. Every method
 * is thread-safe and can block. Damaged data causes a {@link CorruptStoreException}.
 */
public interface Store {
  /** Starts the keys of rows that are soon deleted, which the store keeps apart from the others. */
  byte SHORT_LIVED_PREFIX = (byte) 0xFF;

  /**
   * A consistent copy of all rows. It keeps overwritten rows aside, so close it promptly. {@link
   * #readChunk} throws {@link IllegalStateException} once those pass the store's limit, or an
   * import commits.
   */
  interface Snapshot extends AutoCloseable {
    /** Returns the next {@link RowChunk} of about 1 MiB, or an empty array after the last row. */
    byte[] readChunk();

    @Override
    void close();
  }

  /** Receives the chunks of a {@link Snapshot}, which stay invisible until {@link #commit}. */
  interface Import {
    void writeChunk(byte[] chunk);

    /** Replaces all rows atomically and durably. */
    void commit();

    void abort();
  }

  byte @Nullable [] get(byte[] key);

  /** Visits, in key order, the rows whose keys start with {@code prefix}, as of one instant. */
  void scanPrefix(byte[] prefix, BiConsumer<byte[], byte[]> visitor);

  /**
   * Applies {@code batch} atomically. A crash before the next {@link #sync} drops a suffix of the
   * sequence of batches.
   */
  void write(RowBatch batch);

  /** Makes every earlier write durable. */
  void sync();

  /**
   * Returns a job that removes from the disk every value that has been deleted or overwritten by
   * now. The stores of a node share part of the work if all prepare before the first job runs.
   */
  Runnable prepareErasure();

  Snapshot openSnapshot();

  Import beginImport();
}
