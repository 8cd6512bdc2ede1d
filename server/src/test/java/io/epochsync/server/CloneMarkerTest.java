package io.epochsync.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.core.testing.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CloneMarkerTest {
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
    assertThat(marker.isClone()).isFalse();

    Files.createFile(copiedMarker);

    assertThat(marker.isClone()).isTrue();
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
    assertThat(marker.isClone()).as("a directory that has never had a marker").isFalse();
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      marker.requestRenewal(executor).get();
    }
    assertThat(marker.isClone()).isFalse();

    Files.delete(marker.listMarkers().getFirst());

    assertThat(marker.isClone()).isTrue();
  }
}
