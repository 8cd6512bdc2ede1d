package io.epochsync.client;

import static io.epochsync.client.FixtureParser.JSON;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PurgeCheck;
import io.epochsync.client.store.ReplayState;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.store.WriteStateMachine;
import io.epochsync.client.store.WriteStateMachine.DeletionCause;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks each event in each state against the table that both clients share. */
final class WriteTransitionTest {
  private static final File TABLE_FILE = new File("../clients/fixtures/transitions/writes.json");
  private static final Map<String, MutationResult> RESULTS =
      Map.of(
          "applied", MutationResult.applied(4, false, List.of()),
          "held", MutationResult.refused(Reason.CONFLICT),
          "discarded", MutationResult.refused(Reason.DISCARDED),
          "rejected", MutationResult.refused(Reason.INVALID),
          "retry", MutationResult.refused(Reason.UNAVAILABLE));

  @ParameterizedTest
  @EnumSource
  void followsTheTable(WriteState state) throws IOException {
    JsonNode table = JSON.readTree(TABLE_FILE);
    LocalWrite write = createWrite(state);
    assertThat(write.getState()).isEqualTo(state);

    ObjectNode changes = JSON.createObjectNode();
    for (JsonNode event : table.get("events")) {
      String outcome = describeOutcome(write, event.asText());
      if (outcome != null) {
        changes.put(event.asText(), outcome);
      }
    }

    assertThat((Object) changes).isEqualTo(table.get("transitions").get(formatState(state)));
  }

  /** Returns null if {@code eventName} changes nothing. */
  private static String describeOutcome(LocalWrite write, String eventName) {
    if (eventName.startsWith("delete:")) {
      DeletionCause cause = DeletionCause.valueOf(eventName.split(":")[1].toUpperCase(Locale.ROOT));
      return WriteStateMachine.permitsDeletion(write, cause) ? "deleted" : null;
    }
    LocalWrite next = WriteStateMachine.applyEvent(write, parseEvent(eventName));
    return next.equals(write)
        ? null
        : formatState(next.getState())
            + List.of(" without text", " with less text", "").get(next.listRecords().size())
            + (next.replay().needsReview() ? " for review" : "");
  }

  private static WriteEvent parseEvent(String name) {
    String[] parts = name.split(":");
    return switch (parts[0]) {
      case "withdrawal" -> new WriteEvent.WithdrawalResponse(parts[1].equals("refused"));
      case "push" -> new WriteEvent.PushResponse(RESULTS.get(parts[1]), true);
      case "status" -> new WriteEvent.StatusResponse(RESULTS.get(parts[1]));
      case "retention" -> new WriteEvent.Retention(2);
      case "reopening" -> new WriteEvent.Reopening();
      case "replay" -> new WriteEvent.Replay();
      case "purge" ->
          new WriteEvent.RecordPurge(record -> parts[1].equals("all") || parts[1].equals(record));
      case "patientLoss" -> new WriteEvent.PatientLoss();
      default -> throw new IllegalArgumentException("unknown event " + name);
    };
  }

  private static LocalWrite createWrite(WriteState state) {
    Operations operations = Operations.of(Operation.create("chart"), Operation.create("visit"));
    boolean isRetained = state == WriteState.RETAINED;
    return new LocalWrite(
        1,
        new Mutation("key", "p1", operations, 3, "north", true, false).withAfter(List.of()),
        RESULTS.get(isRetained ? "applied" : formatState(state)),
        List.of(),
        false,
        isRetained ? ReplayState.INITIAL.markRetained(1) : ReplayState.INITIAL,
        PurgeCheck.NONE,
        state == WriteState.REPLACING ? "held-key" : null);
  }

  private static String formatState(WriteState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
