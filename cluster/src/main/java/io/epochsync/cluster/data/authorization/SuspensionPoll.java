package io.epochsync.cluster.data.authorization;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.message.EncodedMessage;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.Tag;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks every reachable replica whether a user is suspended. It needs no leader, so a replica's
 * answer can be outdated. Runs on the event loop.
 */
public record SuspensionPoll(
    PeerRpc rpc,
    ClusterView view,
    Directories directories,
    PartitionTable<PartitionReplica> replicas) {
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final RecordCodec<String> REQUEST_CODEC = RecordCodec.of(String.class);
  private static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.of(Response.class);

  /** A later constant overrides the earlier ones. */
  private enum Response {
    @Tag(0)
    UNKNOWN,
    @Tag(1)
    ACTIVE,
    @Tag(2)
    SUSPENDED
  }

  public void registerHandler() {
    rpc.registerHandler(
        RpcTypes.FIND_SUSPENSION,
        (_, request) ->
            searchReplicas(REQUEST_CODEC.decode(request)).thenApply(RESPONSE_CODEC::encode));
  }

  /** Returns whether any replica has a suspension of {@code user}. Fails if no replica answers. */
  CompletableFuture<Boolean> findSuspension(String user) {
    byte[] request = REQUEST_CODEC.encode(user);
    return Futures.callAll(
            view.getNodes(),
            node ->
                rpc.callAllShards(node, RpcTypes.FIND_SUSPENSION, request, TIMEOUT_MILLIS)
                    .exceptionally(_ -> List.of()))
        .thenApply(
            nodes -> {
              Response response =
                  mergeResponses(nodes.stream().flatMap(List::stream).map(RESPONSE_CODEC::decode));
              if (response == Response.UNKNOWN) {
                throw new UnavailableException(
                    "no replica has answered whether user " + user + " is suspended");
              }
              return response == Response.SUSPENDED;
            });
  }

  /** The query of a replica that is still loading throws at once. */
  private CompletableFuture<Response> searchReplicas(String user) {
    return Futures.callAll(
            List.copyOf(replicas.values()),
            replica ->
                CompletableFuture.completedFuture(replica)
                    .thenCompose(_ -> searchLog(replica, user))
                    .thenCompose(
                        isLogged ->
                            isLogged
                                ? CompletableFuture.completedFuture(true)
                                : replica.loader.runQuery(
                                    state ->
                                        isSuspended(replica.partition, state.getDirectory(), user)))
                    .thenApply(isSuspended -> isSuspended ? Response.SUSPENDED : Response.ACTIVE)
                    .exceptionally(_ -> Response.UNKNOWN))
        .thenApply(responses -> mergeResponses(responses.stream()));
  }

  /**
   * A restarted replica applies only the entries up to its saved commit index until it has a
   * leader, so an acknowledged suspension can be among the others.
   */
  private static CompletableFuture<Boolean> searchLog(PartitionReplica replica, String user) {
    if (replica.getLeaderNode() != RaftGroup.NO_LEADER) {
      return CompletableFuture.completedFuture(false);
    }
    return replica
        .getGroup()
        .searchUnappliedEntries(
            payload ->
                payload.length > 0
                    && LogEntry.decode(payload).commands().stream()
                        .anyMatch(command -> suspendsUser(command, user)));
  }

  private static boolean suspendsUser(Command command, String user) {
    return switch (command) {
      case Command.SubmitCall call -> suspendsUser(call.submit(), user);
      case Command.Submit submit ->
          submit.target().equals(Target.ofUser(user))
              && submit
                  .request()
                  .operation()
                  .getOriginal()
                  .equals(new AccessOperation.SetSuspension(true));
      case Command.DecidedDelivery decided -> suspendsUser(decided.deliver(), user);
      case Command.Deliver deliver -> {
        byte[] expected = EncodedMessage.encodeFragment(new Message.SetSuspension(user, true));
        yield deliver.fragments().stream().anyMatch(fragment -> Arrays.equals(fragment, expected));
      }
      default -> false;
    };
  }

  private static Response mergeResponses(Stream<Response> responses) {
    return responses.max(Comparator.naturalOrder()).orElse(Response.UNKNOWN);
  }

  /** Only the user's own directory has a suspension from release 0.3.0 or from a backup. */
  private boolean isSuspended(int partition, Directory directory, String user) {
    return partition == directories.getPartition(user)
        ? directory.getUser(user).suspendedTeams() != null
        : directory.getSuspendedUsers().containsUser(user);
  }
}
