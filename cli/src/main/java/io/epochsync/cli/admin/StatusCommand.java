package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code admin status} command. */
@Command(
    name = "status",
    description =
        "Print the nodes, and the partitions that have no leader or a replica that is not serving.")
final class StatusCommand extends AdminSubcommand implements Callable<Integer> {
  @Option(names = "--partitions", description = "List every partition.")
  private boolean listsAllPartitions;

  record GroupRow(
      String partition,
      @Nullable Integer leader,
      List<String> replicas,
      int teams,
      long maxLag,
      List<String> waitingFor) {}

  @Override
  public Integer call() throws IOException {
    JsonNode status = getClient().send("GET", "/cluster");
    ObjectNode view =
        Json.MAPPER
            .createObjectNode()
            .put("cluster", status.path("clusterId").asText())
            .put("state", describeState(status))
            .put("partitionCount", status.path("partitions").size());
    for (String member :
        List.of("replicationFactor", "teamCount", "signingKeyId", "featureLevel", "nodes")) {
      view.set(member, status.get(member).deepCopy());
    }
    view.path("nodes").forEach(node -> summarizeHistory((ObjectNode) node));
    List<GroupRow> rows =
        Stream.concat(Stream.of(status.path("controller")), status.path("partitions").valueStream())
            .map(StatusCommand::describeGroup)
            .filter(
                row -> listsAllPartitions || row.leader() == null || !row.waitingFor().isEmpty())
            .toList();
    if (!rows.isEmpty()) {
      view.set("partitions", Json.MAPPER.valueToTree(rows));
    }
    getOutput().printDocument(status, view);
    printWarnings(status);
    return 0;
  }

  /** Replaces the samples of {@code node} with their highest latency. */
  private static void summarizeHistory(ObjectNode node) {
    node.put(
        "peakRequestMillis",
        node.path("history")
            .valueStream()
            .mapToLong(sample -> sample.path("requestMillis").asLong())
            .max()
            .orElse(0));
    node.remove("history");
  }

  private static String describeState(JsonNode status) {
    if (!status.path("isCurrent").asBoolean()) {
      return "the controller did not answer; this is the cached view of node "
          + status.path("reportingNode");
    }
    if (status.path("isClosed").asBoolean()) {
      return "closed to tablets after a restore";
    }
    return status.path("isSettled").asBoolean() ? "settled" : "replicas are unavailable or moving";
  }

  private static GroupRow describeGroup(JsonNode group) {
    List<String> replicas = new ArrayList<>();
    List<String> waitingFor = new ArrayList<>();
    long maxLag = 0;
    for (JsonNode replica : group.path("replicas")) {
      replicas.add(
          replica.path("node")
              + (replica.path("role").asText().equals("learner") ? " (learner)" : ""));
      maxLag = Math.max(maxLag, replica.path("lag").asLong());
      if (replica.hasNonNull("waitingFor")) {
        waitingFor.add("node " + replica.path("node") + ": " + replica.path("waitingFor").asText());
      }
    }
    int partition = group.path("id").asInt();
    int leader = group.path("leader").asInt();
    return new GroupRow(
        partition < 0 ? "controller" : Integer.toString(partition),
        leader < 0 ? null : leader,
        replicas,
        group.path("teamCount").asInt(),
        maxLag,
        waitingFor);
  }
}
