package io.epochsync.simulation.workload;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;

/** Checks that no disk holds the data of a purge that is reported as erased (I11). */
public final class ErasureAuditor {
  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Choices choices;
  private final Set<String> pendingPurges = new TreeSet<>();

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

  /** Asks for the status of each pending purge, and scans the disks for those that are erased. */
  public void pollPurges() {
    for (String id : pendingPurges) {
      cluster.handleResult(
          cluster.callNode(
              choices.selectElement(cluster.getNodes()),
              process -> process.getAdminService().getPurge(id)),
          status -> {
            if (status.purge().stage() == Purge.Stage.ERASED && pendingPurges.remove(id)) {
              scanDisks(status.purge());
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
    missingMarkers.removeAll(checkers.log().findSplitMarkers());
    checkers
        .violations()
        .require(missingMarkers.isEmpty(), "live values are on no disk", missingMarkers);
  }

  void addPurge(String id) {
    pendingPurges.add(id);
  }

  private void scanDisks(Purge purge) {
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
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.isExemptFromErasure()) {
        requireErased(
            "I11: a store holds erased data", node.scanStores(), purgedValues, node, purge);
        requireErased("I11: a log holds erased data", node.scanLog(), purgedValues, node, purge);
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
