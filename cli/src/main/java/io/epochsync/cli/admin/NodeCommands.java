package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.runtime.ControlConfig;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin node} commands. */
@Command(name = "node", description = "Add, drain, remove and replace nodes, or declare them lost.")
final class NodeCommands extends AdminSubcommand {
  private static final List<Map.Entry<String, String>> RISK_EXPLANATIONS =
      List.of(
          Map.entry("none", "lose nothing."),
          Map.entry(
              "if_disk_is_old",
              "can lose acknowledged writes only if the disk of a restarted or unreachable node was wiped or restored from a copy."),
          Map.entry(
              "majority_lost",
              "LOSE every acknowledged write that only lost and empty nodes had."));

  /** The nodes that a command changes together. */
  static final class Target {
    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Node IDs.")
    List<Integer> nodes = List.of();
  }

  /** Whether a command waits for the moves that it causes. */
  static final class Wait {
    @Option(names = "--wait", description = "Show progress until all replicas have moved.")
    boolean waitsForMoves;
  }

  @Command(
      name = "add",
      description = "Activate spares, cancel drains, or let removed nodes join again.")
  void addNodes(@Mixin Target target, @Mixin Wait wait) throws IOException {
    changeNodes(target.nodes, wait, "add", Map.of());
  }

  @Command(
      name = "ok-to-stop",
      description = "Exit with 0 only if every partition keeps a majority without these nodes.")
  int checkStop(
      @Parameters(arity = "1..*", paramLabel = "NODE", description = "Node IDs.")
          List<Integer> nodes)
      throws IOException {
    ControlConfig timing =
        ControlConfig.DEFAULT.scaleToCluster(
            getClient().send("GET", "/cluster").path("nodes").size());
    // Until then, the status can miss a crash that preceded this command.
    AdminClient.sleepMillis(timing.getDownTimeoutMillis() + timing.heartbeatMillis());
    String reason = StopCheck.findRefusal(getClient().send("GET", "/cluster"), nodes);
    getOutput()
        .printDocument(
            Json.MAPPER.createObjectNode().put("isOkToStop", reason == null).put("reason", reason));
    return reason == null ? 0 : 1;
  }

  @Command(
      name = "batches",
      description = "List batches of nodes that share no partition, and so can restart together.")
  void listBatches() throws IOException {
    List<List<Integer>> batches = StopCheck.planBatches(getClient().send("GET", "/cluster"));
    ObjectNode text = Json.MAPPER.createObjectNode();
    for (List<Integer> batch : batches) {
      text.put("batch " + (text.size() + 1), joinNodes(batch, " "));
    }
    getOutput().printDocument(Json.MAPPER.valueToTree(Map.of("batches", batches)), text);
  }

  @Command(name = "drain", description = "Move all replicas off nodes, which stay members.")
  void drainNodes(@Mixin Target target, @Mixin Wait wait) throws IOException {
    changeNodes(target.nodes, wait, "drain", Map.of());
  }

  @Command(
      name = "remove",
      description = "Move all replicas off nodes, running or not, and remove them.")
  void removeNodes(@Mixin Target target, @Mixin Wait wait) throws IOException {
    changeNodes(target.nodes, wait, "remove", Map.of());
  }

  @Command(name = "replace", description = "Activate another node and remove this one.")
  void replaceNode(
      @Parameters(paramLabel = "NODE", description = "Node ID.") int node,
      @Mixin Wait wait,
      @Option(
              names = "--with",
              required = true,
              paramLabel = "NODE",
              description = "A node that has joined the cluster.")
          int replacement)
      throws IOException {
    changeNodes(List.of(node), wait, "replace", Map.of("replacement", replacement));
  }

  @Command(
      name = "declare-lost",
      description =
          "State permanently that a node never returns, so that restarted replicas stop waiting for it. Without --confirm, print what could be lost and change nothing.")
  int declareLost(
      @Parameters(paramLabel = "NODE", description = "Node ID.") int node,
      @Option(
              names = "--confirm",
              paramLabel = "CODE",
              description = "The code that this command prints without --confirm.")
          @Nullable String confirmation)
      throws IOException {
    String path = "/cluster/nodes/" + node;
    if (confirmation == null) {
      JsonNode assessment = getClient().send("GET", path + "/loss-assessment");
      getOutput().printDocument(assessment);
      explainAssessment(assessment);
      return 1;
    }
    getOutput()
        .printResult(
            getClient().send("POST", path + "/declare-lost", Map.of("confirmation", confirmation)),
            "Node " + node + " is declared lost. Replace or remove it to recreate its replicas.");
    return 0;
  }

  private void explainAssessment(JsonNode assessment) {
    List<String> risks = assessment.findValuesAsText("risk");
    for (Map.Entry<String, String> explanation : RISK_EXPLANATIONS) {
      int count = Collections.frequency(risks, explanation.getKey());
      if (count > 0) {
        getOutput()
            .printDiagnostic(count + " of " + risks.size() + " groups " + explanation.getValue());
      }
    }
    getOutput()
        .printDiagnostic(
            "Nothing has changed. If the disk of node "
                + assessment.path("node")
                + " can still be read, start the node. Otherwise repeat this command with --confirm "
                + assessment.path("confirmation").asText()
                + ", which cannot be undone.");
  }

  private void changeNodes(List<Integer> nodes, Wait wait, String action, Map<String, Integer> body)
      throws IOException {
    JsonNode response =
        getClient().send("POST", "/cluster/nodes/" + joinNodes(nodes, ",") + "/" + action, body);
    if (wait.waitsForMoves) {
      printWarnings(
          pollUntil(
              "/cluster",
              status ->
                  status.path("isSettled").asBoolean()
                      || (!action.equals("add") && StopCheck.areEvacuated(status, nodes)),
              status -> describeProgress(status, nodes)));
    }
    getOutput()
        .printResult(
            response,
            "Request to "
                + action
                + (nodes.size() == 1 ? " node " : " nodes ")
                + joinNodes(nodes, ", ")
                + (wait.waitsForMoves
                    ? " is complete."
                    : " is accepted. `epochsync admin status` shows its progress."));
  }

  private static String joinNodes(List<Integer> nodes, String separator) {
    return nodes.stream().map(String::valueOf).collect(Collectors.joining(separator));
  }

  private static String describeProgress(JsonNode status, List<Integer> nodes) {
    int replicaCount =
        status
            .path("nodes")
            .valueStream()
            .filter(entry -> nodes.contains(entry.path("id").asInt()))
            .mapToInt(entry -> entry.path("replicaCount").asInt())
            .sum();
    return (nodes.size() == 1 ? "Node %s has " : "Nodes %s have ").formatted(joinNodes(nodes, ", "))
        + replicaCount
        + " replicas; "
        + Collections.frequency(status.findValuesAsText("role"), "learner")
        + " replicas are moving.";
  }
}
