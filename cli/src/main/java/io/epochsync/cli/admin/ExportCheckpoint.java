package io.epochsync.cli.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import io.epochsync.storage.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code epochsync export} has written. It has IDs but no record data.
 *
 * @param output the absolute path of the output file, or the empty string for standard output
 * @param sequences for each patient, the sequence number of its last written event
 */
record ExportCheckpoint(
    int format,
    String output,
    long outputBytes,
    List<Position> streams,
    Map<String, Long> sequences) {
  static final int FORMAT = 1;

  /** The first {@code writtenCount} events after {@code cursor} have been handled. */
  record Position(String cursor, int writtenCount) {}

  /** Returns null if {@code file} does not exist. */
  static @Nullable ExportCheckpoint read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    try {
      ExportCheckpoint checkpoint = Json.MAPPER.readValue(file.toFile(), ExportCheckpoint.class);
      if (checkpoint != null && checkpoint.format == FORMAT) {
        return checkpoint;
      }
      throw new IOException(file + " is not an export checkpoint of format " + FORMAT);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " exists and is not an export checkpoint", e);
    }
  }

  /** Replaces {@code file} atomically and durably. {@code onReplaced} precedes the last sync. */
  void write(Path file, Runnable onReplaced) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileOutputStream stream = new FileOutputStream(temporary.toFile())) {
      Json.MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(stream, this);
      stream.getFD().sync();
    }
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    onReplaced.run();
    DurableFiles.syncEntry(file);
  }
}
