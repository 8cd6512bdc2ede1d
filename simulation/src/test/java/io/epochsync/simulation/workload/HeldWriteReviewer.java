package io.epochsync.simulation.workload;

import io.epochsync.cluster.api.HeldWriteService.Release;
import io.epochsync.cluster.api.HeldWriteService.ReleaseResult;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.simulation.check.WriteChecker;
import io.epochsync.simulation.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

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
        isDiscard || choices.drawBoolean(0.1)
            ? List.of(selected.key())
            : Stream.concat(
                    Stream.of(selected),
                    choices
                        .selectElements(
                            held.stream().filter(write -> write.patient().equals(patient)).toList(),
                            choices.drawBoolean(0.6) ? 0 : choices.random().nextInt(1, 5))
                        .stream())
                .flatMap(write -> writes.listGroup(write.key()).stream())
                .distinct()
                .toList();
    if (!Collections.disjoint(keys, busyKeys)) {
      return;
    }
    busyKeys.addAll(keys);
    CompletableFuture<?> decision =
        isDiscard
            ? discardWrite(selected)
            : releaseWrites(patient, keys, keys.stream().anyMatch(writes::needsCopy));
    cluster.handleResult(
        decision,
        _ -> keys.forEach(busyKeys::remove),
        failure ->
            cluster
                .getCheckers()
                .violations()
                .require(
                    keys.stream()
                        .anyMatch(
                            key ->
                                writes.mayBeFullyPurged(key)
                                    || (!isDiscard && mayRefuseRelease(key))),
                    "I6: a decision on held writes is refused without a purge or a missing dependency",
                    keys,
                    failure));
  }

  private boolean mayRefuseRelease(String key) {
    return writes.needsCopy(key)
        || writes.listGroup(key).stream().anyMatch(writes::mayBeFullyPurged);
  }

  private CompletableFuture<?> discardWrite(Mutation write) {
    long requestTime = cluster.getScheduler().getTimeMicros();
    return administrator.repeatChange(
        "discard " + write.key(),
        (process, call) ->
            process
                .getHeldWriteService()
                .discardHeldWrites(call, write.patient(), List.of(write.key()), null),
        results -> writes.checkResponse(write.key(), results.getFirst(), requestTime));
  }

  private CompletableFuture<?> releaseWrites(String patient, List<String> keys, boolean isCopy) {
    Long reviewedVersion =
        choices.drawBoolean(0.5)
            ? Long.valueOf(
                Math.max(0, writes.getLastWriteVersion(patient) + 1 - choices.drawLogUniform(1, 4)))
            : null;
    Release release = new Release(keys, reviewedVersion, reviewedVersion != null, null, isCopy);
    long requestTime = cluster.getScheduler().getTimeMicros();
    return administrator.repeatChange(
        release + " of " + patient,
        (process, call) ->
            process.getHeldWriteService().releaseHeldWrites(call, patient, release, null),
        answer -> {
          if (answer instanceof ReleaseResult.Released(List<MutationResult> results)) {
            for (int index = 0; index < keys.size(); index++) {
              MutationResult result = results.get(index);
              if (writes.getReason(keys.get(index)) == MutationResult.Reason.DISCARDED) {
                writes.recordAcknowledgement(patient, result.version());
              } else {
                writes.checkResponse(keys.get(index), result, requestTime);
              }
            }
          }
        });
  }
}
