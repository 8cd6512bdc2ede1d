package io.epochsync.cli.admin;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.recovery.ExportCursor;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out the directory entries and purges of a snapshot that have changed since it started. The
 * stream's changes have each of their states in order, so the snapshot's newer state would precede
 * older ones and then repeat. One thread at a time may read a stream.
 */
final class SnapshotFilter implements ExportMerger.Source {
  private final ExportMerger.Source source;
  private final Map<Integer, Changes> changesByStream = new ConcurrentHashMap<>();

  /** The subjects of a stream's changes from the start of its snapshot up to {@code cursor}. */
  private static final class Changes {
    final Set<String> subjects = new HashSet<>();
    String cursor;

    Changes(String snapshotCursor) {
      cursor = ExportCursor.decode(snapshotCursor).skipSnapshot().encode();
    }
  }

  SnapshotFilter(ExportMerger.Source source) {
    this.source = source;
  }

  @Override
  public JsonPage readJsonPage(int stream, String cursor, int waitSeconds) throws IOException {
    JsonPage page = source.readJsonPage(stream, cursor, waitSeconds);
    if (!page.isSnapshot()) {
      changesByStream.remove(stream);
      return page;
    }
    if (page.events().stream().allMatch(event -> event.subject() == null)) {
      return page;
    }
    Set<String> subjects = readChangedSubjects(stream, cursor);
    return new JsonPage(
        page.events().stream()
            .map(event -> subjects.contains(event.subject()) ? event.withoutText() : event)
            .toList(),
        page.cursor(),
        true,
        page.hasHeartbeat(),
        page.replicas());
  }

  @Override
  public @Nullable JsonPage readJsonPatient(String patient) throws IOException {
    return source.readJsonPatient(patient);
  }

  private Set<String> readChangedSubjects(int stream, String snapshotCursor) throws IOException {
    Changes changes = changesByStream.computeIfAbsent(stream, _ -> new Changes(snapshotCursor));
    JsonPage page;
    do {
      page = source.readJsonPage(stream, changes.cursor, 0);
      for (JsonPage.Event event : page.events()) {
        if (event.subject() != null) {
          changes.subjects.add(event.subject());
        }
      }
      changes.cursor = requireNonNull(page.cursor());
    } while (!page.hasHeartbeat());
    return changes.subjects;
  }
}
