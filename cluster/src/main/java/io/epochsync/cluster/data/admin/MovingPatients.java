package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The patients with held writes that move during one query of all partitions. Owned by the event
 * loop.
 *
 * <p>No answer has a patient if its new partition answers before it arrives, and the old one after
 * it departs. And the source of a handoff lists the patient until it learns of the end, when the
 * new home may have changed the writes or passed them on. In both cases, the home is queried.
 */
final class MovingPatients {
  /** Covers the rounding of the clocks to milliseconds. */
  private static final long ROUNDING_MILLIS = 2;

  private final EventLoop loop;
  private final long startMillis;
  private final Directories directories;
  private final Set<String> patients = new TreeSet<>();

  /** The epoch of each patient's newest source, unless that is known to be outdated. */
  private final Map<String, Long> sourceEpochs = new HashMap<>();

  /** {@code ageMillis} is relative to the answer, so the nodes' clocks need not agree. */
  record Departure(String patient, long ageMillis) {}

  /** The departures of the last {@code coveredMillis}. A replica keeps them only in memory. */
  record Departures(List<Departure> items, long coveredMillis) {}

  /** A listed copy that the assignment with {@code epoch} has evicted. */
  record Source(String patient, long epoch) {
    /** Returns null if the copy of {@code entry} is not evicted. */
    static @Nullable Source find(HeldListing listing, HeldListing.Entry entry) {
      return entry.handoffId() == null
          ? null
          : new Source(entry.patient(), listing.getCopy(entry).getAssignment().epoch() + 1);
    }
  }

  /** Must be created before the first partition is called. */
  MovingPatients(EventLoop loop, Directories directories) {
    this.loop = loop;
    this.directories = directories;
    startMillis = loop.getMonotonicMillis();
  }

  /** Must be called after the entries of the answer were read. */
  static Departures listDepartures(PartitionReplica replica, Predicate<HeldListing.Entry> filter) {
    long nowMillis = replica.loop.getMonotonicMillis();
    List<Departure> items =
        replica
            .departures
            .streamDepartures()
            .filter(departure -> filter.test(departure.entry()))
            .map(
                departure ->
                    new Departure(
                        departure.entry().patient(), nowMillis - departure.monotonicMillis()))
            .toList();
    return new Departures(items, replica.getStateMachine().getStateAgeMillis());
  }

  /**
   * Returns the result of {@code homeCall}, or an empty list if its patient is unknown or purged.
   */
  static <T> CompletableFuture<List<T>> ignoreUnknownPatient(CompletableFuture<T> homeCall) {
    return homeCall
        .thenApply(List::of)
        .exceptionallyCompose(
            failure ->
                ApiCalls.toApiException(failure).getCode() == ErrorCode.NOT_FOUND
                    ? completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure));
  }

  void addDepartures(Departures departures) {
    long elapsedMillis = loop.getMonotonicMillis() - startMillis;
    if (departures.coveredMillis <= elapsedMillis + ROUNDING_MILLIS) {
      throw new UnavailableException(
          "a replica started during the call, so the answer could lack a patient that has moved");
    }
    departures.items.stream()
        .filter(departure -> departure.ageMillis <= elapsedMillis + ROUNDING_MILLIS)
        .forEach(departure -> patients.add(departure.patient));
  }

  void addSource(Source source) {
    patients.add(source.patient);
    sourceEpochs.merge(source.patient, source.epoch, Math::max);
  }

  /**
   * Returns the homes' replies for the moving patients, except those with a current source.
   *
   * @param foundPatients the patients that an answer has from a copy that is not evicted
   * @param createRequest takes the patient and the name of its home team
   */
  <Q, R> CompletableFuture<List<R>> queryHomes(
      Set<String> foundPatients,
      PartitionCall<Q, R> call,
      BiFunction<String, String, Q> createRequest,
      Predicate<R> isAtHome) {
    sourceEpochs.keySet().removeIf(foundPatients::contains);
    return Futures.callAll(
            patients.stream().filter(patient -> !foundPatients.contains(patient)).toList(),
            patient ->
                queryHome(patient, call, home -> createRequest.apply(patient, home), isAtHome))
        .thenApply(results -> results.stream().flatMap(List::stream).toList());
  }

  /** Requires the completion of {@link #queryHomes}. */
  boolean isCurrent(Source source) {
    return Objects.equals(sourceEpochs.get(source.patient), source.epoch);
  }

  /** Does not wait for a handoff whose source has answered. */
  private <Q, R> CompletableFuture<List<R>> queryHome(
      String patient,
      PartitionCall<Q, R> call,
      Function<String, Q> createRequest,
      Predicate<R> isAtHome) {
    Long epoch = sourceEpochs.get(patient);
    return ignoreUnknownPatient(
            directories.callHomeLeader(
                patient, call, createRequest, reply -> epoch != null || isAtHome.test(reply)))
        .thenCompose(
            replies -> {
              if (epoch == null || replies.stream().allMatch(isAtHome)) {
                sourceEpochs.remove(patient);
                return completedFuture(replies);
              }
              return hasAssignmentEpoch(patient, epoch)
                  .thenCompose(
                      isCurrent -> {
                        if (isCurrent) {
                          return completedFuture(List.of());
                        }
                        sourceEpochs.remove(patient);
                        return queryHome(patient, call, createRequest, isAtHome);
                      });
            });
  }

  private CompletableFuture<Boolean> hasAssignmentEpoch(String patient, long epoch) {
    return directories
        .readPatients(List.of(patient))
        .thenApply(
            entries ->
                entries.values().stream().anyMatch(entry -> entry.assignment().epoch() == epoch));
  }
}
