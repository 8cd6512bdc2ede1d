package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The administrator's calls on held writes. Owned by the event loop. */
public final class HeldWrites implements HeldWriteService {
  private final DataContext context;

  public HeldWrites(DataContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<AdminService.Listing<HeldSummary>> listHeldWrites(
      @Nullable String team,
      @Nullable String patient,
      boolean isDiscarded,
      @Nullable String after,
      int limit) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            Futures.callAll(team == null ? List.<String>of() : List.of(team), context::requireTeam)
                .thenCompose(
                    _ ->
                        new HeldWriteListing(context)
                            .listWrites(team, patient, isDiscarded, after, limit)));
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
  public CompletableFuture<List<MutationResult>> discardHeldWrites(
      AdminCall call, String patient, List<String> keys) {
    return ApiCalls.runOnLoop(
        context.loop,
        () ->
            executeAtHome(
                    call,
                    patient,
                    home -> new Command.DiscardHeld(home, patient, keys, call.actor()))
                .thenApply(
                    outcomes ->
                        IntStream.range(0, keys.size())
                            // A write stays held only if another key fails below.
                            .filter(
                                index -> !(outcomes.get(index) instanceof WriteOutcome.Conflicting))
                            .mapToObj(
                                index ->
                                    requireResult(
                                        outcomes.get(index),
                                        Reason.DISCARDED,
                                        patient,
                                        keys.get(index),
                                        "discarded"))
                            .toList()));
  }

  private CompletableFuture<List<WriteOutcome>> commitRelease(
      AdminCall call, String patient, Release release) {
    long callId =
        context.hashes.hashPair(call.createId(context.hashes, context.loop), call.fingerprint());
    return executeAtHome(
        call,
        patient,
        home ->
            new Command.ReleaseGroups(
                home,
                patient,
                release.keys(),
                release.overwrittenVersion(),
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
    HeldMutation held = image.getLedger().findHeldMutation(key);
    if (held == null) {
      throw createNotFound(patient, key);
    }
    return new GatedResponse.HeldWrite(
        HeldWriteListing.summarizeWrite(patient, held.write(), admissionTeam),
        HeldReview.create(image, held, context.hashes));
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
