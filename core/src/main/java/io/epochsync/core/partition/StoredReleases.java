package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Converts the steps of a large release to {@link ReviewStep.ReleaseStored}, and back. */
public final class StoredReleases {
  /** Up to this size the log has the operations, so that a follower loads nothing. */
  private static final long MAX_LOGGED_BYTES = 4 << 20;

  private static final int MAX_SHARING_STEPS = 16;

  private StoredReleases() {}

  /** Returns whether applying {@code command} loads held writes that its log entry lacks. */
  public static boolean readsHeldWrites(Command command) {
    return command instanceof Command.DecidedReview decided && !listKeys(decided.steps()).isEmpty();
  }

  /** Returns whether {@code command} needs an entry of its own, for {@link PartialReview}. */
  public static boolean needsOwnEntry(Command command) {
    return command instanceof Command.DecidedReview decided
        && (decided.steps().size() > MAX_SHARING_STEPS || readsHeldWrites(command));
  }

  /** Returns the form in which a leader logs {@code steps}, whose writes are loaded. */
  static List<ReviewStep> compactSteps(PatientImage image, List<ReviewStep> steps) {
    if (countBytes(steps) <= MAX_LOGGED_BYTES) {
      return steps;
    }
    return steps.stream()
        .map(
            step -> step instanceof ReviewStep.Release release ? compactStep(image, release) : step)
        .toList();
  }

  /** Returns the keys of the writes that {@link #expandSteps} reads. */
  static List<String> listKeys(List<ReviewStep> steps) {
    return steps.stream()
        .filter(step -> step instanceof ReviewStep.ReleaseStored)
        .map(ReviewStep::key)
        .toList();
  }

  /**
   * Reverses {@link #compactSteps} for a review of {@code actor}, and passes each step to {@code
   * applier}. It retains no write after its step.
   */
  static void expandSteps(
      PatientCopy home, List<ReviewStep> steps, String actor, Consumer<ReviewStep> applier) {
    List<String> keys = listKeys(steps);
    Queue<HeldMutation> writes = new ArrayDeque<>();
    if (!keys.isEmpty()) {
      writes.addAll(home.getImage().readHeldMutations(keys));
      home.releaseImage();
    }
    for (ReviewStep step : steps) {
      applier.accept(
          step instanceof ReviewStep.ReleaseStored stored
              ? expandStep(stored, writes.remove(), actor)
              : step);
    }
  }

  /** Returns the size of the writes that {@code steps} release. */
  static long countBytes(List<ReviewStep> steps) {
    return steps.stream().mapToLong(StoredReleases::countStepBytes).sum();
  }

  /** Returns the size of the write that {@code step} releases in {@code home}. It can miss. */
  static long countWriteBytes(PatientCopy home, ReviewStep step) {
    HeldMutation held =
        step instanceof ReviewStep.ReleaseStored
            ? home.getImage().getLedger().findHeldMutation(step.key())
            : null;
    return held == null ? countStepBytes(step) : held.write().byteCount();
  }

  private static long countStepBytes(ReviewStep step) {
    return step instanceof ReviewStep.Release release
        ? release.key().length()
            + release.author().user().length()
            + release.operations().getByteCount()
        : 0;
  }

  private static ReviewStep compactStep(PatientImage image, ReviewStep.Release release) {
    OperationScanner held =
        image.readHeldMutations(List.of(release.key())).getFirst().operations().scan();
    OperationScanner applied = release.operations().scan();
    BitSet recreations = new BitSet();
    for (int index = 0; held.nextOperation() && applied.nextOperation(); index++) {
      recreations.set(index, held.getKind() != applied.getKind());
    }
    return new ReviewStep.ReleaseStored(release.key(), release.isCopy(), recreations.toByteArray());
  }

  private static ReviewStep expandStep(
      ReviewStep.ReleaseStored stored, HeldMutation held, String actor) {
    BitSet recreations = BitSet.valueOf(stored.recreations());
    List<Operation> operations = new ArrayList<>();
    for (Operation operation : held.operations().decode()) {
      operations.add(
          recreations.get(operations.size())
              ? new Operation(
                  Operation.Kind.CREATE, operation.record(), operation.set(), operation.unset())
              : operation);
    }
    return ReviewDecider.createRelease(held, Operations.encode(operations), stored.isCopy(), actor);
  }
}
