package io.epochsync.simulation.workload;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Checks that no disk holds the data of a purge that is reported as erased (I11). */
public final class ErasureAuditor {
  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Choices choices;
  private final Set<String> pendingPurges = new TreeSet<>();

  /** By purge, each node's {@link SimulatedNode#getOldDiskCount} when the purge was fenced. */
  private final Map<String, List<Integer>> oldDiskCounts = new TreeMap<>();

  private boolean areFaultsOver;

  ErasureAuditor(SimulatedCluster cluster, Choices choices) {
    this.cluster = cluster;
    this.choices = choices;
    checkers = cluster.getCheckers();
  }

  public boolean hasPendingPurges() {
    return !pendingPurges.isEmpty();
  }

  public void startSweep() {
    cluster.callNode(
        choices.selectElement(cluster.getNodes()),
        process -> process.getAdminService().startErasureSweep(AdminCall.of("admin")));
  }

  /**
   * Makes every purge pending again, and ends the exemptions. Every node must be running, and must
   * be a member of the cluster.
   */
  public void auditAllPurgesAgain() {
    areFaultsOver = true;
    pendingPurges.addAll(oldDiskCounts.keySet());
  }

  /** Asks for the status of each pending purge, and scans the disks for those that are erased. */
  public void pollPurges() {
    boolean permitsExemptions = !areFaultsOver;
    for (String id : pendingPurges) {
      cluster.handleResult(
          cluster.callNode(
              choices.selectElement(cluster.getNodes()),
              process -> process.getAdminService().getPurge(id)),
          status -> {
            if (status.purge().stage() == Purge.Stage.ERASED && pendingPurges.remove(id)) {
              scanDisks(status.purge(), node -> permitsExemptions && isExempt(node, id));
            }
          },
          _ -> {});
    }
  }

  /** Shows that the scan can find values, and that the sweeps have erased nothing else. */
  public void checkLiveValuesAreFound() {
    Set<String> missingMarkers = new TreeSet<>();
    for (String patient : checkers.writes().listPatients()) {
      if (!checkers.access().getLifetime(patient).isRevokeStarted()) {
        var records = checkers.writes().computeRecords(patient, Long.MAX_VALUE);
        records.keySet().removeAll(checkers.access().getPurgedRecords(patient));
        missingMarkers.addAll(
            MarkerScanner.findMarkers(records.toString().getBytes(StandardCharsets.UTF_8)));
      }
    }

    for (SimulatedNode node : cluster.getNodes()) {
      missingMarkers.removeAll(node.scanStores());
      missingMarkers.removeAll(node.scanLog());
    }
    for (SimulatedNode node : cluster.getNodes()) {
      if (!missingMarkers.isEmpty() && missingMarkers.removeAll(findSplitMarkers(node))) {
        checkers.statistics().countEvent("scans that found live values only in chunks");
      }
    }
    checkers
        .violations()
        .require(missingMarkers.isEmpty(), "live values are on no disk", missingMarkers);
  }

  void addPurge(String id) {
    pendingPurges.add(id);
    oldDiskCounts.putIfAbsent(
        id, cluster.getNodes().stream().map(SimulatedNode::getOldDiskCount).toList());
  }

  /**
   * Returns whether the cluster can be unaware of the data on {@code node}: it may have been
   * removed, or it has got an old disk after the purge, and may have been unreachable since. A
   * purge can be erased before its call returns, so an old disk on which no process has run is
   * exempt too.
   */
  private boolean isExempt(SimulatedNode node, String purge) {
    return node.wasRemovalRequested()
        || node.hasUnstartedOldDisk()
        || node.getOldDiskCount() > oldDiskCounts.get(purge).get(node.getId());
  }

  private Set<String> findSplitMarkers(SimulatedNode node) {
    StringBuilder content = new StringBuilder();
    node.visitDisks(bytes -> content.append(new String(bytes, StandardCharsets.ISO_8859_1)));
    String text = content.toString();
    return checkers
        .log()
        .findSplitMarkers(piece -> text.contains(new String(piece, StandardCharsets.ISO_8859_1)));
  }

  private void scanDisks(Purge purge, Predicate<SimulatedNode> isExempt) {
    checkers.statistics().countEvent("erased purges");
    Set<String> purgedValues = new TreeSet<>();
    checkers.writes().listOperations(purge.patient()).stream()
        .filter(
            operation -> purge.records().isEmpty() || purge.records().contains(operation.record()))
        .forEach(
            operation ->
                operation
                    .set()
                    .forEach(
                        field -> purgedValues.addAll(MarkerScanner.findMarkers(field.json()))));
    boolean wasHandedOffInChunks =
        !Collections.disjoint(purgedValues, checkers.log().findSplitMarkers(_ -> true));
    for (SimulatedNode node : cluster.getNodes()) {
      if (!isExempt.test(node)) {
        requireErased(
            "I11: a store holds erased data", node.scanStores(), purgedValues, node, purge);
        requireErased("I11: a log holds erased data", node.scanLog(), purgedValues, node, purge);
        if (wasHandedOffInChunks) {
          requireErased(
              "I11: a disk holds erased data in chunks",
              findSplitMarkers(node),
              purgedValues,
              node,
              purge);
        }
      }
    }
  }

  private void requireErased(
      String rule,
      Set<String> storedMarkers,
      Set<String> purgedValues,
      SimulatedNode node,
      Purge purge) {
    storedMarkers.retainAll(purgedValues);
    checkers.violations().require(storedMarkers.isEmpty(), rule, node, storedMarkers, purge);
  }
}
