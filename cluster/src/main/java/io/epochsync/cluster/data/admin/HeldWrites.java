package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.HomeLedger;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The administrator's calls on held writes. Owned by the event loop. */
public final class HeldWrites implements HeldWriteService {
  public static final PartitionCall<Query, Answer> LIST =
      PartitionCall.createQuery(
          RpcTypes.LIST_HELD_WRITES, Query.class, Answer.class, HeldWrites::listInPartition);

  /** The patient, arrival time and key of a held write. No identifier contains a tilde. */
  private static final Pattern POSITION = Pattern.compile("([^~]*)~([0-9]{1,18})~(.*)");

  private static final String START_POSITION = "~0~";

  /** Bounds the pages that a query loads while its team matches no patient. */
  private static final int MAX_VISITED_PATIENTS = 128;

  private static final Comparator<HeldSummary> LISTING_ORDER =
      Comparator.comparing(HeldSummary::patient)
          .thenComparingLong(HeldSummary::heldAtMillis)
          .thenComparing(HeldSummary::key);

  private final DataContext context;

  /** {@code home} is the expected home of {@code patient}. */
  record Query(
      @Nullable String team,
      @Nullable String patient,
      @Nullable String home,
      String afterPatient,
      long afterMillis,
      String afterKey,
      int limit) {}

  /** The writes up to the position of {@code end}, or all if that is null. */
  record Answer(List<HeldSummary> writes, @Nullable HeldSummary end, boolean isMoving) {}

