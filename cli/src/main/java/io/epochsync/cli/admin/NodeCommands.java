package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin node} commands. */
@Command(name = "node", description = "Add, drain, remove and replace nodes.")
final class NodeCommands extends AdminSubcommand {
  /** The node that a command changes, and whether it waits. */
  static final class Target {
    @Parameters(index = "0", paramLabel = "NODE", description = "Node ID.")
    int node;

    @Option(names = "--wait", description = "Show progress until all replicas have moved.")
    boolean waitsForMoves;
  }

  @Command(
      name = "add",
      description = "Activate a spare, cancel a drain, or let a removed node join again.")
  void addNode(@Mixin Target target) throws IOException {
    changeNode(target, "add", Map.of());
  }

  @Command(name = "drain", description = "Move all replicas off a node, which stays a member.")
  void drainNode(@Mixin Target target) throws IOException {
    changeNode(target, "drain", Map.of());
  }

  @Command(
      name = "remove",
      description = "Move all replicas off a node, running or not, and remove it.")
  void removeNode(@Mixin Target target) throws IOException {
    changeNode(target, "remove", Map.of());
  }

  @Command(name = "replace", description = "Activate another node and remove this one.")
  void replaceNode(
      @Mixin Target target,
      @Option(
              names = "--with",
              required = true,
              paramLabel = "NODE",
              description = "A node that has joined the cluster.")
          int replacement)
      throws IOException {
    changeNode(target, "replace", Map.of("replacement", replacement));
  }

  private void changeNode(Target target, String action, Map<String, Integer> body)
      throws IOException {
    JsonNode response =
        getClient().send("POST", "/cluster/nodes/" + target.node + "/" + action, body);
    if (target.waitsForMoves) {
      pollUntil(
          "/cluster",
          status -> status.path("isSettled").asBoolean(),
          status -> describeProgress(status, target.node));
    }
    getOutput()
        .printResult(
            response,
            "Request to "
                + action
                + " node "
                + target.node
                + (target.waitsForMoves
                    ? " is complete."
                    : " is accepted. `epochsync admin status` shows its progress."));
  }

  private static String describeProgress(JsonNode status, int node) {
    int replicaCount =
        status
            .path("nodes")
            .valueStream()
            .filter(entry -> entry.path("id").asInt() == node)
            .mapToInt(entry -> entry.path("replicaCount").asInt())
            .sum();
    return "Node "
        + node
        + " has "
        + replicaCount
        + " replicas; "
        + Collections.frequency(status.findValuesAsText("role"), "learner")
        + " replicas are moving.";
  }

  /** The {@code admin confirm-disk} command. */
  @Command(
      name = "confirm-disk",
      description =
          "State that a restarted node's disk is current, so that it stops waiting for its peers. Confirming an old copy can lose acknowledged writes.")
  static final class ConfirmDisk extends AdminSubcommand implements Callable<Integer> {
    @Parameters(paramLabel = "NODE", description = "Node ID.")
    private int node;

    @Override
    public Integer call() throws IOException {
      JsonNode response = getClient().send("POST", "/cluster/nodes/" + node + "/confirm-disk");
      getOutput().printResult(response, "The disk of node " + node + " is confirmed.");
      return 0;
    }
  }
}
