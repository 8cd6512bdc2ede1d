package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.CachedStore;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the releases that exceed one range of a {@link ReleaseInput} on a worker. It keeps the
 * last decision, so that the repeat of a call whose deadline has passed meanwhile needs no new
 * plan. Owned by the state thread.
 */
final class LargeReleases {
  private final PartitionConfig config;
  private final CachedStore store;
  private @Nullable Decision lastDecision;

  /** What a decision depends on, apart from the content's entries and the ID of the call. */
  private record Request(
      long contentId,
      Command.Review.Action action,
      List<String> keys,
      @Nullable Long reviewedVersion,
      String actor) {}

  /**
   * The {@code result} for {@code callId} after {@code entryCount} entries.
   *
   * @param refusedCallIds the calls that any held write has refused before
   */
  private record Decision(
      Request request,
      long entryCount,
      long callId,
      Set<Long> refusedCallIds,
      ReviewDecider.Result result) {
    boolean holdsForCall(long otherId) {
      return otherId == callId
          || (!refusedCallIds.contains(callId) && !refusedCallIds.contains(otherId));
    }

    ReviewDecider.Result createResult(long otherId) {
      List<ReviewStep> steps =
          result.steps().stream()
              .map(
                  step ->
                      step instanceof ReviewStep.Refuse
                          ? new ReviewStep.Refuse(step.key(), otherId)
                          : step)
              .toList();
      return new ReviewDecider.Result(
          steps, result.held(), result.outcomes(), result.releasedBytes());
    }
  }

  LargeReleases(PartitionConfig config, CachedStore store) {
    this.config = config;
    this.store = store;
  }

  /** It can miss. A large ledger is not loaded to find out, because the worker loads it again. */
  boolean isLarge(PatientCopy home, Command.Review review) {
    if (review.action() == Command.Review.Action.DISCARD
        || review.action() == Command.Review.Action.WITHDRAW) {
      return false;
    }
    if (home.getHeldBytes() > config.contentSizes().getMaxPlanBytes()) {
      return true;
    }
    PatientImage image = home.getDecidedImage();
    List<HeldMutation> writes = new HeldGroups(image).listGroups(review.keys());
    return new ReleaseInput(image, writes, config.hashes()).isLarge();
  }

  /** Misses until a worker has decided on the current content, so each write repeats that work. */
  ReviewDecider.Result decideRelease(PatientCopy home, Command.Review review) {
    Request request =
        new Request(
            home.getContentId(),
            review.action(),
            review.keys(),
            review.reviewedVersion(),
            review.actor());
    long keyHorizonMillis = home.getKeyHorizonMillis();
    while (lastDecision == null
        || !lastDecision.request.equals(request)
        || lastDecision.entryCount != home.getDecidedEntryCount()
        || !lastDecision.holdsForCall(review.callId())) {
      store.handleMiss(
          home.createImageRead(
              request,
              ReleasePlan.estimateBytes(home, config.contentSizes()),
              image -> createDecision(request, review, image, keyHorizonMillis),
              decision -> lastDecision = decision));
    }
    return lastDecision.createResult(review.callId());
  }

  /** Drops the last decision if a review of {@code home} has made it outdated. */
  void discardDecision(PatientCopy home) {
    if (lastDecision != null && lastDecision.request.contentId == home.getContentId()) {
      lastDecision = null;
    }
  }

  /** Runs on a worker. */
  private Decision createDecision(
      Request request, Command.Review review, PatientImage image, long keyHorizonMillis) {
    return new Decision(
        request,
        image.getEntryCount(),
        review.callId(),
        image.getLedger().getHeldMutations().stream()
            .flatMap(held -> held.refusedCallIds().stream())
            .collect(Collectors.toSet()),
        new ReviewDecider(image, keyHorizonMillis, review.keys())
            .decideKeys(review, /* isPermitted= */ true, config.hashes()));
  }
}
