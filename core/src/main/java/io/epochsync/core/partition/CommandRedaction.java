package io.epochsync.core.partition;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes from a command the record data that applying it cannot need, before a leader proposes it.
 * Tablets and imports repeat writes long after a purge, and the log must not receive those values
 * again. A redacted command is safe whatever is applied before it.
 */
public final class CommandRedaction {
  private CommandRedaction() {}

  /** Leaves a push as it is, because {@link PushDecider} redacts it. */
  public static Command redactCommand(Partition state, Command command) {
    return switch (command) {
      case Command.Deliver deliver ->
          redactDelivery(state.getAppliedSequence(deliver.source()), deliver);
      case Command.StageChunk stage
          when state.incomingHandoffs.findAnnouncement(stage.key()) == null ->
          new Command.StageChunk(stage.key(), null);
      case Command.Restore _ when state.restoreApplier.hasEnded() -> new Command.Restore(List.of());
      case Command.SubmitCall call ->
          new Command.SubmitCall(
              (Command.Submit) redactCommand(state, call.submit()), call.retentionMillis());
      // A directory never forgets a patient, and creating a known one changes nothing.
      case Command.Submit(
              Target target,
              AccessRequest(long id, String actor, AccessOperation.CreatePatient creation))
          when state.getDirectory().findPatient(target.id()) != null ->
          new Command.Submit(
              target,
              new AccessRequest(
                  id, actor, new AccessOperation.CreatePatient(creation.teams(), new byte[0])));
      default -> command;
    };
  }

  /** A delayed copy of a delivery can arrive after a sweep has erased the original. */
  private static Command redactDelivery(long appliedSequence, Command.Deliver deliver) {
    List<byte[]> fragments = deliver.fragments();
    int appliedCount =
        Math.clamp(appliedSequence + 1 - deliver.firstSequence(), 0, fragments.size());
    return appliedCount == 0
        ? deliver
        : new Command.Deliver(
            deliver.source(),
            deliver.firstSequence() + appliedCount,
            fragments.subList(appliedCount, fragments.size()));
  }

  /** {@code copies} has the team's copy of each mutation's patient, or null. */
  static Command.Push redactPush(Command.Push push, @Nullable PatientCopy[] copies) {
    List<Mutation> redacted = null;

    for (int index = 0; index < push.mutations().size(); index++) {
      Mutation mutation = push.mutations().get(index);
      Operations replacement = findReplacement(copies[index], mutation, push.authority());
      if (replacement != null) {
        redacted = redacted == null ? new ArrayList<>(push.mutations()) : redacted;
        redacted.set(index, mutation.withOperations(replacement));
      }
    }
    return redacted == null
        ? push
        : new Command.Push(push.team(), push.author(), push.authority(), redacted);
  }

  /**
   * The log has the operations only of what a home decides, which needs only the IDs of purged
   * records.
   */
  private static @Nullable Operations findReplacement(
      @Nullable PatientCopy copy, Mutation mutation, Authority authority) {
    if (copy == null || copy.getRole() != PatientCopy.Role.HOME) {
      return null;
    }
    // The home will refuse this import, whatever its operations are.
    if (authority instanceof Authority.AsImporter
        && copy.getView().getIndex().hasRecords()
        && copy.getView().findOutcome(PackedKey.of(mutation.key())) == null) {
      return Operations.of(Operation.delete(mutation.key()));
    }
    Operations operations = mutation.operations();
    boolean isPurgedWrite =
        !copy.getPurgedRecords().isEmpty()
            && copy.getPurgedRecords().contains(HeldWrite.createPurgeId(mutation.key()));
    Set<String> purgedRecords =
        isPurgedWrite ? Set.copyOf(operations.listRecords()) : copy.findPurgedRecords(operations);
    if (purgedRecords.isEmpty()) {
      return null;
    }
    // An import leaves out the purged records, whereas a push that names one is held.
    Operations remaining = operations.excludeRecords(purgedRecords);
    return authority instanceof Authority.AsImporter && !remaining.isEmpty()
        ? remaining
        : Operations.encode(
            operations.decode().stream()
                .map(
                    operation ->
                        purgedRecords.contains(operation.record())
                            ? Operation.delete(operation.record())
                            : operation)
                .toList());
  }
}
