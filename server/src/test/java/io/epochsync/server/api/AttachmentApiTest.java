package io.epochsync.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.AttachmentDescriptor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments on a real node. */
@Timeout(120)
class AttachmentApiTest {
  private static final int CHUNK_BYTES = AttachmentDescriptor.CHUNK_BYTES;

  private final TestAttachment photo = TestAttachment.createRandom(2 * CHUNK_BYTES + 5);
  @TempDir private Path directory;
  private TestNode node;
  private TestPatient patient;

  @BeforeEach
  void startNode() throws Exception {
    node =
        new TestNode(
            directory,
            Map.of(
                "pollSeconds", 1, "deletionDelaySeconds", 0, "uploadMegabytesPerDevicePerDay", 4));
    patient = new TestPatient(node);
    patient.importChart();
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void resumedUploadIsEncryptedAndReadableButNeverRunByABrowser() throws Exception {
    pushAttachment("k", "photo", photo);
    assertThat(uploadChunk("photo", 2, photo.getChunk(2), "k").statusCode()).isEqualTo(200);
    assertThat(getText(send("nurse", "GET", "photo?key=k")))
        .isEqualTo("{\"chunkCount\":3,\"chunks\":[2]}");
    assertThat(getText(send("colleague", "GET", "photo/chunks/0")))
        .contains("409", "attachment_pending");

    uploadAll("photo", photo, "k");

    assertReadable("photo", photo);
    assertThat(send("colleague", "GET", "photo/chunks/0").headers().map())
        .containsEntry("content-type", List.of("application/octet-stream"))
        .containsEntry("x-content-type-options", List.of("nosniff"))
        .containsEntry("content-disposition", List.of("attachment"));
    String plaintext = new String(photo.content(), 0, 16, StandardCharsets.ISO_8859_1);
    assertThat(listStoredChunks())
        .hasSize(3)
        .allSatisfy(
            file ->
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
                    .doesNotContain(plaintext));
  }

  @Test
  void refusesWhatTheDescriptorDoesNotDescribe() throws Exception {
    pushAttachment("k", "photo", photo);
    patient.push(
        "nurse", "bad", "", "{'op':'create','record':'bad','set':{'$attachment':{'secret':1}}}");

    assertThat(getText(uploadChunk("photo", 0, photo.getChunk(1), "k"))).contains("400", "SHA-256");
    assertThat(uploadChunk("photo", 0, new byte[CHUNK_BYTES + 1], "k").statusCode()).isEqualTo(400);
    assertThat(getText(uploadChunk("photo", 3, photo.getChunk(2), "k"))).contains("400", "index");
    assertThat(getText(uploadChunk("bad", 0, new byte[1], "bad")))
        .contains("400", "$attachment")
        .doesNotContain("secret");
    assertThat(uploadChunk("chart", 0, new byte[1], "k").statusCode()).isEqualTo(404);
    assertThat(send("nurse", "GET", "photo?key=k&keyHash=other").statusCode()).isEqualTo(404);
    for (String call :
        List.of("GET photo", "GET photo?key=k", "GET photo/chunks/0", "PUT photo/chunks/0")) {
      assertThat(send("stranger", call.split(" ")[0], call.split(" ")[1]).statusCode())
          .as(call)
          .isEqualTo(403);
    }
    assertThat(listStoredChunks()).isEmpty();
  }

  @Test
  void reviewerReadsThePhotoOfANurseWhoWasOfflineDuringAReassignment() throws Exception {
    reassignPatient("south");
    assertThat(pushAttachment("k", "photo", photo)).isEqualTo("held");

    uploadAll("photo", photo, "k");

    assertThat(send("nurse", "GET", "photo/chunks/0").statusCode()).isEqualTo(403);
    assertThat(send("nurse", "GET", "photo").statusCode()).isEqualTo(403);
    assertThat(review("review:south", "photo/chunks/1?key=k").body()).isEqualTo(photo.getChunk(1));
    assertThat(review("review:south", "photo/chunks/1").statusCode()).isEqualTo(403);
    assertThat(review("review:west", "photo/chunks/1?key=k").statusCode()).isEqualTo(404);
    patient.callAsAdmin("POST", "/held/k/release", "");
    assertReadable("photo", photo);
    assertThat(review("review:south", "photo/chunks/1?key=k").statusCode()).isEqualTo(404);
    assertThat(review("admin:read", "photo/chunks/1").body()).isEqualTo(photo.getChunk(1));
  }

  @Test
  void uploadContinuesAfterAReassignmentAndAMirrorServesIt() throws Exception {
    pushAttachment("k", "photo", photo);
    uploadChunk("photo", 0, photo.getChunk(0), "k");
    reassignPatient("south");
    node.callAsAdmin("PUT /v1/admin/teams/west", "");
    node.callAsAdmin("PUT /v1/admin/teams/west/members/" + patient.id + "-visitor", "");
    patient.callAsAdmin("PUT", "/teams", "{'teams':['south','west']}");

    uploadChunk("photo", 1, photo.getChunk(1), "k");
    uploadChunk("photo", 2, photo.getChunk(2), "k");

    assertReadable("photo", photo);
    assertThat(send("visitor", "GET", "photo/chunks/1").body()).isEqualTo(photo.getChunk(1));
  }

  @Test
  void formerMemberWhoKnowsTheKeyCannotReplaceAChunk() throws Exception {
    pushAttachment("k", "photo", photo);
    uploadAll("photo", photo, "k");
    patient.revokeMembership("nurse");
    var forgery = new TestAttachment(new byte[photo.content().length], photo.encryptionKey());
    assertThat(pushAttachment("forged", "photo", forgery)).isEqualTo("held");

    uploadAll("photo", forgery, "forged");

    assertReadable("photo", photo);
  }

  @Test
  void purgesDeleteTheChunksOfTheirRecordsOnly() throws Exception {
    for (String record : List.of("photo", "other")) {
      pushAttachment(record, record, photo);
      uploadAll(record, photo, record);
    }
    patient.revokeMembership("nurse");
    pushAttachment("discarded", "draft", photo);
    patient.callAsAdmin("POST", "/held/discarded/discard", "");
    uploadAll("draft", photo, "discarded");

    awaitDeletion(purge("'scope':'write','key':'discarded'"));
    assertThat(review("admin:read", "draft/chunks/0?key=discarded").statusCode()).isEqualTo(404);
    assertThat(listStoredChunks()).hasSize(9);

    String recordPurge = purge("'scope':'records','records':['photo']");
    assertThat(send("colleague", "GET", "photo/chunks/0").statusCode()).isEqualTo(404);
    assertThat(uploadChunk("photo", 0, photo.getChunk(0), "photo").statusCode()).isEqualTo(404);
    String deletedAt = awaitDeletion(recordPurge);
    assertThat(listStoredChunks()).hasSize(6);
    assertReadable("other", photo);

    awaitDeletion(purge("'scope':'patient'"));
    assertThat(directory.resolve("files/attachments")).isEmptyDirectory();
    node.restartNode(_ -> {}, Map.of());
    assertThat(awaitDeletion(recordPurge)).isEqualTo(deletedAt);
  }

  @Test
  void purgeThatRacesUploadsAndDownloadsLeavesAndLeaksNothing() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int round = 0; round < 8; round++) {
        patient = new TestPatient(node);
        TestAttachment small = TestAttachment.createRandom(100);
        patient.importChart();
        pushAttachment("k", "photo", small);
        uploadAll("photo", small, "k");
        AtomicBoolean isPurged = new AtomicBoolean();
        CountDownLatch started = new CountDownLatch(8);
        List<Future<?>> tasks = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
          boolean uploads = index % 2 == 0;
          tasks.add(
              executor.submit(
                  () -> {
                    boolean wasPurged;
                    int status;
                    do {
                      wasPurged = isPurged.get();
                      status =
                          (uploads
                                  ? uploadChunk("photo", 0, small.content(), "k")
                                  : send("colleague", "GET", "photo/chunks/0"))
                              .statusCode();
                      started.countDown();
                    } while (!wasPurged);
                    return assertThat(status).isIn(403, 404);
                  }));
        }
        started.await();

