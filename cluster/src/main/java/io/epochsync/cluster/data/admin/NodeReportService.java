package io.epochsync.cluster.data.admin;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.page.CursorExplanation;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Member;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers reports from the leaders of the partitions, so each includes every finished call. */
public final class NodeReportService implements ReportService {
  private static final PartitionCall<TeamQuery, Members> LIST_MEMBERS =
      PartitionCall.createQuery(
          RpcTypes.LIST_MEMBERS, TeamQuery.class, Members.class, NodeReportService::readMembers);
  private static final PartitionCall<TeamQuery, Patients> LIST_PATIENTS =
      PartitionCall.createQuery(
          RpcTypes.LIST_PATIENTS, TeamQuery.class, Patients.class, NodeReportService::readPatients);
  private static final PartitionCall<TeamQuery, Devices> LIST_DEVICES =
      PartitionCall.createQuery(
          RpcTypes.LIST_DEVICES, TeamQuery.class, Devices.class, NodeReportService::readDevices);

  /** A page of patients ends after this many names of teams, so that it fits an RPC. */
  static final int MAX_PAGE_TEAM_COUNT = 20_000;

  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionRouter router;
  private final Directories directories;
  private final DeviceConfirmations devices;
  private final DeviceLookup deviceLookup;
  private final PartitionCall<CursorQuery, CursorExplanation> explainCall;

  private record TeamQuery(String team, String after, int limit) {}

  private record Members(List<Member> items) {}

  private record Devices(List<DeviceSync> items) {}

  /** The list goes on if {@code items} has more than {@code pageLength}. */
  private record Patients(List<PatientSummary> items, int pageLength) {}

  public NodeReportService(
      EventLoop loop,
      ClusterView view,
      CursorCodec cursors,
      PartitionRouter router,
      Directories directories,
      DeviceConfirmations devices) {
    this.loop = loop;
    this.view = view;
    this.router = router;
    this.directories = directories;
    this.devices = devices;
    deviceLookup = new DeviceLookup(loop, router, directories);
    explainCall =
        PartitionCall.createQuery(
            RpcTypes.EXPLAIN_CURSOR,
            CursorQuery.class,
            CursorExplanation.class,
            (state, query) ->
                CursorExplanation.create(
                    state,
                    query.team(),
                    query.reader(),
                    cursors.decode(query.cursor(), query.team(), query.reader().user())));
    List.of(LIST_MEMBERS, LIST_PATIENTS, LIST_DEVICES, explainCall).forEach(router::register);
  }

  @Override
  public CompletableFuture<UserReport> readUser(String user) {
    return runOnLoop(() -> deviceLookup.readUser(user));
  }

  @Override
  public CompletableFuture<DeviceReport> readDevice(String device) {
    return runOnLoop(() -> deviceLookup.readDevice(device));
  }

  @Override
  public CompletableFuture<AdminService.Listing<Directory.PatientListing>> listAllPatients(
      @Nullable String after, int limit, boolean allowsPartial) {
    return runOnLoop(
        () ->
            PatientListing.listPatients(
                view,
                new ListingCalls(loop, router, allowsPartial),
                after == null ? "" : after,
                limit));
  }

  @Override
  public CompletableFuture<AdminService.Listing<Member>> listMembers(
      String team, @Nullable String after, int limit) {
    return runOnLoop(
        () ->
            callTeam(team, LIST_MEMBERS, createQuery(team, after, limit))
                .thenApply(
                    members ->
                        AdminService.Listing.createPage(members.items, limit, Member::user)));
  }

  @Override
  public CompletableFuture<AdminService.Listing<DeviceSync>> listDevices(
      String team, @Nullable String after, int limit) {
    // A position has spaces, which a query string would have to escape. No ID has a tilde.
    return runOnLoop(
        () ->
            callTeam(
                    team,
                    LIST_DEVICES,
                    createQuery(team, after == null ? null : after.replace('~', ' '), limit))
                .thenApply(
                    devices ->
                        AdminService.Listing.createPage(
                            devices.items,
                            limit,
                            sync -> sync.formatPosition().replace(' ', '~'))));
  }

