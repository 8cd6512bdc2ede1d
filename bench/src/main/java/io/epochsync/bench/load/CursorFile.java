package io.epochsync.bench.load;

import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The cursors that one process's tablets took during the backlog. With a copy of the servers' data
 * directories from that time, they let a storm be repeated without loading again. Thread-safe.
 */
public final class CursorFile {
  private final Path path;
  private final String header;
  private final boolean isRestored;
  private final Map<String, String> cursors = new ConcurrentHashMap<>();

  /** Reads {@code path} if it exists. */
  public CursorFile(Path path, Plan plan) throws IOException {
    this.path = path;
    header = plan.getShard() + " " + plan.getWorkload().toString().hashCode();
    isRestored = Files.exists(path);
    if (isRestored) {
      List<String> lines = Files.readAllLines(path);
      if (lines.size() % 2 == 0 || !lines.getFirst().equals(header)) {
        throw new IOException(
            path
                + " does not have the cursors of this workload, generator count and index: its first line must be '"
                + header
                + "'");
      }
      for (int index = 1; index < lines.size(); index += 2) {
        cursors.put(lines.get(index), lines.get(index + 1));
      }
    } else {
      // An unwritable path fails now instead of after loading.
      Files.delete(Files.createFile(path));
    }
  }

  /** Returns whether the file existed, so that the cluster is already loaded. */
  public boolean isRestored() {
    return isRestored;
  }

  public void writeCursors() throws IOException {
    List<String> lines = new ArrayList<>(List.of(header));
    cursors.forEach((key, cursor) -> Collections.addAll(lines, key, cursor));
    Files.write(path, lines);
  }

  /** Returns the restored cursor, or else obtains it from {@code source} and retains it. */
  String getCursor(int tablet, int team, Supplier<String> source) {
    String key = Names.formatUser(tablet) + " " + Names.formatTeam(team);
    if (!isRestored) {
      cursors.put(key, source.get());
    }
    String cursor = cursors.get(key);
    if (cursor == null) {
      throw new IllegalArgumentException(path + " has no cursor for " + key);
    }
    return cursor;
  }
}
