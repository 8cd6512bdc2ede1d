package io.epochsync.core.testing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Observes the syncs that Java code makes, through the flight recorder. */
public final class SyncRecorder {
  /** An action under test. */
  public interface Action {
    void run() throws Exception;
  }

  private SyncRecorder() {}

  /** Returns the files and directories that any thread has synced during {@code action}. */
  public static List<Path> listSyncedPaths(Action action) throws Exception {
    Path file = Files.createTempFile("syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      action.run();
      recording.stop();
      recording.dump(file);
      return RecordingFile.readAllEvents(file).stream()
          .map(event -> event.getString("path"))
          .filter(Objects::nonNull)
          .map(Path::of)
          .toList();
    } finally {
      Files.delete(file);
    }
  }
}
