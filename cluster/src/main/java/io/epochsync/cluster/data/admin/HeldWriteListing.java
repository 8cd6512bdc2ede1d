package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.HeldWriteService.HeldSummary;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists held or discarded writes. Owned by the event loop. */
public final class HeldWriteListing {
  public static final PartitionCall<Query, Reply> LIST =
      PartitionCall.create(
          RpcTypes.LIST_HELD_WRITES, Query.class, Reply.class, HeldWriteListing::listInPartition);

  /** The patient, arrival time and key of a held write. No identifier contains a tilde. */
  private static final Pattern POSITION = Pattern.compile("([^~]*)~([0-9]{1,18})~(.*)");

  private static final String START_POSITION = "~0~";

  private static final long MAX_POSITION_MILLIS = 999_999_999_999_999_999L;

  /** Bounds the roster pages and the ledgers that a query loads. */
  private static final int MAX_SELECTED_PATIENTS = 128;

  /** Bounds one step of the state thread. */
  static final int MAX_VISITED_ENTRIES = 4096;

  private static final Comparator<HeldSummary> LISTING_ORDER =
      Comparator.comparing(HeldSummary::patient)
          .thenComparingLong(HeldSummary::heldAtMillis)
          .thenComparing(HeldSummary::key);

  private final EventLoop loop;
  private final ListingCalls calls;
  private final Directories directories;

  /** {@code home} is the expected home of the patient of {@code filter}. */
  record Query(
      HeldWriteService.Filter filter,
      @Nullable String home,
      String afterPatient,
      long afterMillis,
      String afterKey,
      int limit) {
    Query restrictToPatient(String patient, String patientHome) {
      return new Query(
          new HeldWriteService.Filter(
              filter.team(),
              patient,
              filter.search(),
              filter.isDiscarded(),
              filter.reason(),
              filter.user()),
          patientHome,
          afterPatient,
          afterMillis,
          afterKey,
          limit);
    }
  }

  /** The writes up to the position of {@code end}, or all if that is null. */
  record Response(List<HeldSummary> writes, @Nullable HeldSummary end, boolean isMoving) {}

  record Reply(
      Response response,
      MovingPatients.Departures departures,
      List<MovingPatients.Source> sources) {
    boolean isAtHome() {
      return !response.isMoving;
    }

    /** Returns the answer without the writes of the sources that {@code filter} rejects. */
    Response filterSources(Predicate<MovingPatients.Source> filter) {
      Set<String> rejected =
          sources.stream()
              .filter(filter.negate())
              .map(MovingPatients.Source::patient)
              .collect(Collectors.toSet());
      return new Response(
          response.writes.stream().filter(write -> !rejected.contains(write.patient())).toList(),
          response.end,
          response.isMoving);
    }
  }

  /** A home with matching writes, whose ledger any thread can read. */
  private record Home(
      String patient,
      @Nullable TeamRef admissionTeam,
      ContentSnapshot content,
      long loadBytes,
      MovingPatients.@Nullable Source source) {}

  /** The homes of one answer, which ends after {@code endPatient} unless that is null. */
  private record Selection(List<Home> homes, @Nullable String endPatient, boolean isMoving) {}

  HeldWriteListing(EventLoop loop, ListingCalls calls, Directories directories) {
    this.loop = loop;
    this.calls = calls;
    this.directories = directories;
  }

