package io.epochsync.client;

import static io.epochsync.client.Pages.createChange;
import static io.epochsync.client.Pages.createPage;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Operation;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens store-RELEASE.zip: the database and write-ahead log that the client of release 0.1.0
 * (commit 94f8136), 0.2.0 (commit f4a7168), 0.3.0 (commit 9dab0d6d) or 0.4.0 (commit 865ba9d5) left
 * at {@code Runtime.halt}, after it stored the data asserted here. The later releases had already
 * erased the text of the lost patient's held write, and 0.3.0 and 0.4.0 have retained the write of
 * the weight.
 */
@ParameterizedClass
@CsvSource({
  "0.1.0, '\"lost patient\"', 01a31893-3e80-7629-a73b-fa533f07a4cb, 01a31893-3e80-7fb9-b844-86c2017a2c41",
  "0.2.0, erased, 01a3185c-50cb-7d99-ac94-bb7f055378c0, 01a3185c-50cc-7afc-bb70-9bc586fee933",
  "0.3.0, erased, 01a3185c-5005-7fb9-b844-86c2017a2c41, 01a3185c-5006-7f0f-8b43-343c5198d883",
  "0.4.0, erased, 01a3185c-5005-7fb9-b844-86c2017a2c41, 01a3185c-5006-7f0f-8b43-343c5198d883"
})
final class ReleasedStoreTest extends ExtractedStoreTest {
  @Parameter(0)
  private String release;

  @Parameter(1)
  private String lostPatientText;

  @Parameter(2)
  private String noteKey;

  @Parameter(3)
  private String admissionKey;

  @Override
  String getRelease() {
    return release;
  }

  @Test
  void showsRecordsWithAcknowledgedAndQueuedWrites() {
    assertThat(client.listPatients("north")).containsExactly("p1");
    assertThat(client.listPatients("south")).containsExactly("p2", "p4");
    assertThat(client.getPatient("p1").orElseThrow().records())
        .isEqualTo(
            Map.of(
                "chart", Map.of("dose", "1.00", "pulse", "60", "weight", "70"),
                "visit-1", Map.of("note", "\"acknowledged\""),
                "visit-2", Map.of("note", "\"queued\"")));
    assertThat(client.getPatient("p2").orElseThrow().records())
        .isEqualTo(Map.of("chart", Map.of("allergy", "\"penicillin\"")));
  }

  @Test
  void listsHeldRejectedAndQueuedWrites() {
    assertThat(client.listWrites().stream().map(ReleasedStoreTest::describeWrite))
        .containsExactly(
            "p3 ACCESS_REVOKED " + lostPatientText,
            "p1 CONFLICT 72",
            "p2 TOO_LARGE \"rejected\"",
            "p1 queued \"queued\"",
            "p4 queued 80");
  }

  @Test
  void resumesCursorsAndPushesQueuedWritesWithTheirKeys() {
    client.startFollowing();
    if (release.equals("0.1.0")) {
      answerPull("north", createPage("n3"));
    }
    transport.history = "0";
    transport.getOpen("/v1/teams").respond(200, "{'teams':[]}");
    String pushes = readOpenPushes();
    assertThat(pushes.contains("after")).isEqualTo(isAtLeast("0.3.0"));
    assertThat(pushes)
        .containsSubsequence(
            noteKey,
            "\"baseVersion\":4,\"history\"",
            "queued",
            admissionKey,
            "\"createPatient\":true")
        .doesNotContain("acknowledged", "lost patient", "overwrite");
    assertThat(transport.getOpen("/south/pull").getBody()).contains("\"cursor\":\"s1\"");
    assertThat(transport.getOpen("/north/pull").getBody()).contains("\"cursor\":\"n2\"");
    transport
        .getOpen("/north/pull")
        .streamPage(createPage("n3", createChange("p1", 5, Operation.create("visit-1"))));
    assertThat(client.getPatient("p1").orElseThrow().version().getNumber()).isEqualTo(5);
    assertThat(client.listHeldWrites("p3").get(0).listRecords()).isEmpty();
  }

  @Test
  void givesEveryWriteBaseVersion() {
    assertThat(client.listWrites()).allMatch(write -> write.mutation().baseVersion() >= 0);
  }

  @Test
  void makesNewWriteDependOnQueuedOne() {
    client.write(Edit.of("p1", Operation.delete("visit-2")));
    assertThat(client.listWrites().get(5).mutation().after())
        .extracting(Dependency::key)
        .containsExactly(noteKey);
  }

  @Test
  void createsKeysAboveStoredOnes() {
    String storedKey = client.listWrites().get(4).mutation().key();
    assertThat(MutationFactory.getKeyMillis(client.write(Edit.of("p1", Operation.delete("chart")))))
        .isEqualTo(MutationFactory.getKeyMillis(storedKey) + 1);
  }

  @Test
  void replaysStoredWritesAfterRestore() {
    client.startFollowing();
    if (release.equals("0.1.0")) {
      answerPull("north", createPage("n3"));
    }
    transport.history = "0";
    transport.getOpen("/v1/teams").respond(200, "{'teams':[]}");
    transport.history = "a1";
    transport.getOpen("/south/pull").respond(createPage("s2"));
    assertThat(client.listWrites().stream().map(ReleasedStoreTest::describeWrite))
        .contains("p1 queued \"acknowledged\"", "p1 queued 72")
        .filteredOn("p1 queued 70"::equals)
        .hasSize(isAtLeast("0.3.0") ? 1 : 0);
  }

  private boolean isAtLeast(String minRelease) {
    return release.compareTo(minRelease) >= 0;
  }

  private String readOpenPushes() {
    return transport.listOpen("/v1/push").stream()
        .map(ManualTransport.Exchange::getBody)
        .collect(Collectors.joining());
  }

  private static String describeWrite(LocalWrite write) {
    return write.mutation().patient()
        + (write.isQueued() ? " queued " : " " + write.result().reason() + " ")
        + (write.listRecords().isEmpty()
            ? "erased"
            : write.mutation().operations().decode().get(0).set().get(0).getJsonText());
  }
}
