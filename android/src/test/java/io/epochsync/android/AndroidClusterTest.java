package io.epochsync.android;

import static org.assertj.core.api.Assertions.assertThat;

import android.content.Context;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.SyncClient;
import io.epochsync.protocol.Operation;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;

/** Syncs two Android tablets through a server process. */
@RunWith(RobolectricTestRunner.class)
public final class AndroidClusterTest {
  private static final int VISIT_COUNT = 300;

  @Rule public final TemporaryFolder clusterDirectory = new TemporaryFolder();
  private final Context context = RuntimeEnvironment.getApplication();
  private Process cluster;
  private List<String> baseUrls;

  @Before
  public void startCluster() throws IOException {
    cluster = startCommand("dev --nodes=1 --partitions=1 --base-port=0 --jvm-option=-Xmx512m");
    String readyLine =
        cluster
            .inputReader(StandardCharsets.UTF_8)
            .lines()
            .filter(line -> line.startsWith("ready"))
            .findFirst()
            .orElseThrow();
    baseUrls = Stream.of(readyLine.split(" ")).filter(word -> word.startsWith("http:")).toList();
  }

  @After
  public void stopCluster() throws InterruptedException {
    cluster.destroy();
    cluster.waitFor();
  }

  @Test
  public void deliversOfflineWritesAfterRestartAndErasesRevokedPatient() throws Exception {
    runCommand("admin team create north");
    runCommand("admin team grant north nurse-1");
    try (SyncClient writer = openClient("writer")) {
      writer.write(Edit.of("p1", Operation.create("chart")).createPatientIn("north"));
      syncClients(writer);
    }
    try (SyncClient reader = openClient("reader")) {
      syncClients(reader);
      try (SyncClient writer = openClient("writer")) {
        for (int index = 0; index < VISIT_COUNT; index++) {
          writer.write(
              Edit.of(
                  "p1",
                  Operation.create(
                      "visit-" + index, Edit.createTextField("note", "marker é🙂 " + index))));
        }
      }
      try (SyncClient writer = openClient("writer")) {
        syncClients(writer, reader);
        assertThat(writer.listWrites()).isEmpty();
        assertThat(reader.getPatient("p1").orElseThrow().records())
            .hasSize(VISIT_COUNT + 1)
            .containsEntry("visit-7", Map.of("note", "\"marker é🙂 7\""));
        assertThat(listFilesWithMarker()).containsExactlyInAnyOrder("reader.db", "writer.db");

        runCommand("admin team revoke north nurse-1");
        syncClients(writer, reader);
        assertThat(reader.getPatient("p1")).isEmpty();
        assertThat(listFilesWithMarker()).isEmpty();
      }
    }
  }

  private SyncClient openClient(String device) throws Exception {
    String token = runCommand("token --user=nurse-1 --device=" + device);
    return SyncClient.open(
        ClientConfig.of(baseUrls, () -> token), AndroidStorage.open(context, device + ".db"));
  }

  private static void syncClients(SyncClient... clients) {
    for (SyncClient client : clients) {
      client.sync(Duration.ofSeconds(90)).join();
    }
  }

  private List<String> listFilesWithMarker() throws IOException {
    List<String> names = new ArrayList<>();
    for (File file : context.getNoBackupFilesDir().listFiles()) {
      if (Files.readString(file.toPath(), StandardCharsets.ISO_8859_1).contains("marker")) {
        names.add(file.getName());
      }
    }
    return names;
  }

  private String runCommand(String arguments) throws Exception {
    Process process = startCommand(arguments);
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(arguments + ": " + output).isZero();
    return output.strip();
  }

  private Process startCommand(String arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(("../bin/epochsync " + arguments).split(" ")));
    command.add("--data-dir=" + clusterDirectory.getRoot());
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }
}
