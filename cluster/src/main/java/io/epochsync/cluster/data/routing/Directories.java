package io.epochsync.cluster.data.routing;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.data.replica.AccessDriver;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and changes the patient and user directories, on whichever partition holds an entry. */
public final class Directories {
  public static final PartitionCall<Target, Directory.UserListing> READ_USER_LISTING =
      PartitionCall.createQuery(
          RpcTypes.READ_USER_LISTING,
          Target.class,
          Directory.UserListing.class,
          (state, user) -> state.getDirectory().getUser(user.id()));

  public static final PartitionCall<PatientQuery, PatientResponse> READ_PATIENTS =
      PartitionCall.createQuery(
          RpcTypes.READ_PATIENTS,
          PatientQuery.class,
          PatientResponse.class,
          (state, query) ->
              new PatientResponse(
                  query.patients.stream()
                      .map(
                          patient -> new Lookup(patient, state.getDirectory().findPatient(patient)))
                      .toList()));
  public static final PartitionCall<Author, UserEntry> READ_USER =
      PartitionCall.createQuery(
          RpcTypes.READ_USER,
          Author.class,
          UserEntry.class,
          (state, author) -> state.getDirectory().getAccess(author));
  public static final PartitionCall<CallQuery, CallResponse> FIND_CALL_RESULT =
      PartitionCall.createQuery(
          RpcTypes.FIND_CALL_RESULT,
          CallQuery.class,
          CallResponse.class,
          (state, query) ->
              new CallResponse(state.getDirectory().findResult(query.target, query.id)));

  public static final PartitionCall<HomeQuery, HomeResponse> FIND_ANNOUNCED_HOME =
      PartitionCall.createQuery(
          RpcTypes.FIND_ANNOUNCED_HOME,
          HomeQuery.class,
          HomeResponse.class,
          (state, query) -> {
            Message.Announce announcement = state.findAnnouncedHome(query.team, query.patient);
            return new HomeResponse(
                announcement == null
                    ? null
                    : new PatientLocation.Transfer(
                        announcement.key(), announcement.summary().assignment()));
          });

  /** An entry with 64 teams can have 8 KiB, and an answer must fit an RPC. */
  private static final int MAX_QUERY_PATIENTS = 500;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final AdminRouter adminRouter;
  private final Hashes hashes;
  private final int partitionCount;
  private final long timeoutMillis;

  record PatientQuery(List<String> patients) {}

  record Lookup(String patient, @Nullable PatientEntry entry) {}

  record PatientResponse(List<Lookup> lookups) {}

  record HomeQuery(String team, String patient) {}

  record HomeResponse(PatientLocation.@Nullable Transfer transfer) {}

  record CallQuery(Target target, long id) {}

  record CallResponse(@Nullable AccessResult result) {}

  public Directories(
      EventLoop loop,
      PartitionRouter router,
      AdminRouter adminRouter,
      Hashes hashes,
      int partitionCount,
      long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    this.loop = loop;
    this.router = router;
    this.adminRouter = adminRouter;
    this.hashes = hashes;
    this.partitionCount = partitionCount;
  }

  public static ApiException createUnknownPatientError(String patient) {
    return new ApiException(ErrorCode.NOT_FOUND, "patient " + patient + " does not exist");
  }

  /** Returns the partition whose directory holds the patient or user {@code id}. */
  public int getPartition(String id) {
    return hashes.getDirectoryPartition(id, partitionCount);
  }

  /** Returns the entries of those of {@code patients} that exist or were purged. */
  public CompletableFuture<Map<String, PatientEntry>> readPatients(List<String> patients) {
    Map<Integer, List<String>> byPartition =
        patients.stream().collect(Collectors.groupingBy(this::getPartition));
    List<List<String>> groups = new ArrayList<>();
    for (List<String> group : byPartition.values()) {
      for (int start = 0; start < group.size(); start += MAX_QUERY_PATIENTS) {
        groups.add(group.subList(start, Math.min(group.size(), start + MAX_QUERY_PATIENTS)));
      }
    }
    return Futures.callAll(
            groups,
            group ->
                router.callLeader(
                    getPartition(group.getFirst()), READ_PATIENTS, new PatientQuery(group)))
        .thenApply(
            answers -> {
              Map<String, PatientEntry> entries = new HashMap<>();
              for (PatientResponse answer : answers) {
                for (Lookup lookup : answer.lookups) {
                  if (lookup.entry != null) {
                    entries.put(lookup.patient, lookup.entry);
                  }
                }
              }
              return entries;
            });
  }

  /**
   * Runs {@code call} at the home of {@code patient}, and again while it returns empty because the
   * home is moving. Fails with 404 if the patient is unknown or was purged.
   */
  public <T> CompletableFuture<T> callHome(
      String patient, Function<TeamRef, CompletableFuture<Optional<T>>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attemptAtHome(patient, call, loop.getMonotonicMillis() + timeoutMillis, 1, result);
    return result;
  }

  /**
   * As {@link #callHome}, for a {@code call} to the leader of the home's partition.
   *
   * @param createRequest returns the request for the name of the home team
   * @param isAtHome returns false for a response that requires a retry because the home is moving
   */
  public <Q, R> CompletableFuture<R> callHomeLeader(
      String patient,
      PartitionCall<Q, R> call,
      Function<String, Q> createRequest,
      Predicate<R> isAtHome) {
    return callHome(
        patient,
        home ->
            router
                .callLeader(home.partition(), call, createRequest.apply(home.name()))
                .thenApply(response -> Optional.of(response).filter(isAtHome)));
  }

