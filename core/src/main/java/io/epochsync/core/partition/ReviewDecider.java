package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides one review of a patient's held writes. It stores nothing, and every method can miss. */
public final class ReviewDecider {
  /** A refusal lists this many conflicts or missing keys, so that it fits a log entry. */
  private static final int MAX_LISTED_CAUSES = 1000;

  private static final int MAX_LOGGED_KEY_COUNT = 10_000;

  private final PatientImage image;
  private final long keyHorizonMillis;
  private final List<ReviewStep> steps = new ArrayList<>();
  private final Map<String, WriteOutcome> outcomes = new HashMap<>();

  private long releasedBytes;

  /**
   * What a review does.
   *
   * @param releasedBytes the size of the writes that it applies
   */
  record Result(
      List<ReviewStep> steps, HeldTotals held, List<WriteOutcome> outcomes, long releasedBytes) {}

  public ReviewDecider(PatientImage image, long keyHorizonMillis, List<String> keys) {
    this.image = image;
    this.keyHorizonMillis = keyHorizonMillis;
    loadKeys(image, keys);
  }

  /** Loads the pages of {@code keys} and of their copies. */
  public static void loadKeys(PatientImage image, List<String> keys) {
    image.loadKeys(keys.stream().flatMap(key -> Stream.of(key, createCopyKey(key))).toList());
  }

  /** Returns what a leader proposes, or {@code review} itself if it must be routed again. */
  static Command decideReview(Partition partition, Command.Review review, Reservation reservation) {
    PatientCopy home = partition.findCopy(review.team(), review.patient());
    if (home == null || home.getRole() != PatientCopy.Role.HOME || partition.hasFullOutbox(home)) {
      return review;
    }
    List<String> reviewerTeams = review.reviewerTeams();
    boolean isPermitted =
        reviewerTeams == null
            || !Collections.disjoint(
                reviewerTeams,
                partition.getHeldListing().listReviewTeams(review.patient(), home.getAssignment()));
    Result result =
        isPermitted && partition.largeReleases.isLarge(home, review)
            ? partition.largeReleases.decideRelease(home, review)
            : new ReviewDecider(home.getDecidedImage(), home.getKeyHorizonMillis(), review.keys())
                .decideKeys(review, isPermitted, partition.getHashes());
    // Nothing can miss from here on, so a repeated attempt adds the copies once.
    reservation.addFanOut(home.getMirrors(), result.releasedBytes);
    return new Command.DecidedReview(
        omitManyKeys(review),
        partition.createPrecondition(home),
        home.getAssignment().epoch(),
        result.steps,
        result.held,
        result.outcomes);
  }

  Result decideKeys(Command.Review review, boolean isPermitted, Hashes hashes) {
    if (isPermitted) {
      switch (review.action()) {
        case RELEASE, COPY, RELEASE_WITHOUT_CONFLICTS, COPY_WITHOUT_CONFLICTS ->
            releaseGroups(review, hashes);
        case DISCARD -> discardUncopiedWrites(review.keys());
        case WITHDRAW -> withdrawWrites(review.keys(), review.actor());
      }
    } else if (review.action() == Command.Review.Action.WITHDRAW
        || review.keys().stream().anyMatch(this::isUndecided)) {
      // The repeat of a reviewer's call gets its results, if all its writes are decided.
      review.keys().forEach(key -> setOutcome(key, new WriteOutcome.NotHeld()));
    }
    return new Result(
        steps,
        countRemainingWrites(true),
        listOutcomes(review.keys(), review.action().isCopy()),
        releasedBytes);
  }

  /** The steps have the keys too, and applying the review needs only their number. */
  private static Command.Review omitManyKeys(Command.Review review) {
    int keyCount = review.keys().size();
    return new Command.Review(
        review.team(),
        review.patient(),
        review.action(),
        keyCount > MAX_LOGGED_KEY_COUNT ? Collections.nCopies(keyCount, "") : review.keys(),
        review.reviewedVersion(),
        review.actor(),
        review.reviewerTeams(),
        review.callId());
  }

  static String createCopyKey(String key) {
    return HeldWrite.COPY_KEY_PREFIX + key;
  }

  public List<ReviewStep> getSteps() {
    return steps;
  }

  public void setOutcome(String key, WriteOutcome outcome) {
    outcomes.put(key, outcome);
  }

  public List<WriteOutcome> listOutcomes(List<String> keys, boolean isCopy) {
    return keys.stream()
        .map(key -> outcomes.computeIfAbsent(key, _ -> describeWrite(key, isCopy)))
        .toList();
  }

