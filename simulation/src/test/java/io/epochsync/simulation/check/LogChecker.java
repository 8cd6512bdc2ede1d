package io.epochsync.simulation.check;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.ContentRows;
import io.epochsync.core.patient.EncodedChange;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Checks that every replica, also after any restart, applies the same entry at each log index (I3,
 * I12) and gets the same results (I1).
 */
public final class LogChecker {
  private record Position(int partition, long index) {}

  private record AppliedEntry(byte[] payload, List<?> results) {}

  private record Export(HandoffKey key, long hash) {}

  private final Checkers checkers;
  private final Violations violations;
  private final WriteChecker writes;
  private final Statistics statistics;
  private final Map<Position, AppliedEntry> entries = new HashMap<>();
  private final Map<Position, Long> digests = new HashMap<>();
  private final Map<Position, List<?>> states = new HashMap<>();
  private final Map<Export, Map<Integer, ContentChunk>> splitExports = new HashMap<>();

  LogChecker(Checkers checkers) {
    this.checkers = checkers;
    violations = checkers.violations();
    writes = checkers.writes();
    statistics = checkers.statistics();
  }

  public void checkEntry(int node, int partition, long index, byte[] payload, List<?> results) {
    Position position = new Position(partition, index);
    AppliedEntry first = entries.putIfAbsent(position, new AppliedEntry(payload, results));
    if (first != null) {
      violations.require(
          Arrays.equals(first.payload, payload),
          "I3, I12: a committed entry was replaced on a node",
          position,
          node);
      violations.require(
          first.results.equals(results),
          "I1: replicas disagree on a result",
          position,
          first.results,
          results);
    } else if (payload.length > 0) {
      violations.scheduler().addToTrace(Arrays.hashCode(payload));
      statistics.countEvent("log entries");
      LogEntry entry = LogEntry.decode(payload);

      List<Command> commands = entry.commands();
      for (int commandIndex = 0; commandIndex < commands.size(); commandIndex++) {
        if (results.get(commandIndex) instanceof CommandResult.Written written) {
          writes.setCommandTime(entry.timeMillis());
          checkOutcomes(commands.get(commandIndex), written.outcomes());
        } else if (commands.get(commandIndex) instanceof Command.StageChunk stage) {
          recordChunk(stage.key(), stage.chunk());
        } else if (commands.get(commandIndex) instanceof Command.CancelHandoff) {
          statistics.countEvent("canceled handoffs");
        }
      }
    }
  }

  public void checkDigest(int node, int partition, long index, Long digest) {
    Position position = new Position(partition, index);
    Long first = digests.putIfAbsent(position, digest);
    if (first != null && digest != null) {
      statistics.countEvent("compared digests");
      violations.require(
          first.equals(digest), "I1: replicas have different digests", position, node);
    }
  }

  /** Compares what the digest omits: the directory, the held totals and the export's offset. */
  public void checkState(int node, int partition, Partition state) {
    List<?> content =
        List.of(
            state.getDirectory().streamPatientsAfter("").toList(),
            state.getDirectory().streamUsersAfter("").toList(),
            List.copyOf(state.getDirectory().getPurgeLedger().getUnerasedPurges()),
            state.getHeldListing().streamEntriesFrom(null, "").toList(),
            state.getExportLog().getHead());
    Position position = new Position(partition, state.getAppliedIndex());
    List<?> first = states.putIfAbsent(position, content);
    if (first != null) {
      statistics.countEvent("compared states");
      violations.require(
          first.equals(content),
          "I1: replicas have different states",
          position,
          node,
          first,
          content);
    }
  }

  /**
   * Returns the markers in handoffs of several chunks that can be joined from the pieces for which
   * {@code isStored} is true. A scan of single pieces misses those at a chunk's boundary.
   */
  public Set<String> findSplitMarkers(Predicate<byte[]> isStored) {
    Set<String> markers = new TreeSet<>();
    for (Map<Integer, ContentChunk> chunks : splitExports.values()) {
      ByteWriter rows = new ByteWriter();
      chunks.values().stream()
          .flatMap(chunk -> chunk.pieces().stream())
          .map(ContentRows.Piece::value)
          .forEach(value -> rows.writeRaw(isStored.test(value) ? value : new byte[1]));
      markers.addAll(MarkerScanner.findMarkers(rows.toByteArray()));
    }
    return markers;
  }

