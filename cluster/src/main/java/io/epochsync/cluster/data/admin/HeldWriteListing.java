package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.HeldWriteService.HeldSummary;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists held or discarded writes. Owned by the event loop. */
public final class HeldWriteListing {
  public static final PartitionCall<Query, Answer> LIST =
      PartitionCall.create(
          RpcTypes.LIST_HELD_WRITES, Query.class, Answer.class, HeldWriteListing::listInPartition);

  /** The patient, arrival time and key of a held write. No identifier contains a tilde. */
  private static final Pattern POSITION = Pattern.compile("([^~]*)~([0-9]{1,18})~(.*)");

  private static final String START_POSITION = "~0~";

  private static final long MAX_POSITION_MILLIS = 999_999_999_999_999_999L;

  /** Bounds the roster pages and the ledgers that a query loads. */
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
      boolean isDiscarded,
      String afterPatient,
      long afterMillis,
      String afterKey,
      int limit) {}

  /** The writes up to the position of {@code end}, or all if that is null. */
  record Answer(List<HeldSummary> writes, @Nullable HeldSummary end, boolean isMoving) {}

  /** A home with matching writes, whose ledger any thread can read. */
  private record Home(String patient, @Nullable TeamRef admissionTeam, ContentSnapshot content) {}

  /** The homes of one answer, which ends after {@code endPatient} unless that is null. */
  private record Selection(List<Home> homes, @Nullable String endPatient, boolean isMoving) {}

  HeldWriteListing(DataContext context) {
    this.context = context;
  }

  CompletableFuture<AdminService.Listing<HeldSummary>> listWrites(
      @Nullable String team,
      @Nullable String patient,
      boolean isDiscarded,
      @Nullable String after,
      int limit) {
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
                isDiscarded,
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
        .callHomeLeader(patient, LIST, createQuery, answer -> !answer.isMoving)
        .thenApply(answer -> List.of(answer))
        .exceptionallyCompose(
            failure ->
                ApiCalls.toApiException(failure).getCode() == ErrorCode.NOT_FOUND
                    ? completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<Answer> listInPartition(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.runQuery(state -> selectHomes(state, query)))
        .thenCompose(
            selection ->
                selection.homes.isEmpty()
                    ? completedFuture(finishAnswer(selection, List.of()))
                    : replica.store.runJob(
                        EventLoop.Priority.READ, store -> readWrites(store, selection, query)));
  }

  private static Selection selectHomes(Partition state, Query query) {
    if (query.home != null && query.patient != null) {
      PatientCopy home = state.findCopy(query.home, query.patient);
      if (home == null || home.getRole() == PatientCopy.Role.MIRROR) {
        return new Selection(List.of(), null, true);
      }
    }
    List<Home> selected = new ArrayList<>();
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
      if (copy.getHeldTotals().hasWrites(query.isDiscarded)
          && (query.team == null
              || copy.getAssignment().includesTeam(query.team)
              || (admissionTeam != null && admissionTeam.name().equals(query.team)))) {
        selected.add(new Home(patient, admissionTeam, copy.createSnapshot()));
      }
      if (++visitedCount == MAX_VISITED_PATIENTS) {
        return new Selection(selected, patient, false);
      }
    }
    return new Selection(selected, null, false);
  }

  /** Runs on a worker, and has one ledger in memory at a time. */
  private static Answer readWrites(Store store, Selection selection, Query query) {
    HeldWrite afterWrite = createPosition(query.afterMillis, query.afterKey);
    List<HeldSummary> writes = new ArrayList<>();
    for (Home home : selection.homes) {
      List<HeldWrite> ledgerWrites = home.content.readHeldWrites(store);
      if (ledgerWrites == null && query.patient != null) {
        return new Answer(List.of(), null, true);
      }
      for (HeldWrite write : ledgerWrites == null ? List.<HeldWrite>of() : ledgerWrites) {
        if (write.isDiscarded() == query.isDiscarded
            && (!home.patient.equals(query.afterPatient)
                || HeldWrite.ARRIVAL_ORDER.compare(write, afterWrite) > 0)) {
          if (writes.size() == query.limit) {
            return new Answer(writes, writes.getLast(), false);
          }
          writes.add(summarizeWrite(home.patient, write, home.admissionTeam));
        }
      }
    }
    return finishAnswer(selection, writes);
  }

  private static Answer finishAnswer(Selection selection, List<HeldSummary> writes) {
    HeldSummary end =
        selection.endPatient == null
            ? null
            : summarizeWrite(selection.endPatient, createPosition(MAX_POSITION_MILLIS, ""), null);
    return new Answer(writes, end, selection.isMoving);
  }

  /** Only the time and the key take part in the order. */
  private static HeldWrite createPosition(long heldAtMillis, String key) {
    return new HeldWrite(key, new Author("", ""), Reason.CONFLICT, heldAtMillis, 0);
  }

  static HeldSummary summarizeWrite(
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
}
