package io.epochsync.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.Attachment;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.ClientRuntime;
import io.epochsync.client.Edit;
import io.epochsync.client.ReferenceData;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyncListener;
import io.epochsync.client.routing.Backoff;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Transport;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.Upload;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.server.http.Request;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Attachments and reference data of Java clients on SQLite, against three server processes. */
@Timeout(240)
final class JavaAttachmentIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String MARKER = "pixels-of-a-wound";
  private static final int CHUNK_BYTES = AttachmentDescriptor.CHUNK_BYTES;

  @TempDir private static Path clusterDirectory;
  private static LocalCluster cluster;
  private static AdminRunner admin;

  @TempDir private Path tabletDirectory;
  @TempDir private Path otherDirectory;
  private final String id = "id|" + UUID.randomUUID();
  private final byte[] bytes = new byte[2 * CHUNK_BYTES + 5];
  private final List<SyncClient> clients = new ArrayList<>();
  private final List<String> uploadEvents = new CopyOnWriteArrayList<>();

  /** How many further chunks of the tablet reach the server. */
  private final AtomicInteger permittedUploadCount = new AtomicInteger(Integer.MAX_VALUE);

  private volatile Consumer<Transport.Request> requestObserver = _ -> {};
  private volatile boolean isDiskFull;
  private SyncClient tablet;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(clusterDirectory, 3, 4, LocalClusterOptions.findFreeBasePort(3))
                .withConfigOverrides(Map.of("files", Map.of("pollSeconds", 1)))
                .withJvmOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1")));
    admin = new AdminRunner("--data-dir", clusterDirectory.toString());
    admin.runSuccessfully("team create other");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTeam() {
    new Random().nextBytes(bytes);
    System.arraycopy(MARKER.getBytes(UTF_8), 0, bytes, 0, MARKER.length());
    admin.runSuccessfully("team create", id);
    admin.runSuccessfully("team grant", id, id);
    admin.runSuccessfully("patient assign", id, id);
    tablet = openTablet();
    sync(tablet);
  }

  @AfterEach
  void closeClients() {
    clients.forEach(SyncClient::close);
  }

  @Test
  void showsAnOfflinePhotoAndResumesItsUploadAfterARestart() {
    tablet.write(
        Edit.of(id, Operation.create("photo", Field.of("width", "640")))
            .withAttachment(createAttachment("photo")));
    assertThat(download(tablet).bytes()).isEqualTo(bytes);
    permittedUploadCount.set(1);
    sync(tablet);
    SyncClient colleague = openColleague();
    assertThatThrownBy(() -> download(colleague)).hasMessageContaining("attachment_pending");
    assertThatThrownBy(() -> tablet.wipe(false)).hasMessageContaining("pending attachments");
    tablet.close();

    permittedUploadCount.set(2);
    tablet = openTablet();
    sync(tablet);

    assertThat(uploadEvents)
        .containsExactly("null " + CHUNK_BYTES, "null " + 2 * CHUNK_BYTES, "null " + bytes.length);
    assertThat(tablet.listUploads()).isEmpty();
    assertThat(download(colleague).bytes()).isEqualTo(bytes);
    assertThat(colleague.getPatient(id).orElseThrow().records().get("photo"))
        .containsEntry("width", "640");
    assertThat(colleague.downloadAttachment(id, "missing", TIMEOUT).join()).isEmpty();
  }

  @Test
  void refusesAttachmentsBeyondTheLimitsAndWipesTheOthers() throws IOException {
    byte[] largest = new byte[AttachmentDescriptor.MAX_BYTES];
    String key = tablet.write(Edit.ofAttachment(id, new Attachment("a", "video/mp4", largest)));
    tablet.write(Edit.ofAttachment(id, new Attachment("b", "video/mp4", largest)));
    assertThatThrownBy(this::writePhoto).hasMessageContaining("would await their upload");
    assertThatThrownBy(() -> new Attachment("a", "jpeg", bytes)).hasMessageContaining("mediaType");
    assertThat(tablet.dismissUpload(key)).isTrue();
    writePhoto();

    tablet.wipe(true);

    assertThat(tablet.listUploads()).isEmpty();
    assertThat(isOnDisk()).isFalse();
  }

  @Test
  void uploadsThePhotoOfAPatientThatWasReassignedMeanwhileForTheReviewer() {
    String key = writePhoto();
    admin.runSuccessfully("patient assign", id, "other");

    sync(tablet);

    Path file = otherDirectory.resolve("photo.jpg");
    admin.runSuccessfully("attachment download", id, "photo", file, "--key", key);
    assertThat(file).hasBinaryContent(bytes);
    assertThat(tablet.listUploads()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, patient", "false, records", "true, patient", "true, records"})
  void purgeErasesThePendingBytes(boolean isLost, String scope) throws Exception {
    String key = writePhoto();
    permittedUploadCount.set(1);
    sync(tablet);
    if (isLost) {
      admin.runSuccessfully("patient assign", id, "other");
      sync(tablet);
      assertThat(tablet.readUpload(key, "photo")).isEmpty();
    }
    assertThat(isOnDisk()).isTrue();

    String purge = purge(scope);
    sync(tablet);

    assertThat(tablet.listUploads()).isEmpty();
    awaitConfirmation(purge);
  }

  /** The patient is lost before the push, so no page reports its purge. */
  @ParameterizedTest
  @CsvSource({
    "queued, patient",
    "queued, records",
    "held, patient",
    "held, records",
    "discarded, patient",
    "discarded, records",
    "discarded, write",
    "dismissed, patient",
    "dismissed, records",
    "dismissed, write"
  })
  void reportedPurgeErasesThePendingBytesOfALostPatient(String state, String scope)
      throws Exception {
    // The command fails if the server has none of the records.
    tablet.write(Edit.of(id, Operation.create("caption")));
    sync(tablet);
    String key = writePhoto();
    admin.runSuccessfully("patient assign", id, "other");
    permittedUploadCount.set(0);
    if (!state.equals("queued")) {
      sync(tablet);
    }
    if (state.equals("discarded") || state.equals("dismissed")) {
      admin.runSuccessfully("held discard", id, key);
      sync(tablet);
    }
    if (state.equals("dismissed")) {
      assertThat(tablet.dismissWrite(key)).isTrue();
    }
    tablet.close();
    tablet = openTablet();
    assertThat(tablet.listUploads()).hasSize(1);
    assertThat(isOnDisk()).isTrue();

    String purge =
        scope.equals("write")
            ? admin.readJson("purge write", id, key).get("purge").asText()
            : purge(scope);
    sync(tablet);

    assertThat(tablet.listUploads()).isEmpty();
    assertThat(isOnDisk()).isFalse();
    awaitConfirmation(purge);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void writePurgeErasesOnlyThePendingBytesOfThatWrite(boolean isDismissed, boolean hasFullDisk)
      throws Exception {
    String key = writePhoto();
    admin.runSuccessfully("patient assign", id, "other");
    permittedUploadCount.set(0);
    sync(tablet);
    admin.runSuccessfully("patient assign", id, id);
    admin.runSuccessfully("held discard", id, key);
    sync(tablet);
    String otherKey =
        tablet.write(Edit.ofAttachment(id, new Attachment("other", "image/png", new byte[7])));
    sync(tablet);
    if (isDismissed) {
      assertThat(tablet.dismissWrite(key)).isTrue();
    }
    assertThat(tablet.readUpload(key, "photo")).isPresent();
    admin.runSuccessfully("purge write", id, key);

    // The disk fills at the request whose response reports the purge.
    requestObserver = request -> isDiskFull |= hasFullDisk && request.path().endsWith("/status");
    tablet.sync(Duration.ofSeconds(hasFullDisk ? 10 : 90)).exceptionally(_ -> null).join();

    assertThat(isDiskFull).isEqualTo(hasFullDisk);
    assertThat(tablet.readUpload(key, "photo").isPresent()).isFalse();
    requestObserver = _ -> {};
    isDiskFull = false;
    sync(tablet);
    assertThat(isOnDisk()).isFalse();
    assertThat(tablet.listUploads()).extracting(Upload::key).containsExactly(otherKey);
  }

  @ParameterizedTest
  @CsvSource({"copy", "applied replacement", "held replacement"})
  void uploadsThePhotoOfAPurgedWriteForItsSuccessor(String successor) {
    String key = writeHeldPhoto();
    permittedUploadCount.set(0);
    sync(tablet);
    List<Object> arguments = new ArrayList<>(List.of(id, "photo", otherDirectory.resolve("photo")));
    Operation operation = tablet.listWrites().getFirst().mutation().operations().decode().get(0);
    if (successor.equals("copy")) {
      writeAsColleague(operation);
      admin.runSuccessfully("held discard", id, key);
    } else if (successor.equals("applied replacement")) {
      tablet.replaceWrite(key, Edit.of(id, operation), TIMEOUT).join();
    } else {
      writeAsColleague(Operation.create("photo", Field.of("width", "3")));
      arguments.add("--key=" + tablet.replaceWrite(key, Edit.of(id, operation), TIMEOUT).join());
    }
    sync(tablet);
    admin.runSuccessfully("purge write", id, key);
    sync(tablet);
    tablet.close();

    permittedUploadCount.set(Integer.MAX_VALUE);
    tablet = openTablet();
    sync(tablet);

    assertThat(tablet.listUploads()).isEmpty();
    admin.runSuccessfully("attachment download", arguments.toArray());
    assertThat(otherDirectory.resolve("photo")).hasBinaryContent(bytes);
  }

  @Test
  void erasesTheBytesOfAPurgedWriteBehindOtherFailingUploads() throws IOException {
    for (int index = 0; index < 7; index++) {
      tablet.write(Edit.ofAttachment(id, new Attachment("a" + index, "image/png", new byte[7])));
    }
    String key = writeHeldPhoto();
    permittedUploadCount.set(0);
    sync(tablet);
    tablet.withdrawWrite(id, key, TIMEOUT).join();
    admin.runSuccessfully("purge write", id, key);

    sync(tablet);

    assertThat(tablet.listUploads()).hasSize(7);
    assertThat(isOnDisk()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"patient", "team"})
  void confirmsThePurgesOfOtherPatientsWhileAnUploadFails(String loss) throws Exception {
    String other = "other-" + loss;
    admin.runSuccessfully("patient assign", other, id);
    writePhoto();
    permittedUploadCount.set(0);
    sync(tablet);
    String purge = admin.readJson("purge patient", other).get("purge").asText();
    admin.runSuccessfully(
        loss.equals("team") ? "team revoke" : "patient assign",
        id,
        loss.equals("team") ? id : "other");

    awaitConfirmation("purge show", purge);

    assertThat(admin.readJson("patient pending-devices", id).get("pendingDevices")).hasSize(1);
    permittedUploadCount.set(Integer.MAX_VALUE);
    awaitConfirmation("patient pending-devices", id);
    assertThat(isOnDisk()).isFalse();
  }

  @Test
  void recordPurgeKeepsTheOtherAttachmentOfAHeldWrite() throws Exception {
    String key =
        tablet.write(
            Edit.ofAttachment(id, createAttachment("photo"))
                .withAttachment(new Attachment("other", "image/png", new byte[7])));
    admin.runSuccessfully("patient assign", id, "other");
    permittedUploadCount.set(0);
    sync(tablet);

    purge("records");
    sync(tablet);

    assertThat(tablet.listUploads()).extracting(Upload::record).containsExactly("other");
    assertThat(isOnDisk()).isFalse();
    permittedUploadCount.set(1);
    sync(tablet);
    Path file = otherDirectory.resolve("other.png");
    admin.runSuccessfully("attachment download", id, "other", file, "--key", key);
    assertThat(file).hasBinaryContent(new byte[7]);
  }

  @Test
  void confirmsNoPurgeWhileAFullDiskKeepsThePendingBytes() throws Exception {
    String key = writePhoto();
    permittedUploadCount.set(0);
    sync(tablet);
    String purge = purge("records");
    isDiskFull = true;
    List<String> pulls = new CopyOnWriteArrayList<>();
    assertThatThrownBy(() -> sync(tablet)).hasMessageContaining("disk is full");
    requestObserver =
        request -> {
          if (request.path().endsWith("/pull")) {
            pulls.add(new String(request.body(), UTF_8));
          }
        };

    assertThatThrownBy(() -> sync(tablet)).hasMessageContaining("disk is full");

    assertThat(pulls).isNotEmpty().allMatch(body -> body.contains("isErasurePending"));
    assertThat(tablet.readUpload(key, "photo")).isEmpty();
    assertThat(isOnDisk()).isTrue();
    isDiskFull = false;
    awaitConfirmation(purge);
  }

  @Test
  void returnsNoDownloadThatAPurgeHasOvertaken() {
    writePhoto();
    sync(tablet);
    requestObserver =
        request -> {
          if (request.path().contains("/photo?")) {
            admin.runSuccessfully("purge records", id, "photo");
          }
        };

    assertThatThrownBy(() -> download(tablet)).hasMessageContaining("not_found");
  }

  @Test
  void keepsTheBytesAndReportsTheFailureIfAColleagueDeletesTheRecordFirst() {
    String key = writePhoto();
    permittedUploadCount.set(0);
    sync(tablet);
    writeAsColleague(Operation.delete("photo"));

    permittedUploadCount.set(Integer.MAX_VALUE);
    sync(tablet);
    sync(tablet);

    assertThat(uploadEvents).containsExactly("not_found 0");
    assertThat(tablet.listUploads()).extracting(Upload::failure).containsExactly("not_found");
    assertThat(tablet.readUpload(key, "photo").orElseThrow()).isEqualTo(bytes);
    assertThat(tablet.dismissUpload(key)).isTrue();
    assertThat(tablet.listUploads()).isEmpty();
  }

  @Test
  void removesTheUploadsThatOwnAppliedWritesHaveReplacedOrDeleted() {
    tablet.write(Edit.ofAttachment(id, new Attachment("photo", "image/png", new byte[7])));
    tablet.write(Edit.ofAttachment(id, createAttachment("deleted")));
    writePhoto();
    String descriptor =
        tablet.getPatient(id).orElseThrow().records().get("photo").get(AttachmentDescriptor.FIELD);
    tablet.write(Edit.of(id, Operation.delete("deleted"), Operation.delete("photo")));
    tablet.write(
        Edit.of(id, Operation.create("photo", Field.of(AttachmentDescriptor.FIELD, descriptor))));
    tablet.close();
    tablet = openTablet();

    sync(tablet);

    assertThat(tablet.listUploads()).isEmpty();
    assertThat(download(openColleague()).bytes()).isEqualTo(bytes);
  }

  @Test
  void uploadsAPhotoWhoseReplacementIsHeld() {
    writePhoto();
    permittedUploadCount.set(0);
    sync(tablet);
    tablet.write(Edit.ofAttachment(id, new Attachment("photo", "image/png", new byte[7])));
    admin.runSuccessfully("patient assign", id, "other");
    permittedUploadCount.set(Integer.MAX_VALUE);

    sync(tablet);

    admin.runSuccessfully("patient assign", id, id);
    assertThat(download(openColleague()).bytes()).isEqualTo(bytes);
  }

  @Test
  void hidesThePendingBytesAfterTheOfflineDuration() throws Exception {
    SyncClient client =
        SyncClient.open(
            createConfig("offline").withMaxOfflineDuration(Duration.ofSeconds(5)),
            new MemoryStorage());
    clients.add(client);
    sync(client);
    String key = client.write(Edit.ofAttachment(id, createAttachment("photo")));

    Conditions.waitUntil("the patient is hidden", () -> client.getPatient(id).isEmpty());

    assertThat(client.readUpload(key, "photo").isPresent()).isFalse();
    assertThat(client.listUploads()).hasSize(1);
  }

  @Test
  void followingClientPushesAndSyncsWhileItsUploadFails() throws Exception {
    permittedUploadCount.set(1);
    tablet.startFollowing();
    writePhoto();
    Conditions.waitUntil("a chunk is stored", () -> !uploadEvents.isEmpty());

    tablet.write(Edit.of(id, Operation.create("note")));
    sync(tablet);

    assertThat(tablet.listWrites()).isEmpty();
    permittedUploadCount.set(2);
    Conditions.waitUntil("the upload has ended", () -> tablet.listUploads().isEmpty());
    assertThat(download(openColleague()).bytes()).isEqualTo(bytes);
  }

  @Test
  void resumesAnUploadAfterARestoreAndReportsTheOneWhosePatientHasLeft() throws Exception {
    String movedPatient = id + "-moved";
    admin.runSuccessfully("patient assign", movedPatient, id);
    sync(tablet);
    Path backup = otherDirectory.resolve("backup");
    restartNodes(node -> copyDirectory(cluster.getDataDirectory(node), backup.resolve("" + node)));
    writePhoto();
    String movedKey = tablet.write(Edit.ofAttachment(movedPatient, createAttachment("photo")));
    permittedUploadCount.set(1);
    sync(tablet);
    admin.runSuccessfully("patient assign", movedPatient, "other");
    sync(tablet);
    restartNodes(node -> copyDirectory(backup.resolve("" + node), cluster.getDataDirectory(node)));
    admin.runSuccessfully("restore declare drill");
    admin.runSuccessfully("patient assign", movedPatient, "other");
    admin.runSuccessfully("restore open");

    permittedUploadCount.set(2);
    sync(tablet);

    assertThat(download(openColleague()).bytes()).isEqualTo(bytes);
    assertThat(tablet.listUploads())
        .extracting(Upload::key, Upload::failure)
        .containsExactly(tuple(movedKey, "not_found"));
    assertThat(uploadEvents).contains("not_found 0");
    assertThatThrownBy(() -> tablet.wipe(false)).hasMessageContaining("pending attachments");
  }

  @Test
  void downloadsAPublishedCollection() throws Exception {
    String content = "[" + "\"warfarin-é\",".repeat(400_000) + "1.50]";
    admin.runSuccessfully(
        "reference publish drugs 3",
        Files.writeString(otherDirectory.resolve("drugs.json"), content));

    Conditions.waitUntil(
        "the tablet has the collection",
        () -> {
          sync(tablet);
          return tablet.getReferenceData("drugs").isPresent();
        });

    tablet.close();
    assertThat(
            openTablet()
                .getReferenceData("drugs")
                .equals(Optional.of(new ReferenceData(3, content))))
        .isTrue();
    admin.runSuccessfully(
        "reference publish drugs 4", Files.writeString(otherDirectory.resolve("drugs.json"), "[]"));
  }

  private Attachment createAttachment(String record) {
    return new Attachment(record, "image/jpeg", bytes);
  }

  private String writePhoto() {
    return tablet.write(Edit.ofAttachment(id, createAttachment("photo")));
  }

  private String writeHeldPhoto() {
    writeAsColleague(Operation.create("photo", Field.of("width", "1")));
    return tablet.write(
        Edit.of(id, Operation.create("photo", Field.of("width", "2")))
            .withAttachment(createAttachment("photo")));
  }

  private void writeAsColleague(Operation operation) {
    SyncClient colleague = openColleague();
    colleague.write(Edit.of(id, operation));
    sync(colleague);
  }

  private Attachment download(SyncClient client) {
    return client.downloadAttachment(id, "photo", TIMEOUT).join().orElseThrow();
  }

  private String purge(String scope) throws IOException {
    JsonNode result =
        scope.equals("patient")
            ? admin.readJson("purge patient", id)
            : admin.readJson("purge records", id, "photo", "caption");
    return result.get("purge").asText();
  }

  private void awaitConfirmation(String purge) throws Exception {
    awaitConfirmation("purge show", purge);
    assertThat(isOnDisk()).isFalse();
  }

  private void awaitConfirmation(String command, String argument) throws Exception {
    Conditions.waitUntil(
        command + " lists no pending device",
        () -> {
          sync(tablet);
          return admin.readJson(command, argument).get("pendingDevices").isEmpty();
        });
  }

  private boolean isOnDisk() throws IOException {
    try (Stream<Path> files = Files.list(tabletDirectory)) {
      for (Path file : files.toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(MARKER)) {
          return true;
        }
      }
      return false;
    }
  }

  private SyncClient openColleague() {
    SyncClient colleague =
        SyncClient.open(createConfig("colleague" + clients.size()), new MemoryStorage());
    clients.add(colleague);
    sync(colleague);
    return colleague;
  }

  private SyncClient openTablet() {
    ClientRuntime runtime = ClientRuntime.createDefault(null);
    SyncClient client =
        SyncClient.open(
            createConfig("tablet").withReferenceCollections("drugs"),
            wrapStorage(SqliteStorage.open(tabletDirectory.resolve("store.db"))),
            new ClientRuntime(
                wrapTransport(runtime.transport()), runtime.scheduler(), runtime.random()));
    client.addListener(
        new SyncListener() {
          @Override
          public void onUploadProgress(Upload upload, int storedBytes) {
            uploadEvents.add(upload.failure() + " " + storedBytes);
          }
        });
    clients.add(client);
    return client;
  }

  private ClientConfig createConfig(String device) {
    return ClientConfig.of(cluster.getClientUrls(), () -> cluster.createDeviceToken(id, device))
        .withBackoff(new Backoff.Policy(10, 200));
  }

  private Transport wrapTransport(Transport transport) {
    return new Transport() {
      @Override
      public Cancellable send(Request request, ResponseHandler handler) {
        requestObserver.accept(request);
        if (request.method().equals("PUT") && permittedUploadCount.getAndDecrement() <= 0) {
          CompletableFuture.runAsync(() -> handler.onFailure("the link has failed"));
          return () -> {};
        }
        return transport.send(request, handler);
      }

      @Override
      public void close() {
        transport.close();
      }
    };
  }

  private Storage wrapStorage(Storage storage) {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (_, method, arguments) -> {
              if (isDiskFull && method.getName().equals("commit")) {
                throw new StorageException("disk is full", new IOException());
              }
              try {
                return method.invoke(storage, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static void sync(SyncClient client) {
    client.sync(TIMEOUT).join();
  }

  private static void restartNodes(ThrowingConsumer<Integer> changeDisk) throws Exception {
    for (int node = 0; node < 3; node++) {
      cluster.stopNode(node);
    }
    for (int node = 0; node < 3; node++) {
      changeDisk.accept(node);
      cluster.startNode(node);
    }
    for (int node = 0; node < 3; node++) {
      cluster.waitUntilReady(node);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    if (Files.exists(target)) {
      LocalCluster.deleteDirectory(target);
    }
    Files.createDirectories(target.getParent());
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
