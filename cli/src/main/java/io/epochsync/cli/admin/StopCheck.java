package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides from a cluster's status whether some nodes can stop together. */
final class StopCheck {
  private StopCheck() {}

  /** Returns why {@code nodes} must keep running, or null. */
  static @Nullable String findRefusal(JsonNode status, List<Integer> nodes) {
    Map<Integer, String> healthByNode = new HashMap<>();
    status
        .path("nodes")
        .forEach(node -> healthByNode.put(node.path("id").asInt(), node.path("health").asText()));
    for (int node : nodes) {
      if (!healthByNode.containsKey(node)) {
        return "node " + node + " does not exist";
      }
    }
    if (!status.path("isCurrent").asBoolean()) {
      return "the controller did not respond, so the condition of the other nodes is unknown";
    }
    IntPredicate isRemaining = node -> !nodes.contains(node) && "up".equals(healthByNode.get(node));
    List<String> groups =
        streamGroups(status)
            .filter(group -> hasReplicaOn(group, nodes))
            .filter(group -> !keepsMajority(group.path("replicas"), isRemaining))
            .map(group -> group.path("id").asInt() < 0 ? "controller" : group.path("id").asText())
            .toList();
    return groups.isEmpty()
        ? null
        : "these partitions would have no serving majority: " + String.join(", ", groups);
  }

  /**
   * Returns whether the drain or removal of {@code nodes} is complete. A large cluster, in which
   * some other node is always down, may never be settled.
   */
  static boolean areEvacuated(JsonNode status, List<Integer> nodes) {
    return status.path("isCurrent").asBoolean()
        && streamGroups(status).noneMatch(group -> hasReplicaOn(group, nodes))
        && status
            .path("nodes")
            .valueStream()
            .filter(node -> nodes.contains(node.path("id").asInt()))
            .noneMatch(node -> node.path("mode").asText().equals("removing"));
  }

  /** Divides the nodes into batches in which no two share a partition or the controller. */
  static List<List<Integer>> planBatches(JsonNode status) {
    Map<Integer, Set<Integer>> neighborsByNode = new TreeMap<>();
    status
        .path("nodes")
        .valueStream()
        .filter(node -> !node.path("mode").asText().equals("removed"))
        .forEach(node -> neighborsByNode.put(node.path("id").asInt(), new HashSet<>()));
    streamGroups(status)
        .map(group -> group.findValues("node").stream().map(JsonNode::asInt).toList())
        .forEach(
            nodes ->
                nodes.forEach(
                    node ->
                        neighborsByNode.computeIfAbsent(node, _ -> new HashSet<>()).addAll(nodes)));
    List<List<Integer>> batches = new ArrayList<>();
    neighborsByNode.forEach(
        (node, neighbors) ->
            batches.stream()
                .filter(batch -> Collections.disjoint(neighbors, batch))
                .findFirst()
                .ifPresentOrElse(
                    batch -> batch.add(node), () -> batches.add(new ArrayList<>(List.of(node)))));
    return batches;
  }

  private static boolean hasReplicaOn(JsonNode group, List<Integer> nodes) {
    return group.findValues("node").stream().anyMatch(node -> nodes.contains(node.asInt()));
  }

  private static Stream<JsonNode> streamGroups(JsonNode status) {
    return Stream.concat(
        status.path("partitions").valueStream(), Stream.of(status.path("controller")));
  }

  /** A learner can become a voter at any time, so it counts toward the size of the majority. */
  private static boolean keepsMajority(JsonNode replicas, IntPredicate isRemaining) {
    long servingCount =
        replicas
            .valueStream()
            .filter(
                replica ->
                    isRemaining.test(replica.path("node").asInt())
                        && !replica.hasNonNull("waitingFor")
                        && replica.path("isCaughtUp").asBoolean()
                        && !replica.path("role").asText().equals("learner"))
            .count();
    return servingCount > replicas.size() / 2;
  }
}