        String purge =
            purge(round % 2 == 0 ? "'scope':'patient'" : "'scope':'records','records':['photo']");
        isPurged.set(true);

        for (Future<?> task : tasks) {
          task.get();
        }
        awaitDeletion(purge);
        assertThat(listStoredChunks()).isEmpty();
      }
    }
  }

  /** The deletion is a day away, so only the uploads can remove their chunks. */
  @ParameterizedTest
  @ValueSource(strings = {"'scope':'patient'", "'scope':'records','records':['photo']"})
  void uploadThatAPurgeOvertakesDeletesItsChunk(String scope) throws Exception {
    node.close();
    directory = Files.createDirectory(directory.resolve("second"));
    node = new TestNode(directory);
    AtomicBoolean wasOvertaken = new AtomicBoolean();
    List<Path> earlierChunks = List.of();
    while (!wasOvertaken.get()) {
      earlierChunks = listStoredChunks();
      patient = new TestPatient(node);
      patient.importChart();
      pushAttachment("k", "photo", photo);
      CountDownLatch started = new CountDownLatch(16);
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        for (int count = 0; count < 16; count++) {
          executor.submit(
              () -> {
                HttpResponse<byte[]> response;
                do {
                  response = uploadChunk("photo", 0, photo.getChunk(0), "k");
                  started.countDown();
                } while (response.statusCode() != 404);
                return getText(response).contains("was purged") && !wasOvertaken.getAndSet(true);
              });
        }
        started.await();
        purge(scope);
      }
    }

    assertThat(listStoredChunks()).containsExactlyInAnyOrderElementsOf(earlierChunks);
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoke", "suspension", "reassignment", "record purge", "patient purge"})
  void removalStopsADownloadThatWaitsForItsReader(String removal) throws Exception {
    pushAttachment("k", "photo", photo);
    uploadAll("photo", photo, "k");
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(4096);
      socket.connect(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(),
              node.buildRequest("GET /", "", null).build().uri().getPort()));
      socket
          .getOutputStream()
          .write(
              "GET %sphoto/chunks/0 HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
                  .formatted(getPath(), createToken("colleague"))
                  .getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 200");

      removeAccess(removal);

      ByteArrayOutputStream received = new ByteArrayOutputStream();
      assertThatThrownBy(() -> socket.getInputStream().transferTo(received))
          .hasMessageContaining("reset");
      assertThat(received.size()).isLessThan(CHUNK_BYTES / 8);
    }
  }

  /** The chunk's file is a named pipe, whose reader blocks until the test writes to it. */
  @ParameterizedTest
  @ValueSource(strings = {"revoke", "suspension", "reassignment", "record purge", "patient purge"})
  void removalStopsADownloadThatWaitsForTheStore(String removal) throws Exception {
    TestAttachment small = TestAttachment.createRandom(100);
    pushAttachment("k", "photo", small);
    uploadAll("photo", small, "k");
    Path file = listStoredChunks().getFirst();
    byte[] ciphertext = Files.readAllBytes(file);
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<HttpResponse<byte[]>> download =
          executor.submit(() -> send("colleague", "GET", "photo/chunks/0"));

      try (OutputStream pipe = Files.newOutputStream(file)) {
        removeAccess(removal);
        pipe.write(ciphertext);
      }

      assertThat(getText(download.get()))
          .containsAnyOf("is changing", "has no attachment", "does not exist");
    }
  }

  @Test
  void uploadResumesAfterARestoreAndDeletionWaitsForAnOperator() throws Exception {
    Path backup = directory.resolve("backup");
    pushAttachment("old", "old", photo);
    uploadAll("old", photo, "old");
    Conditions.waitUntil(
        "the cluster has its permit",
        () -> Files.exists(directory.resolve("files/deletion-permits")));
    node.restartNode(data -> RestoreApiTest.copyDirectory(data, backup), Map.of());
    pushAttachment("k", "photo", photo);
    uploadChunk("photo", 0, photo.getChunk(0), "k");
    node.restartNode(
        data -> {
          Files.move(data, directory.resolve("lost"));
          RestoreApiTest.copyDirectory(backup, data);
        },
        Map.of("restoreName", "drill"));
    Conditions.waitUntil(
        "the restore is declared",
        () -> node.callAsAdmin("GET /v1/admin/cluster", "").get("isClosed").asBoolean());
    assertThat(send("colleague", "GET", "old/chunks/0").statusCode()).isEqualTo(503);
    node.callAsAdmin("POST /v1/admin/cluster/open", "");
    Conditions.waitUntil(
        "the record is missing",
        () -> uploadChunk("photo", 1, photo.getChunk(1), "k").statusCode() == 404);

    pushAttachment("k", "photo", photo);

    assertThat(getText(send("nurse", "GET", "photo?key=k"))).contains("\"chunks\":[0]");
    uploadAll("photo", photo, "k");
    assertReadable("photo", photo);
    String purge = purge("'scope':'patient'");
    awaitOverdueDeletion();
    assertThat(listStoredChunks()).hasSize(6);
    node.callAsAdmin("PUT /v1/admin/attachment-deletion", "");
    awaitDeletion(purge);
    assertThat(listStoredChunks()).isEmpty();
  }

  @Test
  void outageOfTheStoreDelaysOnlyAttachments() throws Exception {
    pushAttachment("k", "photo", photo);
    uploadAll("photo", photo, "k");
    Files.move(directory.resolve("files"), directory.resolve("unmounted"));

    assertThat(uploadChunk("photo", 0, photo.getChunk(0), "k").statusCode()).isEqualTo(503);
    assertThat(send("colleague", "GET", "photo/chunks/0").statusCode()).isEqualTo(503);
    String purge = purge("'scope':'patient'");
    node.callAsAdmin("POST /v1/admin/erasure-sweeps", "");
    Conditions.waitUntil(
        "the purge is erased", () -> readPurge(purge).get("status").asText().equals("erased"));
    awaitOverdueDeletion();
    assertThat(readPurge(purge).get("attachmentsDeletedAt").isNull()).isTrue();

    Files.move(directory.resolve("unmounted"), directory.resolve("files"));
    awaitDeletion(purge);
    assertThat(listStoredChunks()).isEmpty();
  }

  @Test
  void nodeWithoutAStoreAppliesTheRecordAndRefusesItsChunks(@TempDir Path otherDirectory)
      throws Exception {
    node.close();
    node = new TestNode(otherDirectory, Collections.singletonMap("location", null));
    patient = new TestPatient(node);
    patient.importChart();

    assertThat(pushAttachment("k", "photo", photo)).isEqualTo("applied");

    assertThat(
            List.of(
                uploadChunk("photo", 0, photo.getChunk(0), "k"),
                send("nurse", "GET", "photo?key=k"),
                send("colleague", "GET", "photo/chunks/0")))
        .allSatisfy(response -> assertThat(getText(response)).contains("503", "files.location"));
  }

  @Test
  void damagedChunkIsNotServedAndARepeatedUploadRepairsIt() throws Exception {
    pushAttachment("k", "photo", photo);
    uploadChunk("photo", 0, photo.getChunk(0), "k");
    Files.write(listStoredChunks().getFirst(), new byte[CHUNK_BYTES]);

    assertThat(send("colleague", "GET", "photo/chunks/0").statusCode()).isEqualTo(503);
    uploadAll("photo", photo, "k");
    assertReadable("photo", photo);
  }

  @Test
  void quotaLimitsEachDevice() throws Exception {
    pushAttachment("k", "photo", photo);
    for (int count = 0; count < (4 << 20) / CHUNK_BYTES; count++) {
      assertThat(uploadChunk("photo", 0, photo.getChunk(0), "k").statusCode()).isEqualTo(200);
    }

    assertThat(getText(uploadChunk("photo", 1, photo.getChunk(1), "k")))
        .contains("503", "uploadMegabytesPerDevicePerDay");
    assertThat(
            node.sendBytes(
                    "PUT " + getPath() + "photo/chunks/1",
                    photo.getChunk(1),
                    createToken("colleague"))
                .statusCode())
        .isEqualTo(200);
  }

  private void removeAccess(String removal) throws Exception {
    switch (removal) {
      case "revoke" -> patient.revokeMembership("colleague");
      case "suspension" ->
          node.callAsAdmin("PUT /v1/admin/users/" + patient.id + "-colleague/suspension", "");
      case "reassignment" -> patient.callAsAdmin("PUT", "/teams", "{'teams':[]}");
      case "record purge" -> purge("'scope':'records','records':['photo']");
      default -> purge("'scope':'patient'");
    }
  }

  private void reassignPatient(String team) throws Exception {
    node.callAsAdmin("PUT /v1/admin/teams/" + team, "");
    node.callAsAdmin("PUT /v1/admin/teams/" + team + "/members/" + patient.id + "-colleague", "");
    patient.callAsAdmin("PUT", "/teams", "{'teams':['" + team + "']}");
  }

  /** Returns the status of the write. */
  private String pushAttachment(String key, String record, TestAttachment attachment)
      throws Exception {
    return patient
        .push("nurse", key, "", attachment.formatOperation("create", record))
        .get("status")
        .asText();
  }

  private void uploadAll(String record, TestAttachment attachment, String key) throws Exception {
    for (int index = 0; index < attachment.getChunkCount(); index++) {
      assertThat(getText(uploadChunk(record, index, attachment.getChunk(index), key)))
          .isEqualTo("{\"index\":" + index + "}");
    }
  }

  private void assertReadable(String record, TestAttachment attachment) throws Exception {
    for (int index = 0; index < attachment.getChunkCount(); index++) {
      assertThat(send("colleague", "GET", record + "/chunks/" + index).body())
          .isEqualTo(attachment.getChunk(index));
    }
  }

  private HttpResponse<byte[]> uploadChunk(String record, int index, byte[] chunk, String key)
      throws Exception {
    return node.sendBytes(
        "PUT " + getPath() + record + "/chunks/" + index + "?key=" + key,
        chunk,
        createToken("nurse"));
  }

  private HttpResponse<byte[]> send(String role, String method, String path) throws Exception {
    return node.sendBytes(method + " " + getPath() + path, new byte[0], createToken(role));
  }

  private HttpResponse<byte[]> review(String scope, String path) throws Exception {
    return node.sendBytes(
        "GET " + getPath().replace("/v1/", "/v1/admin/") + path,
        new byte[0],
        node.createAdminToken(scope));
  }

  private String purge(String members) throws Exception {
    return node.callAsAdmin(
            "POST /v1/admin/purges", "{'patient':'" + patient.id + "'," + members + "}")
        .get("purge")
        .asText();
  }

  private JsonNode readPurge(String purge) throws Exception {
    return node.callAsAdmin("GET /v1/admin/purges/" + purge, "");
  }

  private String awaitDeletion(String purge) throws Exception {
    Conditions.waitUntil(
        "the attachments are deleted",
        () -> readPurge(purge).get("attachmentsDeletedAt").isTextual());
    return readPurge(purge).get("attachmentsDeletedAt").asText();
  }

  private void awaitOverdueDeletion() throws Exception {
    Conditions.waitUntil(
        "a deletion is overdue",
        () ->
            node.sendRequest("GET /metrics", "", null)
                .body()
                .matches("(?s).*\nepochsync_attachment_deletion_overdue_seconds [1-9].*"));
  }

  private List<Path> listStoredChunks() throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("files"))) {
      return files
          .filter(file -> file.toString().contains("/attachments/") && Files.isRegularFile(file))
          .toList();
    }
  }

  private String getPath() {
    return "/v1/patients/" + patient.id + "/attachments/";
  }

  private String createToken(String role) {
    return node.createDeviceToken(patient.id + "-" + role, "tablet");
  }

  private static String getText(HttpResponse<byte[]> response) {
    return new String(response.body(), UTF_8);
  }
}
