package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.authorization.ReviewerFence;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.Review.Action;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The calls on held writes. Owned by the event loop. */
public final class HeldWrites implements HeldWriteService {
  public static final PartitionCall<Target, Access> READ_ACCESS =
      PartitionCall.createQuery(
          RpcTypes.READ_REVIEW_ACCESS, Target.class, Access.class, HeldWrites::readAccess);

  private final EventLoop loop;
  private final ClusterView view;
  private final Hashes hashes;
  private final PartitionRouter router;
  private final AdminRouter adminRouter;
  private final Directories directories;
  private final CallKeys callKeys;
  private final ReviewerFence reviewers;
  private final PatientRead.Factory patientReads;

  /**
   * The {@code teams} that review a patient at {@code assignmentEpoch}.
   *
   * @param admissionTeam the team to which a release admits the patient, or null
   */
  record Access(List<String> teams, long assignmentEpoch, @Nullable TeamRef admissionTeam) {}

  /** A permitted read of the held write {@code key}. */
  record Review(String patient, String key, @Nullable Reviewer reviewer, Access access) {
    PatientRead.Query createQuery(Function<PatientImage, GatedResponse> extractor) {
      return new PatientRead.Query(
          patient,
          reviewer,
          (assignment, image) -> {
            if (reviewer != null) {
              requireSameAccess(patient, key, reviewer.teams(), access, assignment);
            }
            return extractor.apply(image);
          });
    }
  }

  public HeldWrites(
      EventLoop loop,
      ClusterView view,
      Hashes hashes,
      PartitionRouter router,
      AdminRouter adminRouter,
      Directories directories,
      PatientRead.Factory patientReads) {
    this.loop = loop;
    this.view = view;
    this.hashes = hashes;
    this.router = router;
    this.adminRouter = adminRouter;
    this.directories = directories;
    callKeys = new CallKeys(loop, hashes, adminRouter, directories);
    reviewers = new ReviewerFence(router, directories);
    this.patientReads = patientReads;
  }

  @Override
  public CompletableFuture<AdminService.Listing<HeldSummary>> listHeldWrites(
      Filter filter,
      @Nullable Reviewer reviewer,
      @Nullable String after,
      int limit,
      boolean allowsPartial) {
    ListingCalls calls = new ListingCalls(loop, router, allowsPartial);
    return runAsReviewer(
        reviewer,
        permitted ->
            checkFilter(filter, requireTeams(permitted))
                .thenCompose(
                    isVisible ->
                        isVisible
                            ? new HeldWriteListing(loop, calls, directories)
                                .listWrites(filter, after, limit)
                            : completedFuture(
                                new AdminService.Listing<HeldSummary>(List.of(), null)))
                .thenApply(calls::addUnavailablePartitions));
  }

  @Override
  public CompletableFuture<List<String>> listPermittedTeams(Reviewer reviewer) {
    return ApiCalls.runOnLoop(loop, () -> reviewers.listPermittedTeams(reviewer));
  }

  @Override
  public CompletableFuture<QueueSummary> countHeldWrites(@Nullable Reviewer reviewer) {
    return runAsReviewer(
        reviewer,
        permitted ->
            new HeldWriteCounts(loop, router, directories).countWrites(requireTeams(permitted)));
  }

  @Override
  public void readHeldWrite(
      String patient, String key, @Nullable Reviewer reviewer, ResponseChannel channel) {
    authorizeReview(patient, key, reviewer)
        .whenComplete(
            (review, failure) -> {
              if (failure != null) {
                channel.fail(ApiCalls.toApiException(failure));
                return;
              }
              PatientRead.Query query =
                  review
                      .createQuery(
                          image -> reviewWrite(image, patient, key, review.access.admissionTeam))
                      .markReview();
              patientReads.createRead(query, channel).start();
            });
  }