  /** Returns the location of {@code patient}, whose directory entry names {@code home}. */
  public CompletableFuture<PatientLocation> locatePatient(String patient, TeamRef home) {
    return router
        .callLeader(home.partition(), FIND_ANNOUNCED_HOME, new HomeQuery(home.name(), patient))
        .thenApply(answer -> new PatientLocation(patient, home, answer.transfer));
  }

  /**
   * Returns whether what was read at {@code location} is current, and whether its partition applies
   * each later purge after that read. An evicted copy is outdated once the new home has its own.
   */
  public CompletableFuture<Boolean> isCurrent(PatientLocation location) {
    return location.transfer() == null
        ? CompletableFuture.completedFuture(true)
        : locatePatient(location.patient(), location.home()).thenApply(location::equals);
  }

  private <T> void attemptAtHome(
      String patient,
      Function<TeamRef, CompletableFuture<Optional<T>>> call,
      long deadlineMillis,
      int attemptCount,
      CompletableFuture<T> result) {
    Futures.onComplete(
        loop,
        readHome(patient).thenCompose(call),
        answer -> {
          if (answer.isPresent()) {
            result.complete(answer.get());
          } else if (loop.getMonotonicMillis() < deadlineMillis) {
            loop.schedule(
                Backoff.REQUEST.getDelayMillis(attemptCount),
                () -> attemptAtHome(patient, call, deadlineMillis, attemptCount + 1, result));
          } else {
            result.completeExceptionally(
                new UnavailableException("patient " + patient + " is moving between teams"));
          }
        },
        result::completeExceptionally);
  }

  private CompletableFuture<TeamRef> readHome(String patient) {
    return readPatients(List.of(patient))
        .thenApply(
            entries -> {
              PatientEntry entry = entries.get(patient);
              if (entry == null || entry.isPurged()) {
                throw createUnknownPatientError(patient);
              }
              return entry.assignment().home();
            });
  }

  /** Returns the entry of {@code caller}, whose device is revoked in it if it is for all users. */
  public CompletableFuture<UserEntry> readUser(Caller caller) {
    return router.callLeader(
        getPartition(caller.user()), READ_USER, new Author(caller.user(), caller.device()));
  }

  /** Completes when {@code operation} has finished, including its fences. */
  public CompletableFuture<AccessOutcome> runOperation(
      Target target, String actor, AccessOperation operation) {
    AccessRequest request =
        new AccessRequest(loop.getRandom().nextLong(Long.MAX_VALUE), actor, operation);
    return router.callLeader(
        getPartition(target.id()), AccessDriver.RUN_OPERATION, new Command.Submit(target, request));
  }

  /**
   * As {@link #runOperation}, for an administrator. A repeat of {@code call} gets the same result.
   */
  public CompletableFuture<AccessResult> runCall(
      AdminCall call, Target target, AccessOperation operation) {
    return submitCall(call, target, operation)
        .thenApply(
            result ->
                switch (result.outcome().status()) {
                  case RESULT_EXPIRED ->
                      throw new ApiException(
                          call.key() == null ? ErrorCode.UNAVAILABLE : ErrorCode.KEY_REUSED,
                          "this call on "
                              + target.id()
                              + " has run before, and its result is no longer stored");
                  case REFUSED ->
                      throw new ApiException(
                          ErrorCode.CONFLICT,
                          "an earlier attempt of the batch refused this call, and went on to the later calls on "
                              + target.id());
                  default -> result;
                });
  }

  /** Stores {@code status} as the result of {@code call} unless it has one, and returns that. */
  public CompletableFuture<AccessOutcome.Status> recordStatus(
      AdminCall call, Target target, AccessOutcome.Status status) {
    return submitCall(call, target, new AccessOperation.RecordStatus(status))
        .thenApply(result -> result.outcome().status());
  }

  /** Returns whether {@link #recordStatus} has stored {@code status} for {@code call}. */
  public CompletableFuture<Boolean> hasStatus(
      AdminCall call, Target target, AccessOutcome.Status status) {
    if (call.key() == null) {
      return CompletableFuture.completedFuture(false);
    }
    CallQuery query = new CallQuery(target, createRequestId(call, target));
    return router
        .callLeader(getPartition(target.id()), FIND_CALL_RESULT, query)
        .thenApply(answer -> answer.result != null && answer.result.outcome().status() == status);
  }

  private long createRequestId(AdminCall call, Target target) {
    return hashes.hashPair(
        hashes.hashPair(call.createId(hashes, loop), call.fingerprint()),
        hashes.hashText(target.id()));
  }

  private CompletableFuture<AccessResult> submitCall(
      AdminCall call, Target target, AccessOperation operation) {
    long id = createRequestId(call, target);
    var command =
        new Command.SubmitCall(
            new Command.Submit(target, new AccessRequest(id, call.actor(), operation)),
            call.getRetentionMillis(loop.getWallMillis()));
    return adminRouter.callLeader(
        call,
        getPartition(target.id()),
        AccessDriver.RUN_CALL,
        deadline -> new AccessDriver.CallRequest(command, deadline));
  }
}