  public HeldWrites(DataContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<AdminService.Listing<HeldSummary>> listHeldWrites(
      @Nullable String team, @Nullable String patient, @Nullable String after, int limit) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            Futures.callAll(team == null ? List.<String>of() : List.of(team), context::requireTeam)
                .thenCompose(_ -> listWrites(team, patient, after, limit)));
  }

  @Override
  public void readHeldWrite(String patient, String key, ResponseChannel channel) {
    context.loop.execute(
        () ->
            Futures.onComplete(
                context.loop,
                readAdmissionTeam(patient),
                team ->
                    new PatientRead(
                            context,
                            patient,
                            channel,
                            (_, image) -> reviewWrite(image, patient, key, team.orElse(null)))
                        .start(),
                failure -> channel.fail(ApiCalls.toApiException(failure))));
  }

  @Override
  public CompletableFuture<ReleaseResult> releaseHeldWrites(
      AdminCall call, String patient, Release release) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            readAdmissionTeam(patient)
                .thenCompose(
                    team ->
                        commitRelease(call, patient, release)
                            .thenApply(outcomes -> toReleaseResult(patient, release, outcomes))
                            .thenCompose(
                                result ->
                                    result instanceof ReleaseResult.Released && team.isPresent()
                                        ? awaitAdmission(call, patient, team.get())
                                            .thenApply(_ -> result)
                                        : completedFuture(result))));
  }

  @Override
  public CompletableFuture<MutationResult> discardHeldWrite(
      AdminCall call, String patient, String key) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            executeAtHome(
                    call,
                    patient,
                    home -> new Command.ResolveHeld(home, patient, key, false, call.actor()))
                .thenApply(
                    outcomes ->
                        requireResult(
                            outcomes.getFirst(), Reason.DISCARDED, patient, key, "discarded")));
  }

  private CompletableFuture<List<WriteOutcome>> commitRelease(
      AdminCall call, String patient, Release release) {
    long callId =
        context.hashes.hashPair(call.createId(context.hashes, context.loop), call.fingerprint());
    return executeAtHome(
        call,
        patient,
        home ->
            new Command.ReleaseHeld(
                home,
                patient,
                release.keys(),
                release.onConflict(),
                release.reviewedVersion(),
                release.isCopy(),
                call.actor(),
                callId));
  }

  private CompletableFuture<List<WriteOutcome>> executeAtHome(
      AdminCall call, String patient, Function<String, Command> createCommand) {
    return context.directories.callHome(
        patient,
        home ->
            context
                .adminRouter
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
    return context.directories.runCall(
        call, Target.ofPatient(patient), AccessOperation.CreatePatient.createEmpty(team));
  }

  private CompletableFuture<Optional<TeamRef>> readAdmissionTeam(String patient) {
    return context
        .directories
        .readPatients(List.of(patient))
        .thenApply(
            entries ->
                Optional.ofNullable(entries.get(patient)).map(PatientEntry::findAdmissionTeam));
  }

  private GatedResponse reviewWrite(
      PatientImage image, String patient, String key, @Nullable TeamRef admissionTeam) {
    HomeLedger.HeldMutation held = image.getLedger().findHeldMutation(key);
    if (held == null) {
      throw createNotFound(patient, key);
    }
    return new GatedResponse.HeldWrite(
        summarizeWrite(patient, held.write(), admissionTeam),
        held.operations(),
        HeldReview.create(image, held, context.hashes));
  }

  private static ReleaseResult toReleaseResult(
      String patient, Release release, List<WriteOutcome> outcomes) {
    List<MutationResult> results = new ArrayList<>();
    List<KeyConflict> conflicts = new ArrayList<>();
    long version = 0;
    for (int index = 0; index < outcomes.size(); index++) {
      String key = release.keys().get(index);
      if (outcomes.get(index) instanceof WriteOutcome.Conflicting conflicting) {
        version = conflicting.version();
        conflicting.conflicts().forEach(conflict -> conflicts.add(new KeyConflict(key, conflict)));
      } else {
        results.add(
            requireResult(
                outcomes.get(index), null, patient, key, release.isCopy() ? "copied" : "released"));
      }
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

  private CompletableFuture<AdminService.Listing<HeldSummary>> listWrites(
      @Nullable String team, @Nullable String patient, @Nullable String after, int limit) {
    MatchResult position =
        MergedListing.parsePosition(POSITION, after == null ? START_POSITION : after);
    // All writes of a patient or a team can be in one partition, so each may fill the page.
    MergedListing listing = new MergedListing(limit, 1);
    Function<@Nullable String, Query> createQuery =
        home ->
            new Query(
                team,
                patient,
                home,
                position.group(1),
                Long.parseLong(position.group(2)),
                position.group(3),
                listing.getPartitionLimit());
    return (patient == null
            ? context.router.callAllLeaders(LIST, createQuery.apply(null))
            : listAtHome(patient, createQuery))
        .thenApply(
            answers -> {
              AdminService.Listing<HeldSummary> page =
                  listing.mergeParts(
                      answers.stream()
                          .map(answer -> new MergedListing.Part<>(answer.writes, answer.end))
                          .toList(),
                      LISTING_ORDER,
                      _ -> 0,
                      last -> last.patient() + "~" + last.heldAtMillis() + "~" + last.key());
              // A patient that changes its home between two answers can appear in both.
              Set<HeldSummary> writes = new TreeSet<>(LISTING_ORDER);
              writes.addAll(page.items());
              return new AdminService.Listing<>(List.copyOf(writes), page.next());
            });
  }

  /** Awaits the end of a handoff, during which no partition lists the patient. */
  private CompletableFuture<List<Answer>> listAtHome(
      String patient, Function<@Nullable String, Query> createQuery) {
    return context
        .directories
        .callHome(
            patient,
            home ->
                context
                    .router
                    .callLeader(home.partition(), LIST, createQuery.apply(home.name()))
                    .thenApply(
                        answer -> Optional.of(List.of(answer)).filter(_ -> !answer.isMoving)))
        .exceptionallyCompose(
            failure ->
                ApiCalls.toApiException(failure).getCode() == ErrorCode.NOT_FOUND
                    ? completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure));
  }

  private static Answer listInPartition(Partition state, Query query) {
    if (query.home != null && query.patient != null) {
      PatientCopy home = state.findCopy(query.home, query.patient);
      if (home == null || home.getRole() == PatientCopy.Role.MIRROR) {
        return new Answer(List.of(), null, true);
      }
    }
    // Only the time and the key take part in the order.
    HeldWrite afterWrite =
        new HeldWrite(query.afterKey, new Author("", ""), Reason.CONFLICT, query.afterMillis, 0);
    List<HeldSummary> writes = new ArrayList<>();
    // A patient's ID is at or after the position of each page of its own listing.
    String firstPatient =
        query.patient == null || query.patient.compareTo(query.afterPatient) < 0
            ? query.afterPatient
            : query.patient;
    int visitedCount = 0;
    for (var homes = state.getHeldListing().streamHomesFrom(firstPatient).iterator();
        homes.hasNext(); ) {
      PatientCopy copy = homes.next();
      String patient = copy.getPatient();
      if (query.patient != null && !query.patient.equals(patient)) {
        break;
      }
      // The home of a patient without a team is in the partition of its directory entry.
      PatientEntry entry = state.getDirectory().findPatient(patient);
      TeamRef admissionTeam = entry == null ? null : entry.findAdmissionTeam();
      if (query.team == null
          || copy.getAssignment().includesTeam(query.team)
          || (admissionTeam != null && admissionTeam.name().equals(query.team))) {
        for (HeldWrite write :
            patient.equals(query.afterPatient)
                ? copy.getHeldWrites().tailSet(afterWrite, false)
                : copy.getHeldWrites()) {
          if (writes.size() == query.limit) {
            return new Answer(writes, writes.getLast(), false);
          }
          writes.add(summarizeWrite(patient, write, admissionTeam));
        }
      }
      if (++visitedCount == MAX_VISITED_PATIENTS) {
        return new Answer(
            writes, summarizeWrite(patient, copy.getHeldWrites().last(), null), false);
      }
    }
    return new Answer(writes, null, false);
  }

  private static HeldSummary summarizeWrite(
      String patient, HeldWrite write, @Nullable TeamRef admissionTeam) {
    return new HeldSummary(
        patient,
        write.key(),
        write.author().user(),
        write.author().device(),
        write.reason(),
        write.heldAtMillis(),
        admissionTeam == null ? null : admissionTeam.name());
  }

  private static ApiException createNotFound(String patient, String key) {
    return new ApiException(
        ErrorCode.NOT_FOUND, "patient " + patient + " has no held write with key " + key);
  }
}
