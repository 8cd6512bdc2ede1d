package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.HeldWriteService.AwaitingList;
import io.epochsync.cluster.api.HeldWriteService.AwaitingWrite;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.partition.ReleasePlan;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists one patient's held writes for a tablet. The result has no value, and no name but those that
 * the user wrote or the write policy has, so it need not pass the send gate.
 */
public final class AwaitingWrites {
  public static final PartitionCall<Query, Response> LIST =
      PartitionCall.create(
          RpcTypes.LIST_AWAITING_WRITES, Query.class, Response.class, AwaitingWrites::listAtHome);

  private static final int MAX_LISTED_WRITES = 1000;
  private static final int MAX_CONFLICTS_PER_WRITE = 100;

  /** Every tablet of the patient can repeat the call, so it plans no large group. */
  private static final long MAX_PLAN_BYTES = ContentSizes.DEFAULT.getMaxPlanBytes();

  /** The plans of a ledger with more dependencies would outlast the request. */
  private static final long MAX_PLANNED_DEPENDENCIES = 500_000;

  private static final Response MOVING = new Response(null);

  record Query(String home, String patient, String user) {}

  /** {@code list} is null if the home is moving. */
  record Response(@Nullable AwaitingList list) {}

  private AwaitingWrites() {}

  static CompletableFuture<AwaitingList> listWrites(
      Directories directories, String patient, String user) {
    return directories
        .callHomeLeader(
            patient,
            LIST,
            home -> new Query(home, patient, user),
            response -> response.list != null)
        .thenApply(response -> Objects.requireNonNull(response.list));
  }

  private static CompletableFuture<Response> listAtHome(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.findCopy(query.home, query.patient))
        .thenCompose(
            found -> {
              PatientCopy copy = found.orElse(null);
              if (copy == null || copy.getRole() == PatientCopy.Role.MIRROR) {
                return completedFuture(MOVING);
              }
              if (!copy.getHeldTotals().hasWrites(false)) {
                return completedFuture(new Response(new AwaitingList(List.of(), 0)));
              }
              Hashes hashes = replica.getState().getHashes();
              ContentSnapshot snapshot = copy.createSnapshot();
              long loadBytes =
                  copy.estimateLoadBytes() + ReleasePlan.estimateBytes(copy, ContentSizes.DEFAULT);
              Function<Store, Response> job =
                  store ->
                      new Response(
                          snapshot.readImage(
                              store,
                              PatientImage.Scope.RECORDS_AND_LEDGER,
                              image -> describeWrites(image, query, hashes)));
              return replica.loader.readContent(loadBytes, job);
            });
  }

  private static AwaitingList describeWrites(PatientImage image, Query query, Hashes hashes) {
    List<HeldWrite> held =
        image.getLedger().listHeldWrites().stream().filter(write -> !write.isDiscarded()).toList();
    List<HeldWrite> listed = held.subList(0, Math.min(held.size(), MAX_LISTED_WRITES));
    List<String> ownKeys =
        listed.stream()
            .filter(write -> write.author().user().equals(query.user))
            .map(HeldWrite::key)
            .toList();
    Map<String, List<Conflict>> conflictsByKey = new HashMap<>();
    ReleasePlan.visitSteps(
        image,
        image.getLedger().countDependencies() > MAX_PLANNED_DEPENDENCIES ? List.of() : ownKeys,
        MAX_PLAN_BYTES,
        hashes,
        (step, operations) -> {
          if (step.held().write().author().user().equals(query.user)) {
            conflictsByKey.put(step.getKey(), listOwnConflicts(step, operations));
          }
        });
    return new AwaitingList(
        listed.stream()
            .map(
                write ->
                    new AwaitingWrite(
                        HeldWriteListing.summarizeWrite(query.patient, write, null),
                        conflictsByKey.get(write.key())))
            .toList(),
        held.size());
  }

  /**
   * A conflict in a field that the write does not name becomes one of its record, unless a rule
   * names it.
   */
  private static List<Conflict> listOwnConflicts(ReleasePlan.Step step, Operations operations) {
    Set<Conflict> namedFields = new HashSet<>();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      while (scanner.nextField()) {
        namedFields.add(new Conflict(scanner.getRecord(), scanner.getFieldName()));
      }
    }
    return step.conflicts().stream()
        .map(ConflictFinder.Finding::conflict)
        .map(
            conflict ->
                conflict.rule() != null || namedFields.contains(conflict)
                    ? conflict
                    : conflict.omitField())
        .distinct()
        .limit(MAX_CONFLICTS_PER_WRITE)
        .toList();
  }
}
