package io.epochsync.client;

import static io.epochsync.client.Pages.createChange;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.query.Query;
import io.epochsync.client.query.QueryRow;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.StorageException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Tests queries and watches. {@link FixtureTest} also compares a query with a scan after each step.
 */
final class QueryTest extends ScriptedClientTest {
  private static final Query VISITS = Query.of("visits");

  private final List<List<String>> results = new ArrayList<>();
  private final List<RuntimeException> failures = new ArrayList<>();

  QueryTest() {
    config = config.withIndex("visits", "visit-", "clinician", "start");
  }

  @Test
  void ordersValuesOfAllTypes() {
    List<String> ordered =
        List.of(
            "[1]",
            "null",
            "{}",
            "false",
            "true",
            "-1e999",
            "-2",
            "-0",
            "0.0",
            "9",
            "10",
            "\"\"",
            "\"\\\"\"",
            "\"10\"",
            "\"9\"",
            "\"\\u00e9\"",
            "\"\uff21\"",
            "\"\ud83d\ude00\"");
    pullEvents(
        IntStream.range(0, ordered.size())
            .mapToObj(
                index -> createState("q" + (10 + index), 1, createVisit("a", ordered.get(index))))
            .toArray(Event[]::new));

    List<QueryRow> rows = client.query(VISITS);

    assertThat(rows).extracting(QueryRow::patient).isSorted();
    assertThat(rows.stream().map(row -> row.values().get(1)).toList())
        .isEqualTo(
            Arrays.asList(
                null,
                null,
                null,
                false,
                true,
                Double.NEGATIVE_INFINITY,
                -2.0,
                0.0,
                0.0,
                9.0,
                10.0,
                "",
                "\"",
                "10",
                "9",
                "\u00e9",
                "\uff21",
                "\ud83d\ude00"));
    assertThat(listPatients(VISITS.withEquals("a", 0))).containsExactly("q17", "q18");
    assertThat(listPatients(VISITS.withEquals("a", null))).containsExactly("q10", "q11", "q12");
  }

  @Test
  void selectsRangePatientsAndLimit() {
    storeVisits(6);
    pullEvents(createState("other", 1, createVisit("b", "3"), Operation.create("chart")));
    Query own = VISITS.withEquals("a");

    assertThat(listPatients(own.withFrom(2).withTo(4))).containsExactly("q2", "q3");
    assertThat(listPatients(own.withFrom(5))).containsExactly("q5");
    assertThat(listPatients(own.withTo(null))).isEmpty();
    assertThat(listPatients(own.withLimit(2))).containsExactly("q0", "q1");
    assertThat(listPatients(VISITS.withFrom("b"))).containsExactly("other");
    assertThat(listPatients(VISITS.withPatients(List.of("other", "unknown", "q4"))))
        .containsExactly("q4", "other");
  }

  @Test
  void readsOnlyNamedAndChangedPatients() {
    storeVisits(3);
    client.query(VISITS.withPatients(List.of("q1")));
    disk.failingMethodName = "visitSegments";
    assertThat(listPatients(VISITS.withPatients(List.of("q1")))).containsExactly("q1");
    assertThatThrownBy(() -> client.query(VISITS)).isInstanceOf(StorageException.class);
  }

  @Test
  void returnsNoRowOfPatientPurgedDuringBuild() {
    storeVisits(200);
    watchVisits();
    assertThat(results).isEmpty();
    List<Event> purges = new ArrayList<>();
    IntStream.range(1, 199)
        .forEach(
            index -> purges.add(new Event.RemovePatient("q" + index, Event.RemoveReason.PURGED)));
    purges.add(new Event.RemoveRecord("q0", "visit-1"));

    startSync();
    transport.getOpen(PULL).respond(createPage("c3", purges.toArray(Event[]::new)));
    scheduler.advance(100);

    assertThat(results).containsExactly(List.of("q199"));
  }

  @Test
  void removesRowsBeforeLongRebuildEnds() {
    storeVisits(200);
    watchVisits();
    scheduler.advance(100);
    List<Event> events = new ArrayList<>(List.of(createRemoval("q0")));
    IntStream.range(1, 200)
        .forEach(index -> events.add(createChange("q" + index, 2, Operation.delete("visit-1"))));

    pullEvents(events.toArray(Event[]::new));
    scheduler.advance(100);

    assertThat(results).extracting(List::size).containsExactly(200, 199, 0);
  }

  @Test
  void watchIndexesNothingBetweenQuickLargePages() {
    storeVisits(100);
    watchVisits();
    scheduler.advance(100);
    for (int version = 2; version < 5; version++) {
      List<Event> changes = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        changes.add(createChange("q" + index, version, createVisit("a", "" + version)));
      }
      pullEvents(changes.toArray(Event[]::new));
      scheduler.advance(QueryRunner.DEBOUNCE_MILLIS - 1);
    }
    assertThat(results).hasSize(1);

    scheduler.advance(100);

