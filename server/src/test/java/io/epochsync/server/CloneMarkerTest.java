package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.runtime.FileOrigin;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.core.testing.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CloneMarkerTest {
  /** Longer than the resolution of creation times. */
  private static final long TICK_MILLIS = 20;

  @Test
  void restoreInPlaceIsDetectedAfterARenewal(@TempDir Path directory) throws Exception {
    CloneMarker marker = new CloneMarker(directory);
    Path copiedMarker;
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      marker.scheduleRenewals(executor, 10);
      Path[] firstMarker = new Path[1];
      Conditions.waitUntil(
          "a marker exists",
          () -> {
            firstMarker[0] = marker.listMarkers().stream().findFirst().orElse(null);
            return firstMarker[0] != null;
          });
      copiedMarker = firstMarker[0];
      Conditions.waitUntil("the marker is replaced", () -> Files.notExists(firstMarker[0]));
    }
    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.ORIGINAL);

    Files.createFile(copiedMarker);

    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.RESTORED_IN_PLACE);
  }

  @Test
  void eachRenewalDeletesAMarker(@TempDir Path directory) throws Exception {
    CloneMarker marker = new CloneMarker(directory);
    renewMarker(marker);
    for (int count = 0; count < 5; count++) {
      List<Path> markers = marker.listMarkers();

      renewMarker(marker);

      assertThat(markers).anyMatch(Files::notExists);
      assertThat(marker.listMarkers()).hasSizeBetween(1, 2);
      assertThat(marker.readOrigin()).isEqualTo(FileOrigin.ORIGINAL);
    }
  }

  @Test
  void copyOfAllFilesIsNoRestoreInPlace(@TempDir Path source, @TempDir Path target)
      throws Exception {
    renewMarker(new CloneMarker(source));
    Thread.sleep(TICK_MILLIS);
    try (var files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    CloneMarker marker = new CloneMarker(target);
    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.COPIED);
    Path copiedMarker = marker.listMarkers().getFirst();

    renewMarker(marker);
    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.ORIGINAL);
    Files.createFile(copiedMarker);
    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.RESTORED_IN_PLACE);
  }

  @Test
  void renewalOnAStoppingNodeIsUnavailable(@TempDir Path directory) {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    executor.close();

    assertThat(new CloneMarker(directory).requestRenewal(executor).exceptionNow())
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void copyThatHasMissedTheMarkerIsDetected(@TempDir Path directory) throws Exception {
    CloneMarker marker = new CloneMarker(directory);
    assertThat(marker.readOrigin())
        .as("a directory that has never had a marker")
        .isEqualTo(FileOrigin.ORIGINAL);
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      marker.requestRenewal(executor).get();
    }
    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.ORIGINAL);

    for (Path file : marker.listMarkers()) {
      Files.delete(file);
    }

    assertThat(marker.readOrigin()).isEqualTo(FileOrigin.RESTORED_IN_PLACE);
  }

  private static void renewMarker(CloneMarker marker) throws Exception {
    Thread.sleep(TICK_MILLIS);
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      marker.requestRenewal(executor).get();
    }
  }
}