  CompletableFuture<AdminService.Listing<HeldSummary>> listWrites(
      HeldWriteService.Filter filter, @Nullable String after, int limit) {
    MatchResult position =
        MergedListing.parsePosition(POSITION, after == null ? START_POSITION : after);
    // All writes of a patient or a team can be in one partition, so each may fill the page.
    MergedListing listing = new MergedListing(limit, 1);
    Query query =
        new Query(
            filter,
            null,
            position.group(1),
            Long.parseLong(position.group(2)),
            position.group(3),
            listing.getPartitionLimit());
    String patient = filter.patient();
    return (patient == null
            ? listAtAllHomes(query)
            : MovingPatients.ignoreUnknownPatient(listAtHome(patient, query)))
        .thenApply(
            responses -> {
              AdminService.Listing<HeldSummary> page =
                  listing.mergeParts(
                      responses.stream()
                          .map(response -> new MergedListing.Part<>(response.writes, response.end))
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

  private CompletableFuture<List<Response>> listAtAllHomes(Query query) {
    MovingPatients moving = new MovingPatients(loop, directories);
    return callAllPartitions(query)
        .thenCompose(
            replies -> {
              Set<String> foundPatients = new HashSet<>();
              for (Reply reply : replies) {
                moving.addDepartures(reply.departures);
                reply.sources.forEach(moving::addSource);
                reply
                    .filterSources(_ -> false)
                    .writes
                    .forEach(write -> foundPatients.add(write.patient()));
              }
              return moving
                  .queryHomes(foundPatients, LIST, query::restrictToPatient, Reply::isAtHome)
                  .thenApply(
                      homeReplies ->
                          Stream.concat(replies.stream(), homeReplies.stream())
                              .map(reply -> reply.filterSources(moving::isCurrent))
                              .toList());
            });
  }

  /** Asks again if the content of a selected home was deleted before it was read. */
  private CompletableFuture<List<Reply>> callAllPartitions(Query query) {
    return calls
        .callAllLeaders(LIST, query)
        .thenCompose(
            replies ->
                replies.stream().anyMatch(reply -> reply.response.isMoving)
                    ? callAllPartitions(query)
                    : completedFuture(replies));
  }

  /** Awaits the end of a handoff. */
  private CompletableFuture<Response> listAtHome(String patient, Query query) {
    return directories
        .callHomeLeader(
            patient, LIST, home -> query.restrictToPatient(patient, home), Reply::isAtHome)
        .thenApply(Reply::response);
  }

  private static CompletableFuture<Reply> listInPartition(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.runQuery(state -> selectHomes(state, query)))
        .thenCompose(selection -> createReply(replica, selection, query));
  }

  private static CompletableFuture<Reply> createReply(
      PartitionReplica replica, Selection selection, Query query) {
    var departures = MovingPatients.listDepartures(replica, entry -> matchesQuery(entry, query));
    var sources = selection.homes.stream().flatMap(home -> Stream.ofNullable(home.source)).toList();
    return (selection.homes.isEmpty()
            ? completedFuture(finishResponse(selection, List.of()))
            : replica.loader.readContent(
                selection.homes.stream().mapToLong(Home::loadBytes).max().orElseThrow(),
                store -> readWrites(store, selection, query)))
        .thenApply(response -> new Reply(response, departures, sources));
  }

  private static boolean matchesQuery(HeldListing.Entry entry, Query query) {
    String team = query.filter.team();
    String search = query.filter.search();
    return entry.totals().hasWrites(query.filter.isDiscarded())
        && entry.patient().compareTo(query.afterPatient) >= 0
        && (query.home == null || entry.handoffId() == null)
        && (team == null || entry.teams().contains(team))
        && (search == null
            || entry.patient().toLowerCase(Locale.ROOT).contains(search.toLowerCase(Locale.ROOT)));
  }

  private static Selection selectHomes(Partition state, Query query) {
    String onlyPatient = query.filter.patient();
    if (query.home != null
        && onlyPatient != null
        && !state.getHeldListing().hasHomeCopy(query.home, onlyPatient)) {
      return new Selection(List.of(), null, true);
    }
    // A patient's ID is at or after the position of each page of its own listing.
    String firstPatient =
        onlyPatient == null || onlyPatient.compareTo(query.afterPatient) < 0
            ? query.afterPatient
            : onlyPatient;
    Iterator<HeldListing.Entry> entries =
        state
            .getHeldListing()
            .streamEntriesFrom(query.filter.team(), firstPatient)
            .takeWhile(entry -> onlyPatient == null || onlyPatient.equals(entry.patient()))
            .iterator();
    List<HeldListing.Entry> selected = new ArrayList<>();
    String endPatient = null;
    for (int visitedCount = 1; endPatient == null && entries.hasNext(); visitedCount++) {
      HeldListing.Entry entry = entries.next();
      if (matchesQuery(entry, query)) {
        selected.add(entry);
      }
      if (visitedCount == MAX_VISITED_ENTRIES || selected.size() == MAX_SELECTED_PATIENTS) {
        endPatient = entry.patient();
      }
    }
    return new Selection(
        selected.stream().map(entry -> findHome(state, entry)).toList(), endPatient, false);
  }

  private static Home findHome(Partition state, HeldListing.Entry entry) {
    PatientCopy copy = state.getHeldListing().getCopy(entry);
    // The home of a patient without a team is in the partition of its directory entry.
    PatientEntry listed =
        copy.getAssignment().home().isUnassigned()
            ? state.getDirectory().findPatient(entry.patient())
            : null;
    return new Home(
        entry.patient(),
        listed == null ? null : listed.findAdmissionTeam(),
        copy.createSnapshot(),
        copy.estimateLoadBytes(),
        MovingPatients.Source.find(state.getHeldListing(), entry));
  }

  /** Runs on a worker, and has one ledger in memory at a time. */
  private static Response readWrites(Store store, Selection selection, Query query) {
    HeldWrite afterWrite = createPosition(query.afterMillis, query.afterKey);
    List<HeldSummary> writes = new ArrayList<>();
    for (Home home : selection.homes) {
      List<HeldWrite> ledgerWrites = home.content.readHeldWrites(store);
      if (ledgerWrites == null) {
        return new Response(List.of(), null, true);
      }
      for (HeldWrite write : ledgerWrites) {
        if (matchesFilter(write, query.filter)
            && (!home.patient.equals(query.afterPatient)
                || HeldWrite.ARRIVAL_ORDER.compare(write, afterWrite) > 0)) {
          if (writes.size() == query.limit) {
            return new Response(writes, writes.getLast(), false);
          }
          writes.add(summarizeWrite(home.patient, write, home.admissionTeam));
        }
      }
    }
    return finishResponse(selection, writes);
  }

  private static boolean matchesFilter(HeldWrite write, HeldWriteService.Filter filter) {
    return write.isDiscarded() == filter.isDiscarded()
        && (filter.reason() == null || filter.reason() == write.reason())
        && (filter.user() == null || filter.user().equals(write.author().user()));
  }

  private static Response finishResponse(Selection selection, List<HeldSummary> writes) {
    HeldSummary end =
        selection.endPatient == null
            ? null
            : summarizeWrite(selection.endPatient, createPosition(MAX_POSITION_MILLIS, ""), null);
    return new Response(writes, end, selection.isMoving);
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
        write.getArrivalMillis(),
        admissionTeam == null ? null : admissionTeam.name());
  }
}
