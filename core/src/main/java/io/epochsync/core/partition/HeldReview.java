package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.CommitLog;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientImage;
import java.util.List;
import java.util.Map;

/**
 * What an administrator needs to decide on a held write, or to read a discarded one.
 *
 * @param version the patient's current version
 * @param plan the release of the write's group, which has no steps if the write is discarded
 * @param commits by version, the known commits and one for each step of {@code plan}
 * @param isCopied whether the write is discarded because a reviewer has copied it into the chart
 */
public record HeldReview(
    HeldMutation held,
    long version,
    ReleasePlan plan,
    Map<Long, CommitLog.Commit> commits,
    boolean isCopied) {
  /**
   * Reviews {@code held}, which is in the ledger of {@code image}. The result retains the image.
   */
  public static HeldReview create(PatientImage image, HeldMutation held, Hashes hashes) {
    List<String> keys = List.of(held.write().key());
    ReleasePlan plan = ReleasePlan.create(image, keys, hashes);
    Map<Long, CommitLog.Commit> commits = image.getLedger().getCommits().decodeCommits();
    long version = image.getVersion();
    for (ReleasePlan.Step step : plan.getSteps()) {
      HeldWrite write = step.held().write();
      commits.put(++version, new CommitLog.Commit(write.author().user(), write.getArrivalMillis()));
    }
    return new HeldReview(
        image.readHeldMutations(keys).getFirst(),
        image.getVersion(),
        plan,
        commits,
        held.discard() != null && WriteStatus.hasCopy(image, held.write().key()));
  }
}
