package io.epochsync.simulation.workload;

import io.epochsync.cluster.api.HeldWriteService.Release;
import io.epochsync.cluster.api.HeldWriteService.ReleaseResult;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.check.WriteChecker;
import io.epochsync.simulation.cluster.SimulatedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Discards, releases and copies held writes, with at most one call for a key at a time. */
final class HeldWriteReviewer {

  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final Choices choices;
  private final WriteChecker writes;
  private final Set<String> busyKeys = new HashSet<>();

  HeldWriteReviewer(SimulatedCluster cluster, Administrator administrator, Choices choices) {
    this.cluster = cluster;
    this.administrator = administrator;
    this.choices = choices;
    writes = cluster.getCheckers().writes();
  }

  void decideHeldWrites() {
    List<Mutation> held =
        writes.listHeldWrites().stream().filter(write -> !busyKeys.contains(write.key())).toList();
    if (held.isEmpty()) {
      return;
    }
    Mutation selected = choices.selectElement(held);
    String patient = selected.patient();
    boolean isDiscard = choices.drawBoolean(0.2);
    List<String> keys =
        isDiscard || isKeyExpired(selected) || choices.drawBoolean(0.6)
            ? List.of(selected.key())
            : choices.selectElements(
                held.stream()
                    .filter(write -> write.patient().equals(patient) && !isKeyExpired(write))
                    .map(Mutation::key)
                    .toList(),
                choices.random().nextInt(2, 6));
    busyKeys.addAll(keys);
    CompletableFuture<?> decision =
        isDiscard ? discardWrite(selected) : releaseWrites(patient, keys, isKeyExpired(selected));
    cluster.handleResult(
        decision,
        _ -> keys.forEach(busyKeys::remove),
        failure ->
            cluster
                .getCheckers()
                .violations()
                .require(
                    keys.stream().anyMatch(writes::mayBeFullyPurged),
                    "I6: a decision on held writes is refused without a purge",
                    keys,
                    failure));
  }

  private CompletableFuture<?> discardWrite(Mutation write) {
    long requestTime = cluster.getScheduler().getTimeMicros();
    return administrator.repeatChange(
        "discard " + write.key(),
        (process, call) ->
            process.getHeldWriteService().discardHeldWrite(call, write.patient(), write.key()),
        result -> writes.checkResponse(write.key(), result, requestTime));
  }

  private CompletableFuture<?> releaseWrites(String patient, List<String> keys, boolean isCopy) {
    OnConflict onConflict = choices.selectElement(List.of(OnConflict.values()));
    Long reviewedVersion =
        onConflict == OnConflict.OVERWRITE || choices.drawBoolean(0.3)
            ? Long.valueOf(
                Math.max(0, writes.getLastWriteVersion(patient) + 1 - choices.drawLogUniform(1, 4)))
            : null;
    Release release = new Release(keys, onConflict, reviewedVersion, isCopy);
    long requestTime = cluster.getScheduler().getTimeMicros();
    return administrator.repeatChange(
        release + " of " + patient,
        (process, call) -> process.getHeldWriteService().releaseHeldWrites(call, patient, release),
        answer -> {
          if (answer instanceof ReleaseResult.Released(List<MutationResult> results)) {
            for (int index = 0; index < keys.size(); index++) {
              MutationResult result = results.get(index);
              if (isCopy) {
                writes.recordAcknowledgement(patient, result.version());
              } else {
                writes.checkResponse(keys.get(index), result, requestTime);
              }
            }
          }
        });
  }

  private boolean isKeyExpired(Mutation write) {
    return writes.getReason(write.key()) == MutationResult.Reason.KEY_EXPIRED;
  }
}
