package io.epochsync.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.ClientConfig;
import io.epochsync.client.ClientRuntime;
import io.epochsync.client.PatientView;
import io.epochsync.client.SyncClient;
import io.epochsync.client.store.Storage;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.core.model.Author;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The writes of the tests of restores, which are checked without the log. Each creates a note,
 * which records the dose on its author's screen if the write replaces that dose.
 */
public final class NoteWriter {
  private static final String CHART = "chart";
  private static final String FIRST_DOSE = "0";
  public static final Operations NEW_CHART =
      Operations.of(Operation.create(CHART, Field.of("dose", FIRST_DOSE)));

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final List<Note> notes = new ArrayList<>();
  private boolean isLinkFaulty = true;

  /** {@code name} is the ID of its record, and the name of the marker in that. */
  public record Note(
      String name, String key, String patient, SyncClient client, boolean replacesDose) {}

  public NoteWriter(SimulatedCluster cluster, Choices choices) {
    this.cluster = cluster;
    this.choices = choices;
  }

  /** Opens a Java client, whose link is faulty until {@link #repairLinks}. */
  public SyncClient openClient(Author author, Storage storage) {
    TabletRuntime runtime =
        new TabletRuntime(cluster, author, choices, () -> isLinkFaulty, 0, () -> {});
    List<String> urls = cluster.getNodes().stream().map(SimulatedNode::getClientUrl).toList();
    return SyncClient.open(
        ClientConfig.of(urls, () -> "token"),
        storage,
        new ClientRuntime(runtime, runtime, new Random(choices.random().nextLong())));
  }

  public void repairLinks() {
    isLinkFaulty = false;
  }

  public void writeNote(SyncClient client, PatientView view) {
    String name = Integer.toString(notes.size() + 1);
    Field text = MarkerScanner.createMarkedField(name);
    boolean replacesDose = choices.drawBoolean(0.5);
    String key =
        client.write(
            replacesDose
                ? view.createEdit(
                    Operation.create(
                        name, text, Field.of("replaces", view.records().get(CHART).get("dose"))),
                    Operation.update(CHART, Field.of("dose", name)))
                : view.createEdit(Operation.create(name, text)));
    notes.add(new Note(name, key, view.patient(), client, replacesDose));
  }

  public List<Note> listNotes(String patient) {
    return notes.stream().filter(note -> note.patient.equals(patient)).toList();
  }

  public static CompletableFuture<Set<String>> listHeldKeys(Administrator administrator) {
    var filter = new HeldWriteService.Filter(null, null, null, false, null, null);
    return administrator
        .repeatCall(
            "list held writes",
            process ->
                process.getHeldWriteService().listHeldWrites(filter, null, null, 1000, false),
            listing -> assertThat(listing.next()).as("the next page of held writes").isNull())
        .thenApply(
            listing ->
                listing.items().stream()
                    .map(HeldWriteService.HeldSummary::key)
                    .collect(Collectors.toSet()));
  }

  /** Each dose must have replaced the one that its author saw, so all lead back to the first. */
  public static void checkDoses(PatientView view) {
    Map<String, Map<String, String>> doses = new HashMap<>(view.records());
    doses.values().removeIf(fields -> !fields.containsKey("replaces"));
    for (String dose = view.records().get(CHART).get("dose");
        !dose.equals(FIRST_DOSE);
        dose = doses.remove(dose).get("replaces")) {
      assertThat(doses).as("doses of %s", view.patient()).containsKey(dose);
    }
    assertThat(doses).as("doses of %s that were replaced unseen", view.patient()).isEmpty();
  }
}
