package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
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

/**
 * Replays a release or a discard that was logged before feature level 3.
 *
 * <p>Every replica replays released logs with these rules, so they must not change.
 */
final class LegacyReview {
  private final ReviewApplier applier;
  private final PatientImage image;
  private final Hashes hashes;
  private final ReviewDecider decider;

  public LegacyReview(ReviewApplier applier, List<String> keys, Hashes hashes) {
    this.applier = applier;
    this.hashes = hashes;
    applier.copy().cancelDecisions();
    image = applier.copy().getImage();
    decider = new ReviewDecider(image, applier.copy().getKeyHorizonMillis(), keys);
  }

  /** Loads the pages of {@code image} that a decision on {@code keys} reads. */
  public static void loadPages(PatientImage image, List<String> keys) {
    Set<String> records = new LinkedHashSet<>();
    image.readHeldMutations(keys).forEach(held -> records.addAll(held.operations().listRecords()));
    image.loadRecords(records);
    ReviewDecider.loadKeys(image, keys);
  }

  public List<WriteOutcome> resolveWrite(Command.ResolveHeld command) {
    List<String> keys = List.of(command.key());
    if (command.release()) {
      return releaseWrites(
          new Command.ReleaseHeld(
              command.team(),
              command.patient(),
              keys,
              OnConflict.OVERWRITE,
              null,
              false,
              command.actor(),
              null));
    }
    decider.discardWrites(keys);
    return applyDecision(keys, false);
  }

  public List<WriteOutcome> releaseWrites(Command.ReleaseHeld command) {
    List<HeldMutation> releasable = new ArrayList<>();
    boolean isRefused =
        command.reviewedVersion() != null && command.reviewedVersion() > image.getVersion();
    for (String key : new LinkedHashSet<>(command.keys())) {
      HeldMutation held = image.readHeldMutations(List.of(key)).stream().findFirst().orElse(null);
      if (held == null) {
        isRefused |= !decider.hasOutcome(key, command.isCopy(), null);
      } else if ((held.write().reason() == Reason.KEY_EXPIRED) != command.isCopy()) {
        decider.setOutcome(
            key, new WriteOutcome.Decided(MutationResult.refused(held.write().reason())));
        isRefused = true;
      } else {
        List<Conflict> conflicts = findUnreviewedConflicts(held, command);
        decider.setOutcome(key, new WriteOutcome.Conflicting(image.getVersion(), conflicts));
        isRefused |= !conflicts.isEmpty();
        releasable.add(held);
      }
    }
    Long callId = command.callId();
    if (callId == null ? !isRefused : decider.admitCall(callId, releasable, isRefused)) {
      decider.addReleases(planReleases(releasable, command.onConflict(), command.isCopy()));
    }
    return applyDecision(command.keys(), command.isCopy());
  }

  private List<WriteOutcome> applyDecision(List<String> keys, boolean isCopy) {
    List<WriteOutcome> outcomes = decider.listOutcomes(keys, isCopy);
    applier.applySteps(decider.getSteps(), decider.countRemainingWrites(false));
    return outcomes;
  }

  private List<Conflict> findUnreviewedConflicts(HeldMutation held, Command.ReleaseHeld command) {
    Long seenVersion =
        command.onConflict() == OnConflict.REFUSE
            ? null
            : Objects.requireNonNullElse(command.reviewedVersion(), image.getVersion());
    return LegacyConflicts.findConflicts(image, held, seenVersion, hashes);
  }

  /**
   * Orders the writes, drops what must be kept, and turns updates of absent records into creates.
   */
  private List<ReviewStep.Release> planReleases(
      List<HeldMutation> writes, OnConflict onConflict, boolean isCopy) {
    writes.sort(Comparator.comparing(HeldMutation::write, HeldWrite.ARRIVAL_ORDER));
    Map<String, Boolean> isLive = new HashMap<>();
    List<ReviewStep.Release> releases = new ArrayList<>();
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
      Author author = isCopy ? new Author(applier.actor(), "") : held.write().author();
      releases.add(
          new ReviewStep.Release(
              held.write().key(), author, Operations.encode(operations), isCopy));
    }
    return releases;
  }
}