    assertThat(results).hasSize(2);
  }

  @Test
  void removesWatchedRowsOnFullDisk() {
    storeVisits(3);
    watchVisits();
    disk.maxRowChanges = 0;
    CompletableFuture<Void> sync = startSync();
    transport
        .getOpen(PULL)
        .respond(createPage("c3", createRemoval("q0"), new Event.RemoveRecord("q1", "visit-1")));

    assertFailed(sync, "disk is full");
    assertThat(results).containsExactly(List.of("q0", "q1", "q2"), List.of("q2"));
  }

  @Test
  void removesWatchedRowsAfterOfflineDuration() {
    storeVisits(1);
    watchVisits();
    scheduler.simulateSleep(Duration.ofDays(8).toMillis());
    scheduler.advance(10_000);
    assertThat(results).containsExactly(List.of("q0"), List.of());
  }

  @Test
  void returnsNoRowDirectlyAfterOfflineDuration() {
    storeVisits(1);
    assertThat(listPatients(VISITS)).containsExactly("q0");
    scheduler.simulateSleep(Duration.ofDays(8).toMillis());
    assertThat(listPatients(VISITS)).isEmpty();
  }

  @Test
  void removesRowsOfHeldWriteAndItsDependent() {
    watchVisits();
    String key = client.write(Edit.of("p1", createVisit("a", "1")));
    startSync();
    client.write(
        Edit.of(
            "p1",
            Operation.update("visit-1", Field.of("start", "2")),
            Operation.create("visit-2")));
    scheduler.advance(0);

    transport
        .getOpen(PUSH)
        .respond(200, "{'results':[{'key':'" + key + "','status':'held','reason':'conflict'}]}");
    scheduler.advance(0);

    assertThat(client.listWrites().get(1).isQueued()).isTrue();
    assertThat(results).containsExactly(List.of(), List.of("p1", "p1"), List.of());
  }

  @Test
  void refusesAnotherUserUntilOwnerReturns() {
    storeVisits(1);
    watchVisits();
    String ownerToken = token;
    startFollowing();
    transport.getOpen(PULL).fetchToken();
    token = createToken("nurse-2", "tablet-1");
    transport.getOpen(PULL).fetchToken();
    scheduler.advance(0);
    assertThatThrownBy(() -> client.query(VISITS)).hasMessageContaining("access refused");

    token = ownerToken;
    client.sync(Duration.ofSeconds(1));
    transport.listOpen("").forEach(ManualTransport.Exchange::fetchToken);
    scheduler.advance(0);

    assertThat(results).containsExactly(List.of("q0"), List.of(), List.of("q0"));
    assertThat(failures).singleElement().isInstanceOf(SyncException.class);
  }

  @Test
  void repeatsWatchAfterStorageFailureUntilCancelled() {
    storeVisits(1);
    disk.failingMethodName = "visitSegments";
    Cancellable watch = watchVisits();
    disk.failingMethodName = null;
    scheduler.advance(1000);
    watch.cancel();
    pullEvents(createRemoval("q0"));

    assertThat(results).containsExactly(List.of(), List.of("q0"));
    assertThat(failures).singleElement().isInstanceOf(StorageException.class);
  }

  @Test
  void refusesMoreRowsThanMaximumWithoutLimit() {
    Operation[] visits =
        IntStream.rangeClosed(0, Query.MAX_ROW_COUNT)
            .mapToObj(index -> Operation.create("visit-" + index))
            .toArray(Operation[]::new);
    pullEvents(createState("q", 1, visits));
    assertThatThrownBy(() -> client.query(VISITS)).hasMessageContaining("too_many_rows");
    assertThat(client.query(VISITS.withLimit(Query.MAX_ROW_COUNT))).hasSize(Query.MAX_ROW_COUNT);
  }

  @Test
  void refusesLargeIndexUntilItShrinks() {
    String text = "x".repeat(1_000_000);
    for (int index = 0; index < 34; index++) {
      pullEvents(createState("q" + index, 1, createVisit(text, "1")));
    }
    assertThatThrownBy(() -> client.query(VISITS)).hasMessageContaining("index_too_large");
    pullEvents(createRemoval("q0"));
    assertThat(client.query(VISITS)).hasSize(33);
  }

  @Test
  void refusesInvalidArguments() {
    List<Runnable> calls =
        List.of(
            () -> client.query(Query.of("unknown")),
            () -> client.query(VISITS.withEquals("a", 1).withTo(2)),
            () -> client.watchQuery(VISITS.withEquals("a", 1, 2), (rows, failure) -> {}),
            () -> VISITS.withEquals(List.of()),
            () -> VISITS.withFrom(Double.NaN),
            () -> VISITS.withLimit(0),
            () -> VISITS.withLimit(10_001),
            () -> VISITS.withPatients(List.of("a b")),
            () -> config.withIndex("visits", "", "a"),
            () -> config.withIndex("none", ""),
            () -> config.withIndex("wide", "", "a", "b", "c", "d", "e"),
            () -> IntStream.range(0, 16).forEach(i -> config = config.withIndex("i" + i, "", "a")));
    calls.forEach(call -> assertThatIllegalArgumentException().isThrownBy(call::run));
  }

  private static Operation createVisit(String clinician, String startJson) {
    return Operation.create(
        "visit-1", Edit.createTextField("clinician", clinician), Field.of("start", startJson));
  }

  private void storeVisits(int patientCount) {
    pullEvents(
        IntStream.range(0, patientCount)
            .mapToObj(index -> createState("q" + index, 1, createVisit("a", "" + index)))
            .toArray(Event[]::new));
  }

  private void pullEvents(Event... events) {
    CompletableFuture<Void> sync = startSync();
    transport.getOpen(PULL).respond(createPage("c2", events));
    assertSucceeded(sync);
  }

  private List<String> listPatients(Query query) {
    return client.query(query).stream().map(QueryRow::patient).toList();
  }

  private Cancellable watchVisits() {
    Cancellable watch =
        client.watchQuery(
            VISITS,
            (rows, failure) -> {
              results.add(rows.stream().map(QueryRow::patient).toList());
              if (failure != null) {
                failures.add(failure);
              }
            });
    scheduler.advance(0);
    return watch;
  }
}
