package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.Operations;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operations of one held or discarded write, which only reviews and releases load. */
final class HeldPage implements ContentPage {
  final long id;

  /** Whether the row has operations on a record that was purged after it was written. */
  boolean hasPurgedData;

  private final int byteCount;
  private @Nullable Operations operations;

  HeldPage(long id, int byteCount) {
    this.id = id;
    this.byteCount = byteCount;
  }

  /** Adds a page with the {@code operations} of the write {@code key} to {@code changes}. */
  static HeldPage create(String key, Operations operations, PageChanges changes) {
    ByteWriter row = new ByteWriter();
    Compression.writeSection(operations, row);
    return new HeldPage(
        changes.addPage("held write " + key, row.toByteArray()), operations.getByteCount());
  }

  Operations getOperations() {
    return Objects.requireNonNull(operations, "the page of the held write is not loaded");
  }

  Operations readOperations(RowReader rows) {
    return Operations.read(
        Compression.readSection(new ByteReader(rows.readRow(id)), Integer.MAX_VALUE, byte[]::new));
  }

  @Override
  public boolean isLoaded() {
    return operations != null;
  }

  @Override
  public Function<RowReader, Runnable> createLoad() {
    return rows -> {
      Operations decoded = readOperations(rows);
      return () -> operations = decoded;
    };
  }

  @Override
  public boolean unload() {
    operations = null;
    return true;
  }

  @Override
  public long estimateBytes() {
    return byteCount;
  }
}
