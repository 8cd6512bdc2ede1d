package io.epochsync.core.partition;

import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.PurgeDecision;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.HandoffContent;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.core.store.Prefetch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides what a purge of records does to a patient's home. It stores nothing. */
public final class PurgeDecider {
  /** The homes of one delivery's purges load about this much. The first can load more. */
  private static final long MAX_PREFETCH_BYTES = 4 << 20;

  private PurgeDecider() {}

  /**
   * Returns what a leader proposes for {@code deliver}, which has {@code purges}. Returns null if
   * {@code prefetch} has got loads. The delivery ends before the first purge without a decision.
   */
  static @Nullable Command decideDelivery(
      Partition partition,
      Command.Deliver deliver,
      List<Message.PurgeRecords> purges,
      Prefetch prefetch) {
    List<PurgeDecision> decisions = new ArrayList<>(0);
    long byteCount = 0;
    for (Message.PurgeRecords purge : purges) {
      PatientCopy copy =
          partition.store.attempt(
              prefetch, () -> partition.findCopy(purge.team(), purge.patient()));
      if (copy == null || copy.getRole() == PatientCopy.Role.MIRROR) {
        continue;
      }
      boolean isFirst = byteCount == 0;
      byteCount += HandoffContent.estimateBytes(copy);
      if (!isFirst && byteCount > MAX_PREFETCH_BYTES) {
        break;
      }
      PurgeDecision decision =
          partition.store.attempt(prefetch, () -> decidePurge(partition, copy, purge.records()));
      if (decision != null) {
        decisions.add(decision);
      }
    }
    if (prefetch.hasLoads()) {
      return null;
    }
    return decisions.isEmpty() ? deliver : new Command.DecidedDelivery(deliver, decisions);
  }

  /**
   * Returns the decision for the state that {@code home} has after the decided writes. It can miss.
   */
  public static PurgeDecision decidePurge(
      Partition partition, PatientCopy home, List<String> purgedIds) {
    PatientImage image = home.getDecidedImage();
    List<String> newIds =
        purgedIds.stream().filter(id -> !home.getPurgedRecords().contains(id)).toList();
    image.loadStatuses(newIds);
    PurgeFindings findings = inspectRecords(image, newIds, partition.config.hashes());
    Set<String> idSet = new HashSet<>(newIds);
    List<HeldWrite> remaining =
        image.getLedger().getHeldMutations().stream()
            .filter(
                held ->
                    !idSet.contains(HeldWrite.createPurgeId(held.write().key()))
                        && !idSet.containsAll(held.operations().listRecords()))
            .map(HeldMutation::write)
            .toList();
    return new PurgeDecision(
        home.getPatient(), partition.createPrecondition(home), findings, HeldTotals.of(remaining));
  }

  /** A record also exists if only a held or discarded write names it. */
  private static PurgeFindings inspectRecords(
      PatientImage image, List<String> unpurgedRecords, Hashes hashes) {
    List<String> missingRecords = new ArrayList<>(unpurgedRecords);
    missingRecords.removeIf(
        record ->
            HeldWrite.findPurgedKey(record) != null
                || image.getStatus(record) != RecordStatus.MISSING);
    if (!missingRecords.isEmpty()) {
      Set<Long> heldRecordHashes = image.getLedger().collectHeldRecordHashes(hashes);
      missingRecords.removeIf(record -> heldRecordHashes.contains(hashes.hashText(record)));
    }
    return new PurgeFindings(missingRecords.size() < unpurgedRecords.size(), missingRecords);
  }
}