  private void recordChunk(HandoffKey key, ContentChunk chunk) {
    if (chunk == null) {
      statistics.countEvent("handoff chunks that were redacted");
    } else if (chunk.count() == 1) {
      statistics.countEvent("handoffs in one chunk");
    } else {
      statistics.countEvent(
          chunk.index() == 0 ? "handoffs in several chunks" : "later chunks of handoffs");
      splitExports
          .computeIfAbsent(new Export(key, chunk.exportHash()), _ -> new TreeMap<>())
          .put(chunk.index(), chunk);
    }
  }

  private void checkOutcomes(Command command, List<WriteOutcome> outcomes) {
    switch (command) {
      case Command.EncodedPush push -> {
        writes.setCommandTime(push.timeMillis());
        checkPush(push.authority(), decodeWrites(push), outcomes);
      }
      case Command.Push push ->
          checkPush(
              push.authority(), push.mutations().stream().map(LoggedWrite::new).toList(), outcomes);
      case Command.DecidedReview decided ->
          checkReview(decided.review(), decided.steps(), outcomes);
      case Command.Review review -> checkReview(review, List.of(), outcomes);
      default -> violations.require(false, "the model does not know a write command", command);
    }
  }

  private void checkReview(
      Command.Review review, List<ReviewStep> steps, List<WriteOutcome> outcomes) {
    if (outcomes.getFirst() instanceof WriteOutcome.Reroute) {
      statistics.countEvent("rerouted reviews");
    } else if (review.action() == Command.Review.Action.DISCARD) {
      for (int index = 0; index < outcomes.size(); index++) {
        checkDiscard(review.keys().get(index), outcomes.get(index));
      }
    } else {
      new ReleaseChecker(checkers, review, steps, outcomes).checkOutcomes();
    }
  }

  private static List<LoggedWrite> decodeWrites(Command.EncodedPush push) {
    List<LoggedWrite> logged = new ArrayList<>();
    EncodedChange change = new EncodedChange("", 0, 0, 0);
    for (DecidedWrites.Cursor write = push.writes().new Cursor(); write.next(); ) {
      logged.add(
          switch (write.getForm()) {
            case SKIP -> new LoggedWrite(Mutation.of("", write.decodePatient(), Operations.EMPTY));
            case HOLD, OTHER -> LoggedWrite.of(write.decodeWrite());
            case CHANGE -> {
              write.selectChange(change, 0);
              yield new LoggedWrite(
                  Mutation.of(
                      change.decodeEntry().key(),
                      write.decodePatient(),
                      change.decodeOperations()));
            }
          });
    }
    return logged;
  }

  private void checkPush(
      Authority authority, List<LoggedWrite> logged, List<WriteOutcome> outcomes) {
    if (authority instanceof Authority.AsImporter) {
      checkImport(logged.getFirst().mutation().patient(), outcomes.getFirst());
      return;
    }
    for (int index = 0; index < outcomes.size(); index++) {
      if (outcomes.get(index) instanceof WriteOutcome.Decided(MutationResult result)) {
        statistics.countEvent(
            "writes "
                + (result.duplicate()
                    ? "DUPLICATE"
                    : Objects.requireNonNullElse(result.reason(), result.status())));
        new PushChecker(checkers, logged.get(index), result).checkResult();
      }
    }
  }

  private void checkImport(String patient, WriteOutcome outcome) {
    if (outcome instanceof WriteOutcome.Decided(MutationResult result) && !result.duplicate()) {
      PatientHistory history = writes.getHistory(patient);
      boolean isFilled = result.reason() == null;
      statistics.countEvent(isFilled ? "imports that filled a patient" : "skipped imports");
      violations.require(
          isFilled
              ? !history.hasEverHadRecord(checkers.access().getPurgedRecords(patient))
              : history.hasEverHadRecord(Set.of())
                  || checkers.access().mayBeFullyPurged(patient, history.laterImport)
                  || checkers.access().getLifetime(patient).isRevokeStarted(),
          "I14: an import must fill exactly the patients that never had a record",
          patient,
          result);
      if (isFilled) {
        writes.recordVersion(
            patient, result.version(), PatientHistory.IMPORTER, history.laterImport);
      }
    }
  }

  private void checkDiscard(String key, WriteOutcome outcome) {
    WriteTrace write = writes.getTrace(key);
    if (write.isHeld()
        && outcome instanceof WriteOutcome.Decided(MutationResult result)
        && result.reason() == MutationResult.Reason.DISCARDED) {
      statistics.countEvent("discards");
      writes.recordDiscard(write);
    }
  }
}
