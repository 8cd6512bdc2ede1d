package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryRecorder.Options;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Owns the client libraries of a recording, and their temporary stores. */
final class TabletClients implements AutoCloseable {
  private static final int CLIENTS_PER_LIBRARY = 2;

  private final Path directory;
  private final Map<Device, TabletClient> clients = new LinkedHashMap<>();

  TabletClients() throws IOException {
    directory = Files.createTempDirectory("epochsync-history");
  }

  /** Gives the first of {@code users} one more device for each library. */
  Map<Device, TabletClient> openClients(
      Options options, List<String> users, Function<Device, String> tokens) throws IOException {
    for (String user : users.subList(0, CLIENTS_PER_LIBRARY)) {
      Device device = new Device(user, "java-" + user);
      clients.put(
          device,
          new JavaTabletClient(
              options.urls(),
              options.authorityFile(),
              tokens.apply(device),
              directory.resolve(device.id())));
      if (options.clientCommand() != null) {
        device = new Device(user, "process-" + user);
        clients.put(
            device,
            new ProcessTabletClient(
                options.clientCommand(),
                options.urls(),
                tokens.apply(device),
                directory.resolve(device.id())));
      }
    }
    return clients;
  }

  @Override
  public void close() throws IOException {
    clients.values().forEach(TabletClient::close);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }
}
