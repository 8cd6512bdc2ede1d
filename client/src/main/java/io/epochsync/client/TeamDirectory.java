package io.epochsync.client;

import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.TeamRoute;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Lists the user's teams and their replicas when asked to, and then at an interval. */
final class TeamDirectory extends RequestLoop {
  private final Consumer<List<String>> teamConsumer;
  private final Map<String, List<String>> replicasByTeam = new HashMap<>();
  private final List<String> configuredNodes;
  private List<String> knownNodes;
  private boolean isWaitingForRefresh;
  private List<String> capabilities = Collections.emptyList();

  /** Creates a directory that passes each list of teams to {@code teamConsumer}. */
  TeamDirectory(SyncContext context, Observer observer, Consumer<List<String>> teamConsumer) {
    super(context, observer, context.config.baseUrls());
    this.teamConsumer = teamConsumer;
    configuredNodes = new ArrayList<>(context.config.baseUrls());
    // Every tablet has the same configuration, so without this they would all ask one node.
    Collections.shuffle(configuredNodes, context.runtime.random());
    knownNodes = configuredNodes;
    route.updateReplicas(knownNodes);
  }

  /** Returns the team's replicas, leader first, or all known nodes if it is not listed. */
  List<String> getReplicas(String team) {
    return replicasByTeam.getOrDefault(team, knownNodes);
  }

  /** Returns whether the latest list has named {@code capability}. */
  boolean hasCapability(String capability) {
    return capabilities.contains(capability);
  }

  /** Makes the next {@link #poll} send a request even if the refresh interval has not passed. */
  void refreshNow() {
    if (isWaitingForRefresh) {
      cancel();
    }
  }

  @Override
  void sendIfNeeded() {
    isWaitingForRefresh = false;
    send(RequestEncoder.TEAMS_PATH, JSON_MEDIA_TYPE, null);
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    List<TeamRoute> teams = ResponseDecoder.decodeTeams(body);
    capabilities = ResponseDecoder.decodeCapabilities(body);
    // With the first team's leader first, the next sync needs only one connection.
    Set<String> nodes = new LinkedHashSet<>();
    replicasByTeam.clear();
    for (TeamRoute team : teams) {
      if (!Identifiers.isValid(team.team())) {
        throw new MalformedDataException("a listed team does not match " + Identifiers.PATTERN);
      }
      if (!team.replicas().isEmpty()) {
        replicasByTeam.put(team.team(), team.replicas());
        nodes.addAll(team.replicas());
      }
    }
    nodes.addAll(configuredNodes);
    knownNodes = new ArrayList<>(nodes);
    route.updateReplicas(knownNodes);
    route.recordSuccess();
    settledGeneration = requestGeneration;
    teamConsumer.accept(teams.stream().map(TeamRoute::team).collect(Collectors.toList()));
    isWaitingForRefresh = true;
    pause(
        (long)
            (context.config.teamRefreshInterval().toMillis()
                * (0.75 + context.runtime.random().nextDouble() / 4)));
  }
}
