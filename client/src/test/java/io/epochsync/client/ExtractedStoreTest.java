package io.epochsync.client;

import static io.epochsync.client.ScriptedClientTest.createToken;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.sqlite.TestDatabases;
import io.epochsync.protocol.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A client on the files of store-RELEASE.zip, which it has migrated and reopened. */
@Tag(TestDatabases.PLATFORM_TAG)
abstract class ExtractedStoreTest {
  @TempDir Path directory;
  final ManualScheduler scheduler = new ManualScheduler();
  final ManualTransport transport = new ManualTransport();
  String token = createToken("nurse-1", "tablet-1");
  ClientConfig config = ClientConfig.of(List.of("seed"), () -> token);
  SyncClient client;

  abstract String getRelease();

  @BeforeEach
  void upgradeAndReopenStore() throws IOException {
    extractStore();
    openClient().close();
    client = openClient();
  }

  void extractStore() throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(getClass().getResourceAsStream("/store-" + getRelease() + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Files.copy(
            archive, directory.resolve(entry.getName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  /** Answers the pull of {@code team}, which must be the only open request. */
  void answerPull(String team, Page page) {
    ManualTransport.Exchange pull = transport.getOpen("");
    assertThat(pull.request.path()).endsWith(team + "/pull");
    pull.fetchToken();
    pull.respond(page);
  }

  void executeSql(String sql) {
    TestDatabases.executeSql(directory.resolve("tablet.db"), sql);
  }

  SyncClient openClient() {
    return SyncClient.open(
        config,
        TestDatabases.openStorage(directory.resolve("tablet.db")),
        new ClientRuntime(transport, scheduler, new Random(1)));
  }
}