  /** Returns the totals after the steps. Before feature level 3, a discard kept nothing. */
  public HeldTotals countRemainingWrites(boolean keepsDiscarded) {
    Map<String, ReviewStep> stepsByKey = new HashMap<>();
    steps.forEach(step -> stepsByKey.put(step.key(), step));
    List<HeldWrite> writes = new ArrayList<>();
    for (HeldMutation held : image.getLedger().getHeldMutations()) {
      ReviewStep step = stepsByKey.get(held.write().key());
      if (step == null || step instanceof ReviewStep.Refuse) {
        writes.add(held.write());
      } else if (keepsDiscarded
          && (step instanceof ReviewStep.Discard
              || (step instanceof ReviewStep.Release release && release.isCopy())
              || (step instanceof ReviewStep.ReleaseStored stored && stored.isCopy()))) {
        writes.add(held.write().markDiscarded());
      }
    }
    return HeldTotals.of(writes);
  }

  /** Discards all of {@code keys}, or none if one is neither held nor discarded. */
  public void discardWrites(List<String> keys) {
    if (keys.stream()
        .allMatch(key -> isUndecided(key) || hasOutcome(key, false, Reason.DISCARDED))) {
      for (String key : new LinkedHashSet<>(keys)) {
        if (isUndecided(key)) {
          steps.add(new ReviewStep.Discard(key));
          setOutcome(key, new WriteOutcome.Decided(MutationResult.refused(Reason.DISCARDED)));
        }
      }
    }
  }

  /**
   * Returns whether the call may release {@code writes}, and otherwise records its refusal in them.
   * A conflict can disappear before a delayed attempt of a refused call arrives.
   */
  public boolean admitCall(long callId, List<HeldMutation> writes, boolean isRefused) {
    if (!isRefused && writes.stream().noneMatch(held -> held.refusedCallIds().contains(callId))) {
      return true;
    }
    for (HeldMutation held : writes) {
      if (!held.refusedCallIds().contains(callId)) {
        steps.add(new ReviewStep.Refuse(held.write().key(), callId));
      }
    }
    return false;
  }

  /** Adds all of {@code releases} to the steps, or none if they exceed a size limit. */
  public void addReleases(List<ReviewStep.Release> releases) {
    addReleases(
        releases,
        image.findExceededLimit(
            Operations.encode(
                releases.stream()
                    .flatMap(release -> release.operations().decode().stream())
                    .toList())));
  }

  private void addReleases(List<? extends ReviewStep> releases, @Nullable String exceededLimit) {
    long version = image.getVersion();
    for (ReviewStep release : releases) {
      setOutcome(
          release.key(),
          new WriteOutcome.Decided(
              exceededLimit == null
                  ? MutationResult.applied(++version, false, List.of())
                  : MutationResult.refused(Reason.TOO_LARGE, exceededLimit)));
    }
    if (exceededLimit == null) {
      steps.addAll(releases);
    }
  }

  /**
   * Returns whether an earlier review has decided {@code key} with {@code reason}, which is null
   * for a release.
   */
  public boolean hasOutcome(String key, boolean isCopy, @Nullable Reason reason) {
    return findEarlierDecision(key, isCopy) instanceof WriteOutcome.Decided decided
        && decided.result().reason() == reason;
  }

  private void withdrawWrites(List<String> keys, String user) {
    for (String key : keys) {
      HeldMutation held = image.getLedger().findHeldMutation(key);
      if (held != null && !held.write().author().user().equals(user)) {
        setOutcome(key, new WriteOutcome.NotHeld());
      }
    }
    if (outcomes.isEmpty()) {
      discardUncopiedWrites(keys);
    }
  }

  /** A copied write is stored as discarded, but it is in the chart like a released one. */
  private void discardUncopiedWrites(List<String> keys) {
    for (String key : keys) {
      if (!isUndecided(key) && hasOutcome(key, true, null)) {
        setOutcome(key, findEarlierDecision(key, true));
      }
    }
    if (outcomes.isEmpty()) {
      discardWrites(keys);
    }
  }