  @Override
  public CompletableFuture<ReleaseResult> releaseHeldWrites(
      AdminCall call, String patient, Release release, @Nullable Reviewer reviewer) {
    return runAsReviewer(
        reviewer,
        permitted ->
            (release.reviewedVersion() == null
                    ? CompletableFuture.allOf()
                    : ReviewHistory.requireConfirmation(view, router, release.history()))
                .thenCompose(
                    _ -> requireDecisionAccess(call, patient, release.keys().getFirst(), permitted))
                .thenCompose(
                    access ->
                        commitRelease(call, patient, release, findTeams(permitted))
                            .thenApply(outcomes -> toReleaseResult(patient, release, outcomes))
                            .thenCompose(
                                result ->
                                    result instanceof ReleaseResult.Released
                                            && access.admissionTeam != null
                                        ? awaitAdmission(call, patient, access.admissionTeam)
                                            .thenApply(_ -> result)
                                        : completedFuture(result))));
  }

  @Override
  public CompletableFuture<List<MutationResult>> discardHeldWrites(
      AdminCall call, String patient, List<String> keys, @Nullable Reviewer reviewer) {
    return runAsReviewer(
        reviewer,
        permitted ->
            requireDecisionAccess(call, patient, keys.getFirst(), permitted)
                .thenCompose(
                    _ -> commitDiscard(call, patient, Action.DISCARD, keys, findTeams(permitted))));
  }

