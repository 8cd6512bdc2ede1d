package io.epochsync.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class FileLeaseTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(50);
  private static final Duration LONG_TIMEOUT = Duration.ofDays(1);

  private FileStore store;

  @BeforeEach
  void createStore(@TempDir Path directory) {
    store = new DirectoryStore(directory);
  }

  @Test
  void refusesASecondWriterWhileTheHolderRenews() throws IOException {
    try (FileLease first = FileLease.acquire(store, SHORT_TIMEOUT)) {
      assertThatThrownBy(() -> FileLease.acquire(store, Duration.ofSeconds(20)))
          .hasMessageContaining("another backup is writing");
      first.requireHeld();
    }
  }

  @Test
  void releasedLeaseIsFreeWithoutItsTimeout() throws IOException {
    FileLease.acquire(store, LONG_TIMEOUT).close();
    FileLease.acquire(store, LONG_TIMEOUT).close();

    assertThat(store.listFiles(".lease")).containsExactly("4");
  }

  @Test
  void leaseOfAnExitedProcessOfThisHostIsFreeWithoutItsTimeout() throws IOException {
    String host = ManagementFactory.getRuntimeMXBean().getName().split("@", 2)[1];
    store.createFile(".lease/7", (Integer.MAX_VALUE + "@" + host + " id").getBytes(UTF_8));

    try (var _ = FileLease.acquire(store, LONG_TIMEOUT)) {
      assertThat(store.listFiles(".lease")).containsExactly("8");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stalledHolderLosesItsLease(boolean isSuccessorFileDeleted) throws IOException {
    FileLease stalled = FileLease.acquire(store, LONG_TIMEOUT);
    FileLease successor = FileLease.acquire(store, SHORT_TIMEOUT);
    if (isSuccessorFileDeleted) {
      successor.close();
    }

    assertThatThrownBy(stalled::close).hasMessageContaining("another backup is writing");
    successor.close();
  }
}
