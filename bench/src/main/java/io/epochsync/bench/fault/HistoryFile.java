package io.epochsync.bench.fault;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A history as gzip-compressed JSON Lines. Thread-safe. */
final class HistoryFile implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final JsonMapper JSON =
      JsonMapper.builder().registerSubtypes(HistoryEntry.class.getPermittedSubclasses()).build();

  private final OutputStream output;

  HistoryFile(Path file) throws IOException {
    output =
        new BufferedOutputStream(
            new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES), BUFFER_BYTES);
  }

  /** Reads a whole history. Pages share their equal events, which most of a history consists of. */
  static List<HistoryEntry> readEntries(Path file) throws IOException {
    List<HistoryEntry> entries = new ArrayList<>();
    Map<PageEvent, PageEvent> events = new HashMap<>();
    Map<Device, Device> devices = new HashMap<>();
    try (InputStream compressed = Files.newInputStream(file);
        MappingIterator<HistoryEntry> lines =
            JSON.readerFor(HistoryEntry.class)
                .readValues(new GZIPInputStream(compressed, BUFFER_BYTES))) {
      while (lines.hasNextValue()) {
        HistoryEntry entry = lines.nextValue();
        entries.add(
            entry instanceof ReceivedPage page
                ? new ReceivedPage(
                    page.start(),
                    page.end(),
                    page.url().intern(),
                    devices.computeIfAbsent(page.device(), device -> device),
                    page.team().intern(),
                    page.earliestArrival(),
                    page.hasToken(),
                    page.events().stream()
                        .map(event -> events.computeIfAbsent(event, _ -> event))
                        .toList(),
                    page.hasMore())
                : entry);
      }
    } catch (IOException error) {
      throw new IOException("cannot read the history " + file + ": " + error, error);
    }
    return entries;
  }

  void appendEntry(HistoryEntry entry) {
    try {
      byte[] line = JSON.writeValueAsBytes(entry);
      synchronized (output) {
        output.write(line);
        output.write('\n');
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