  @Override
  public CompletableFuture<AwaitingList> listAwaitingWrites(Caller caller, String patient) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            requireSharedTeams(caller, patient)
                .thenCompose(_ -> AwaitingWrites.listWrites(directories, patient, caller.user())));
  }

  @Override
  public CompletableFuture<List<MutationResult>> withdrawWrites(
      Caller caller, String patient, List<String> keys) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            requireSharedTeams(caller, patient)
                .thenCompose(
                    teams ->
                        commitDiscard(
                            AdminCall.of(caller.user()),
                            patient,
                            Action.WITHDRAW,
                            keys,
                            teams.stream().map(TeamRef::name).toList())));
  }

  private CompletableFuture<List<MutationResult>> commitDiscard(
      AdminCall call,
      String patient,
      Action action,
      List<String> keys,
      @Nullable List<String> reviewerTeams) {
    return executeAtHome(
            call,
            patient,
            home ->
                new Command.Review(
                    home, patient, action, keys, null, call.actor(), reviewerTeams, 0))
        .thenApply(
            outcomes ->
                IntStream.range(0, keys.size())
                    // A write stays held only if another key fails below.
                    .filter(index -> !(outcomes.get(index) instanceof WriteOutcome.Conflicting))
                    .mapToObj(
                        index ->
                            requireResult(
                                outcomes.get(index),
                                Reason.DISCARDED,
                                patient,
                                keys.get(index),
                                "discarded"))
                    .toList());
  }

  private CompletableFuture<List<WriteOutcome>> commitRelease(
      AdminCall call, String patient, Release release, @Nullable List<String> reviewerTeams) {
    long callId = hashes.hashPair(call.createId(hashes, loop), call.fingerprint());
    return executeAtHome(
        call,
        patient,
        home ->
            new Command.Review(
                home,
                patient,
                release.toAction(),
                release.keys(),
                release.reviewedVersion(),
                call.actor(),
                reviewerTeams,
                callId));
  }

  private CompletableFuture<List<WriteOutcome>> executeAtHome(
      AdminCall call, String patient, Function<String, Command> createCommand) {
    return directories.callHome(
        patient,
        home ->
            adminRouter
                .executeCommand(call, home.partition(), createCommand.apply(home.name()))
                .thenApply(
                    result ->
                        Optional.of(((CommandResult.Written) result).outcomes())
                            .filter(
                                outcomes ->
                                    !(outcomes.getFirst() instanceof WriteOutcome.Reroute))));
  }

  /** The release has started the assignment, and this operation is queued behind it. */
  private CompletableFuture<?> awaitAdmission(AdminCall call, String patient, TeamRef team) {
    return directories.runCall(
        call, Target.ofPatient(patient), AccessOperation.CreatePatient.createEmpty(team));
  }

  private static @Nullable List<String> findTeams(@Nullable Reviewer reviewer) {
    return reviewer == null ? null : reviewer.teams();
  }

  /** As {@link #findTeams}, but fails if revokes have left {@code reviewer} no team. */
  private static @Nullable List<String> requireTeams(@Nullable Reviewer reviewer) {
    if (reviewer != null && reviewer.teams().isEmpty()) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "the membership of user "
              + reviewer.user()
              + " is revoked in each team that the token reviews");
    }
    return findTeams(reviewer);
  }

  /**
   * Runs {@code call} on the loop, with only those teams of {@code reviewer} that are permitted
   * now.
   */
  private <T> CompletableFuture<T> runAsReviewer(
      @Nullable Reviewer reviewer, Function<@Nullable Reviewer, CompletableFuture<T>> call) {
    return ApiCalls.runOnLoop(
        loop,
        () ->
            reviewer == null
                ? call.apply(null)
                : requireOpenCluster()
                    .thenCompose(_ -> reviewers.listPermittedTeams(reviewer))
                    .thenCompose(teams -> call.apply(new Reviewer(reviewer.user(), teams))));
  }

  /** Any thread may call this method. */
  CompletableFuture<Review> authorizeReview(
      String patient, String key, @Nullable Reviewer reviewer) {
    return runAsReviewer(
        reviewer,
        permitted ->
            requireAccess(patient, key, permitted)
                .thenApply(access -> new Review(patient, key, permitted, access)));
  }

  /** After a restore, the teams of patients and users are outdated until the cluster is opened. */
  CompletableFuture<Void> requireOpenCluster() {
    return view.getHistory().isClosed()
        ? CompletableFuture.failedFuture(HistoryRecord.createClosedError())
        : CompletableFuture.allOf();
  }

  /** Returns false if {@code filter} names a patient whom the caller does not review. */
  private CompletableFuture<Boolean> checkFilter(
      Filter filter, @Nullable List<String> reviewerTeams) {
    String team = filter.team();
    String patient = filter.patient();
    if (team != null && (reviewerTeams == null || reviewerTeams.contains(team))) {
      return view.requireTeam(team).thenApply(_ -> true);
    }
    if (reviewerTeams == null) {
      return completedFuture(true);
    }
    if (team == null && patient != null) {
      return fetchAccess(patient)
          .thenApply(access -> !Collections.disjoint(reviewerTeams, access.teams));
    }
    return CompletableFuture.failedFuture(
        new ApiException(
            ErrorCode.FORBIDDEN,
            "team must be one that the token reviews, and of which its user is not a former member: "
                + String.join(", ", reviewerTeams)));
  }

  private CompletableFuture<Access> fetchAccess(String patient) {
    return router.callLeader(
        directories.getPartition(patient), READ_ACCESS, Target.ofPatient(patient));
  }

  /** The refusal does not say whether a patient of another team exists. */
  private CompletableFuture<Access> requireAccess(
      String patient, String key, @Nullable Reviewer reviewer) {
    List<String> teams = requireTeams(reviewer);
    return fetchAccess(patient)
        .thenApply(
            access -> {
              if (teams != null && Collections.disjoint(teams, access.teams)) {
                throw createNotFound(patient, key);
              }
              return access;
            });
  }

  /**
   * Fails if {@code assignment}, which can follow that of {@code access}, may have ended the
   * access. The teams that a discharge has removed go on reviewing, but only the directory names
   * them.
   */
  private static void requireSameAccess(
      String patient,
      String key,
      List<String> reviewerTeams,
      Access access,
      Assignment assignment) {
    boolean isDischarged = assignment.home().isUnassigned();
    if (assignment.epoch() <= access.assignmentEpoch + (isDischarged ? 1 : 0)
        || !Collections.disjoint(reviewerTeams, assignment.getTeamNames())) {
      return;
    }
    throw isDischarged
        ? new ApiException(
            ErrorCode.UNAVAILABLE, "the teams of patient " + patient + " changed during the review")
        : createNotFound(patient, key);
  }

  /**
   * As {@link #requireAccess}, but the repeat of a call that has passed it passes again. After a
   * move of the patient or a revoke, its home then returns the results of the decided writes, and
   * decides nothing.
   */
  private CompletableFuture<Access> requireDecisionAccess(
      AdminCall call, String patient, String key, @Nullable Reviewer reviewer) {
    return reviewer == null || call.key() == null
        ? requireAccess(patient, key, reviewer)
        : callKeys
            .decideOnce(call, () -> requireAccess(patient, key, reviewer).thenApply(_ -> true))
            .thenCompose(_ -> fetchAccess(patient));
  }

  /** Returns the teams through which the tablet of {@code caller} has {@code patient}. */
  CompletableFuture<List<TeamRef>> requireSharedTeams(Caller caller, String patient) {
    return requireOpenCluster()
        .thenCompose(_ -> directories.readPatients(List.of(patient)))
        .thenCombine(
            directories.readUser(caller),
            (entries, user) -> {
              PatientEntry entry = entries.get(patient);
              List<TeamRef> teams =
                  entry == null
                          || entry.isPurged()
                          || user.revokedDevices().contains(caller.device())
                      ? List.of()
                      : user.teams().stream()
                          .filter(team -> entry.assignment().includesTeam(team.name()))
                          .toList();
              if (teams.isEmpty()) {
                throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "patient " + patient + " is in no team that this user and device may use");
              }
              return teams;
            });
  }

  private static Access readAccess(Partition state, Target patient) {
    PatientEntry entry = state.getDirectory().findPatient(patient.id());
    return entry == null || entry.isPurged()
        ? new Access(List.of(), 0, null)
        : new Access(
            state.getHeldListing().listReviewTeams(patient.id(), entry.assignment()),
            entry.assignment().epoch(),
            entry.findAdmissionTeam());
  }

  private GatedResponse reviewWrite(
      PatientImage image, String patient, String key, @Nullable TeamRef admissionTeam) {
    HeldMutation held = image.getLedger().findHeldMutation(key);
    if (held == null) {
      throw createNotFound(patient, key);
    }
    return new GatedResponse.HeldWrite(
        HeldWriteListing.summarizeWrite(patient, held.write(), admissionTeam),
        HeldReview.create(image, held, hashes),
        "");
  }

  private static ReleaseResult toReleaseResult(
      String patient, Release release, List<WriteOutcome> outcomes) {
    List<MutationResult> results = new ArrayList<>();
    List<KeyConflict> conflicts = new ArrayList<>();
    List<String> missingKeys = List.of();
    long version = 0;
    for (int index = 0; index < outcomes.size(); index++) {
      String key = release.keys().get(index);
      if (outcomes.get(index) instanceof WriteOutcome.Conflicting conflicting) {
        version = conflicting.version();
        conflicting.conflicts().forEach(conflict -> conflicts.add(new KeyConflict(key, conflict)));
      } else if (outcomes.get(index) instanceof WriteOutcome.Incomplete incomplete) {
        missingKeys = incomplete.missingKeys();
      } else {
        results.add(
            requireResult(
                outcomes.get(index), null, patient, key, release.isCopy() ? "copied" : "released"));
      }
    }
    if (!missingKeys.isEmpty()) {
      return new ReleaseResult.Incomplete(missingKeys);
    }
    return results.size() == outcomes.size()
        ? new ReleaseResult.Released(results)
        : new ReleaseResult.Conflicting(version, conflicts);
  }

  private static MutationResult requireResult(
      WriteOutcome outcome,
      @Nullable Reason expectedReason,
      String patient,
      String key,
      String action) {
    if (!(outcome instanceof WriteOutcome.Decided(MutationResult result))) {
      throw createNotFound(patient, key);
    }
    Reason reason = result.reason();
    if (reason != expectedReason) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "held write %s cannot be %s: its outcome is %s%s"
              .formatted(
                  key,
                  action,
                  reason == null ? "applied" : reason.getWireName(),
                  result.detail() == null ? "" : " (" + result.detail() + ")"));
    }
    return result;
  }

  private static ApiException createNotFound(String patient, String key) {
    return new ApiException(
        ErrorCode.NOT_FOUND, "patient " + patient + " has no held write with key " + key);
  }
}