  private void releaseGroups(Command.Review review, Hashes hashes) {
    boolean isCopy = review.action().isCopy();
    List<HeldMutation> writes = new HeldGroups(image).listGroups(review.keys());
    Set<String> keys = new HashSet<>(review.keys());
    List<String> missingKeys =
        writes.stream()
            .map(held -> held.write().key())
            .filter(key -> !keys.contains(key))
            .limit(MAX_LISTED_CAUSES)
            .toList();
    ReleasePlan plan = null;
    if (!missingKeys.isEmpty()) {
      setOutcome(review.keys().getFirst(), new WriteOutcome.Incomplete(missingKeys));
    } else {
      plan =
          new ReleasePlan(
              image, new ReleaseInput(image, writes, hashes), review.reviewedVersion(), hashes);
      addRefusals(plan.getSteps(), review);
    }
    boolean isRefused =
        !outcomes.isEmpty()
            || isReviewOutdated(review.reviewedVersion(), writes)
            || !keys.stream().allMatch(key -> isUndecided(key) || hasOutcome(key, isCopy, null));
    List<HeldMutation> namedWrites =
        writes.stream().filter(held -> keys.contains(held.write().key())).toList();
    if (admitCall(review.callId(), namedWrites, isRefused) && plan != null && !writes.isEmpty()) {
      String exceededLimit = plan.findExceededLimit();
      addReleases(
          StoredReleases.createSteps(plan, review.actor(), image.getSizes()), exceededLimit);
      releasedBytes = exceededLimit == null ? StoredReleases.countBytes(plan) : 0;
    }
  }

  /**
   * A purge leaves no version in the writes from which it removes operations, so for those any
   * version after {@code reviewedVersion} counts as that purge.
   */
  private boolean isReviewOutdated(@Nullable Long reviewedVersion, List<HeldMutation> writes) {
    if (reviewedVersion == null || reviewedVersion == image.getVersion()) {
      return false;
    }
    return reviewedVersion > image.getVersion()
        || writes.stream()
            .map(held -> image.findOutcome(held.write().key(), keyHorizonMillis))
            .anyMatch(outcome -> outcome != null && outcome.contentHash() == 0);
  }

  /** Sets the outcomes of the keys that prevent the release. */
  private void addRefusals(List<ReleasePlan.Step> plan, Command.Review review) {
    boolean isCopy = review.action().isCopy();
    boolean needsCopy = plan.stream().anyMatch(ReleasePlan.Step::isCopy);
    int remainingCount = MAX_LISTED_CAUSES;
    for (ReleasePlan.Step step : plan) {
      List<Conflict> conflicts =
          listBlockingConflicts(step, review).stream().limit(remainingCount).toList();
      remainingCount -= conflicts.size();
      if (needsCopy != isCopy && step.isCopy() == needsCopy) {
        setOutcome(
            step.getKey(),
            new WriteOutcome.Decided(
                MutationResult.refused(
                    step.held().write().reason(),
                    needsCopy ? "copy or discard it" : "release or discard it")));
      } else if (!conflicts.isEmpty()) {
        setOutcome(step.getKey(), new WriteOutcome.Conflicting(image.getVersion(), conflicts));
      }
    }
  }

  /** Any other change of a record since the review is a conflict of the whole record. */
  private List<Conflict> listBlockingConflicts(ReleasePlan.Step step, Command.Review review) {
    List<Conflict> conflicts = new ArrayList<>();
    Set<String> reportedRecords = new HashSet<>();
    for (ConflictFinder.Finding finding : step.conflicts()) {
      if (!isOverwritten(finding, review)) {
        conflicts.add(finding.conflict());
        reportedRecords.add(finding.conflict().record());
      }
    }
    for (String record : step.changedRecords()) {
      if (reportedRecords.add(record)) {
        conflicts.add(new Conflict(record, null));
      }
    }
    return conflicts;
  }

  /** A version above the patient's is that of an earlier write of the same release. */
  private boolean isOverwritten(ConflictFinder.Finding finding, Command.Review review) {
    return review.overwritesConflicts()
        && (finding.version() <= Objects.requireNonNull(review.reviewedVersion())
            || finding.version() > image.getVersion());
  }

  private boolean isUndecided(String key) {
    HeldMutation held = image.getLedger().findHeldMutation(key);
    return held != null && held.discard() == null;
  }

  private WriteOutcome describeWrite(String key, boolean isCopy) {
    return isUndecided(key)
        ? new WriteOutcome.Conflicting(image.getVersion(), List.of())
        : findEarlierDecision(key, isCopy);
  }

  private WriteOutcome findEarlierDecision(String key, boolean isCopy) {
    KeyOutcome outcome = image.findOutcome(key, keyHorizonMillis);
    if (outcome == null || !outcome.wasHeld()) {
      return new WriteOutcome.NotHeld();
    }
    KeyOutcome ofCopy = isCopy ? image.findOutcome(createCopyKey(key), 0) : null;
    return new WriteOutcome.Decided(
        Objects.requireNonNullElse(ofCopy, outcome).toResult(Operations.EMPTY));
  }
}
