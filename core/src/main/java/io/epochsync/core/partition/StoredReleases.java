package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.model.Author;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The steps of a release that take their operations from the held writes. */
public final class StoredReleases {
  /** Stands for the device of a released write, whose own device has not seen it in the chart. */
  private static final String RELEASE_DEVICE = "~";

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

  /**
   * Returns the form in which a leader logs {@code plan}. A small release has its operations, so
   * that a follower loads nothing.
   */
  static List<ReviewStep> createSteps(ReleasePlan plan, String actor, ContentSizes sizes) {
    boolean isSmall = countBytes(plan) <= sizes.getMaxLoggedReleaseBytes();
    List<ReviewStep> steps = new ArrayList<>();
    for (ReleasePlan.Step step : plan.getSteps()) {
      var stored =
          new ReviewStep.ReleaseStored(
              step.getKey(), step.isCopy(), step.recreations().toByteArray());
      steps.add(
          isSmall
              ? expandStep(stored, step.held().write(), plan.readOperations(step), actor)
              : stored);
    }
    return steps;
  }

  /** Returns the keys of the writes that {@link #expandSteps} reads. */
  static List<String> listKeys(List<ReviewStep> steps) {
    return steps.stream()
        .filter(step -> step instanceof ReviewStep.ReleaseStored)
        .map(ReviewStep::key)
        .toList();
  }

  /**
   * Passes each step of a review of {@code actor} to {@code applier}, with its operations. It
   * retains no write after its step.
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
      if (step instanceof ReviewStep.ReleaseStored stored) {
        HeldMutation held = writes.remove();
        applier.accept(expandStep(stored, held.write(), held.operations(), actor));
      } else {
        applier.accept(step);
      }
    }
  }

  /** Returns the size of the writes that {@code plan} releases. */
  static long countBytes(ReleasePlan plan) {
    return plan.getSteps().stream()
        .map(step -> step.held().write())
        .mapToLong(
            write ->
                (long) write.key().length() + write.author().user().length() + write.byteCount())
        .sum();
  }

  /** Returns the size of the write that {@code step} releases in {@code home}. It can miss. */
  static long countWriteBytes(PatientCopy home, ReviewStep step) {
    if (step instanceof ReviewStep.Release release) {
      return release.operations().getByteCount();
    }
    HeldMutation held =
        step instanceof ReviewStep.ReleaseStored
            ? home.getImage().getLedger().findHeldMutation(step.key())
            : null;
    return held == null ? 0 : held.write().byteCount();
  }

  private static ReviewStep expandStep(
      ReviewStep.ReleaseStored stored, HeldWrite write, Operations held, String actor) {
    BitSet recreations = BitSet.valueOf(stored.recreations());
    List<Operation> operations = new ArrayList<>();
    for (Operation operation : held.decode()) {
      operations.add(
          recreations.get(operations.size())
              ? new Operation(
                  Operation.Kind.CREATE, operation.record(), operation.set(), operation.unset())
              : operation);
    }
    Author author =
        stored.isCopy() ? new Author(actor, "") : new Author(write.author().user(), RELEASE_DEVICE);
    return new ReviewStep.Release(
        write.key(), author, Operations.encode(operations), stored.isCopy());
  }
}
