package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.model.Lists;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the stores of a user or a device in the registries of teams. Owned by the event loop. */
public final class DeviceLookup {
  public static final PartitionCall<Query, Stores> FIND =
      PartitionCall.createQuery(
          RpcTypes.FIND_DEVICE, Query.class, Stores.class, DeviceLookup::findUserStores);

  public static final PartitionCall<Scan, ScanResult> SCAN =
      PartitionCall.createQuery(
          RpcTypes.SCAN_DEVICE, Scan.class, ScanResult.class, DeviceLookup::scanNextTeam);

  /** By then, the nodes have committed the pulls that they had buffered. */
  private static final long SECOND_QUERY_DELAY_MILLIS =
      DeviceConfirmations.FLUSH_DELAY_MILLIS + 250;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final Directories directories;

  record Query(String team, String user) {}

  record Stores(List<DeviceSync> items) {}

  record Scan(String device, String afterTeam) {}

  /** {@code team} is null after the partition's last team. */
  record ScanResult(@Nullable String team, List<DeviceSync> stores, boolean isRevoked) {}

  DeviceLookup(EventLoop loop, PartitionRouter router, Directories directories) {
    this.loop = loop;
    this.router = router;
    this.directories = directories;
  }

  CompletableFuture<ReportService.UserReport> readUser(String user) {
    return router
        .callLeader(
            directories.getPartition(user), Directories.READ_USER_LISTING, Target.ofUser(user))
        .thenCompose(this::addStores);
  }

  /** Scans every registry, one team at a time in each partition. */
  CompletableFuture<ReportService.DeviceReport> readDevice(String device) {
    List<DeviceSync> stores = new ArrayList<>();
    return Futures.callAll(
            router.listPartitions(),
            partition -> scanPartition(partition, new Scan(device, ""), stores))
        .thenApply(
            revocations ->
                new ReportService.DeviceReport(
                    !revocations.contains(false),
                    stores.stream().sorted(Comparator.comparing(DeviceSync::team)).toList()));
  }

  /**
   * Returns whether {@code device} has pulled a team as {@code user}, or as anyone if that is null.
   */
  CompletableFuture<Boolean> hasEverPulled(@Nullable String user, String device) {
    return hasRecordedPull(user, device)
        .thenCompose(
            hasPulled -> {
              if (hasPulled) {
                return completedFuture(true);
              }
              return Futures.completeAfter(loop, SECOND_QUERY_DELAY_MILLIS, null)
                  .thenCompose(_ -> hasRecordedPull(user, device));
            });
  }

  private CompletableFuture<Boolean> hasRecordedPull(@Nullable String user, String device) {
    return user == null
        ? readDevice(device).thenApply(report -> !report.stores().isEmpty())
        : readUser(user)
            .thenApply(
                report ->
                    report.stores().stream()
                        .anyMatch(sync -> sync.reader().device().equals(device)));
  }

  private CompletableFuture<ReportService.UserReport> addStores(Directory.UserListing user) {
    return Futures.callAll(
            Lists.union(user.entry().teams(), user.entry().formerTeams()),
            team -> router.callLeader(team.partition(), FIND, new Query(team.name(), user.user())))
        .thenApply(
            teams ->
                new ReportService.UserReport(
                    user, teams.stream().flatMap(stores -> stores.items.stream()).toList()));
  }

  /** Adds to {@code stores}, and returns whether {@code partition} has revoked the device. */
  private CompletableFuture<Boolean> scanPartition(
      int partition, Scan scan, List<DeviceSync> stores) {
    return router
        .callLeader(partition, SCAN, scan)
        .thenComposeAsync(
            result -> {
              stores.addAll(result.stores);
              return result.team == null
                  ? completedFuture(result.isRevoked)
                  : scanPartition(partition, new Scan(scan.device, result.team), stores);
            },
            loop::execute);
  }

  private static Stores findUserStores(Partition state, Query query) {
    Team team = state.findTeam(query.team);
    return new Stores(
        team == null ? List.of() : team.getDeviceRegistry().streamUserStores(query.user).toList());
  }

  private static ScanResult scanNextTeam(Partition state, Scan scan) {
    boolean isRevoked = state.getDirectory().getRevokedDevices().containsDevice(scan.device);
    for (Team team : state.getTeams()) {
      if (team.getName().compareTo(scan.afterTeam) > 0) {
        return new ScanResult(
            team.getName(),
            team.getDeviceRegistry()
                .streamDevicesAfter("")
                .filter(sync -> sync.reader().device().equals(scan.device))
                .toList(),
            isRevoked);
      }
    }
    return new ScanResult(null, List.of(), isRevoked);
  }
}