  @Override
  public CompletableFuture<AdminService.Listing<PatientSummary>> listPatients(
      String team, @Nullable String after, int limit) {
    return runOnLoop(
        () ->
            callTeam(team, LIST_PATIENTS, createQuery(team, after, limit))
                .thenApply(
                    patients ->
                        AdminService.Listing.createPage(
                            patients.items, patients.pageLength, PatientSummary::patient)));
  }

  @Override
  public CompletableFuture<AdminService.Listing<Purge>> listPurges(
      @Nullable String after, int limit, boolean allowsPartial) {
    return runOnLoop(
        () ->
            PurgeListing.listPurges(
                view, new ListingCalls(loop, router, allowsPartial), after, limit));
  }

  @Override
  public CompletableFuture<AdminService.Listing<AuditEvent>> listAuditEvents(
      AuditFilter filter, @Nullable String after, int limit, boolean allowsPartial) {
    return runOnLoop(
        () ->
            AuditTrail.listEvents(
                view, new ListingCalls(loop, router, allowsPartial), filter, after, limit));
  }

  @Override
  public CompletableFuture<List<DeviceSync>> listPendingDevices(String patient) {
    return runOnLoop(
        () ->
            directories
                .readPatients(List.of(patient))
                .thenCompose(
                    entries -> {
                      PatientEntry entry = entries.get(patient);
                      if (entry == null) {
                        throw Directories.createUnknownPatientError(patient);
                      }
                      return devices.listPendingDevices(
                          entry.getCurrentAndFormerTeams(), patient, List.of());
                    }));
  }

  @Override
  public CompletableFuture<CursorExplanation> explainCursor(CursorQuery query) {
    return runOnLoop(() -> callTeam(query.team(), explainCall, query));
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> call) {
    return ApiCalls.runOnLoop(loop, call);
  }

  private <Q, R> CompletableFuture<R> callTeam(String team, PartitionCall<Q, R> call, Q request) {
    return view.requireTeam(team)
        .thenCompose(found -> router.callLeader(found.partition(), call, request));
  }

  /** One item more than {@code limit} shows whether the list goes on. */
  private static TeamQuery createQuery(String team, @Nullable String after, int limit) {
    return new TeamQuery(team, after == null ? "" : after, limit + 1);
  }

  private static Members readMembers(Partition state, TeamQuery query) {
    return new Members(
        Stream.ofNullable(state.findTeam(query.team))
            .flatMap(team -> team.streamMembersAfter(query.after))
            .limit(query.limit)
            .toList());
  }

  private static Devices readDevices(Partition state, TeamQuery query) {
    Team team = state.findTeam(query.team);
    return new Devices(
        team == null
            ? List.of()
            : team.getDeviceRegistry()
                .streamDevicesAfter(query.after)
                .filter(DeviceSync::hasCopy)
                .limit(query.limit)
                .toList());
  }

  private static Patients readPatients(Partition state, TeamQuery query) {
    Team team = state.findTeam(query.team);
    Iterator<PatientCopy> copies =
        team == null ? Collections.emptyIterator() : team.streamCopiesAfter(query.after).iterator();
    List<PatientSummary> items = new ArrayList<>();
    for (int teamCount = 0; copies.hasNext(); ) {
      PatientCopy copy = copies.next();
      List<String> teams = copy.getAssignment().getTeamNames();
      items.add(
          new PatientSummary(
              copy.getPatient(), teams, copy.getAssignment().epoch(), copy.getVersion()));
      teamCount += teams.size();
      if (items.size() == query.limit || teamCount > MAX_PAGE_TEAM_COUNT) {
        return new Patients(items, items.size() - 1);
      }
    }
    return new Patients(items, items.size());
  }
}
