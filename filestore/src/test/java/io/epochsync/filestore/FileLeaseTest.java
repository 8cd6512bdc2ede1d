package io.epochsync.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
    store = new DirectoryStore(directory, false);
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
    store.createFile(
        ".lease/7", (Integer.MAX_VALUE + "@" + FileLease.PROCESS_SCOPE + " id").getBytes(UTF_8));

    try (var _ = FileLease.acquire(store, LONG_TIMEOUT)) {
      assertThat(store.listFiles(".lease")).containsExactly("8");
    }
  }

  @Test
  void scopeOfAProcessIdHasItsNamespace() throws IOException {
    assertThat(FileLease.PROCESS_SCOPE)
        .contains(Files.readSymbolicLink(Path.of("/proc/self/ns/pid")).toString());
  }

  @Test
  void replacedHolderChangesNoFile() throws IOException {
    store.createFile("backup/old", new byte[1]);
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("lockForWriting")
                ? FileLease.acquire(store, SHORT_TIMEOUT)
                : method.invoke(store, arguments);
    FileStore leased =
        new GuardedStore(
            (FileStore)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {FileStore.class}, handler),
            Duration.ZERO);
    WriterLock lock = leased.lockForWriting();
    store.createFile(".lease/" + Integer.MAX_VALUE, new byte[0]);
    Tasks.sleepMillis(SHORT_TIMEOUT.toMillis());

    assertThatThrownBy(() -> leased.createFile("backup/new", new byte[1]))
        .hasMessageContaining("another backup is writing");
    assertThatThrownBy(() -> leased.replaceFile("backup/head", new byte[1]))
        .hasMessageContaining("another backup is writing");
    assertThatThrownBy(() -> leased.deleteFiles("backup", List.of("old")))
        .hasMessageContaining("another backup is writing");
    lock.close();
    assertThat(store.listFiles("backup")).containsExactly("old");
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
