package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.LegacyConflicts;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Replays a release or a discard that was logged before feature level 3. It must not change. */
record LegacyHeldDecision(
    HeldDecision decision, PatientCopy copy, PatientImage image, Hashes hashes) {
  /** Loads the pages of {@code image} that a decision on {@code keys} reads. */
  static void loadPages(PatientImage image, List<String> keys) {
    Set<String> records = new LinkedHashSet<>();
    for (String key : keys) {
      HeldMutation held = image.getLedger().findHeldMutation(key);
      if (held != null) {
        records.addAll(held.operations().listRecords());
      }
    }
    image.loadRecords(records);
    HeldDecision.loadKeys(image, keys);
  }

  WriteOutcome resolveWrite(Command.ResolveHeld command) {
    if (command.release()) {
      return releaseWrites(
              new Command.ReleaseHeld(
                  command.team(),
                  command.patient(),
                  List.of(command.key()),
                  OnConflict.OVERWRITE,
                  null,
                  false,
                  command.actor(),
                  null))
          .getFirst();
    }
    HeldMutation held = image.getLedger().findHeldMutation(command.key());
    if (held != null) {
      decision.dropWrite(held.write(), false);
    }
    return decision.findEarlierDecision(command.key(), false);
  }

  List<WriteOutcome> releaseWrites(Command.ReleaseHeld command) {
    Map<String, WriteOutcome> outcomes = new HashMap<>();
    List<HeldMutation> releasable = new ArrayList<>();
    boolean isRefused =
        command.reviewedVersion() != null && command.reviewedVersion() > copy.getVersion();
    for (String key : new LinkedHashSet<>(command.keys())) {
      HeldMutation held = image.getLedger().findHeldMutation(key);
      if (held == null) {
        WriteOutcome earlier = decision.findEarlierDecision(key, command.isCopy());
        outcomes.put(key, earlier);
        isRefused |=
            !(earlier instanceof WriteOutcome.Decided decided && decided.result().reason() == null);
      } else if ((held.write().reason() == Reason.KEY_EXPIRED) != command.isCopy()) {
        outcomes.put(key, new WriteOutcome.Decided(MutationResult.refused(held.write().reason())));
        isRefused = true;
      } else {
        List<Conflict> conflicts = findUnreviewedConflicts(held, command);
        outcomes.put(key, new WriteOutcome.Conflicting(copy.getVersion(), conflicts));
        isRefused |= !conflicts.isEmpty();
        releasable.add(held);
      }
    }
    Long callId = command.callId();
    if (callId == null ? !isRefused : decision.admitCall(callId, releasable, isRefused)) {
      decision.applyReleases(
          planReleases(releasable, command.onConflict(), command.isCopy()), outcomes);
    }
    return command.keys().stream().map(key -> Objects.requireNonNull(outcomes.get(key))).toList();
  }

  private List<Conflict> findUnreviewedConflicts(HeldMutation held, Command.ReleaseHeld command) {
    Long seenVersion =
        command.onConflict() == OnConflict.REFUSE
            ? null
            : Objects.requireNonNullElse(command.reviewedVersion(), copy.getVersion());
    return LegacyConflicts.findConflicts(image, held, seenVersion, hashes);
  }

  /**
   * Orders the writes, drops what must be kept, and turns updates of absent records into creates.
   */
  private List<HeldDecision.Release> planReleases(
      List<HeldMutation> writes, OnConflict onConflict, boolean isCopy) {
    writes.sort(Comparator.comparing(HeldMutation::write, HeldWrite.ARRIVAL_ORDER));
    Map<String, Boolean> isLive = new HashMap<>();
    List<HeldDecision.Release> releases = new ArrayList<>();
    for (HeldMutation held : writes) {
      Set<Conflict> kept =
          new HashSet<>(
              onConflict == OnConflict.KEEP
                  ? LegacyConflicts.findConflicts(image, held, null, hashes)
                  : List.of());
      List<Operation> operations = new ArrayList<>();
      for (Operation operation : held.operations().decode()) {
        String record = operation.record();
        if (!kept.contains(new Conflict(record, null))) {
          boolean recreates =
              operation.kind() == Operation.Kind.UPDATE
                  && !isLive.getOrDefault(record, image.getStatus(record) == RecordStatus.LIVE);
          operations.add(
              new Operation(
                  recreates ? Operation.Kind.CREATE : operation.kind(),
                  record,
                  operation.set().stream()
                      .filter(field -> !kept.contains(new Conflict(record, field.name())))
                      .toList(),
                  operation.unset().stream()
                      .filter(name -> !kept.contains(new Conflict(record, name)))
                      .toList()));
          isLive.put(record, operation.kind() != Operation.Kind.DELETE);
        }
      }
      releases.add(new HeldDecision.Release(held.write(), Operations.encode(operations), isCopy));
    }
    return releases;
  }
}
