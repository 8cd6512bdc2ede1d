package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Store;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link StoredBundles} of one team, in steps. It changes no replicated state, so each
 * replica runs it at its own pace, or not at all. Owned by the state thread.
 */
public final class BundlePass {
  private static final int STEP_COPY_COUNT = 512;
  private static final int STEP_BYTES = 1 << 20;

  /** Pages take only parts of a larger group, and each part would decode the whole bundle. */
  private static final int MAX_BUNDLE_BYTES = 4 << 20;

  private final Team team;
  private final StoredBundles bundles;
  private final long startOffset;
  private final long startEpoch;
  private String lastPatient = "";
  private long copyCount;
  private long recordBytes;

  /** The builds of consecutive groups. */
  public static final class Step {
    private final List<BundleBuild> builds = new ArrayList<>();
    private final List<String> groupKeys = new ArrayList<>();
    private final List<Function<Store, @Nullable Payload>> jobs = new ArrayList<>();
    private String lastPatient = "";
    private int copyCount;
    private long recordBytes;
    private boolean isLast;

    private Step() {}

    /**
     * Returns the bundle of each job, or null if a patient has been deleted. Any thread runs it.
     */
    public List<@Nullable Payload> buildBundles(Store store) {
      return jobs.stream().<@Nullable Payload>map(job -> job.apply(store)).toList();
    }
  }

  BundlePass(Team team, StoredBundles bundles) {
    this.team = team;
    this.bundles = bundles;
    startOffset = team.getFeed().getHeadOffset();
    startEpoch = team.getAccessEpoch();
  }

  /** Returns whether the pass has finished, or a sweep or a later pass has canceled it. */
  public boolean hasEnded() {
    return !bundles.isRunning(this);
  }

  /** Returns the next step. It changes nothing, and can miss. */
  public Step planStep() {
    Step step = new Step();
    step.lastPatient = lastPatient;
    Iterator<PatientCopy> roster = team.streamCopiesAfter(lastPatient).iterator();
    while (step.copyCount < STEP_COPY_COUNT && step.recordBytes < STEP_BYTES && roster.hasNext()) {
      BundleGroup group = BundleGroup.readGroup(roster);
      List<PatientCopy> copies = group.copies().stream().filter(PatientCopy::isSmall).toList();
      long byteCount = copies.stream().mapToLong(PatientCopy::getRecordBytesBound).sum();
      if (!copies.isEmpty() && byteCount <= MAX_BUNDLE_BYTES) {
        BundleBuild build =
            new BundleBuild(
                bundles.identity,
                copies,
                null,
                team.getFeed().getHeadOffset(),
                SharedBuild.Retention.SPARE);
        step.builds.add(build);
        step.groupKeys.add(group.getLastPatient());
        step.jobs.add(build.createJob(null).work());
      }
      step.lastPatient = group.getLastPatient();
      step.copyCount += group.copies().size();
      step.recordBytes += byteCount;
    }
    step.isLast = !roster.hasNext();
    return step;
  }

  /**
   * Adds {@code payloads}, the result of {@code step}, to the next checkpoint, and returns their
   * size. After the start of a sweep it drops them, because they can have purged data.
   */
  public long finishStep(Step step, List<@Nullable Payload> payloads) {
    if (hasEnded()) {
      return 0;
    }
    long byteCount = 0;
    for (int index = 0; index < payloads.size(); index++) {
      Payload payload = payloads.get(index);
      BundleBuild build = step.builds.get(index);
      if (payload != null) {
        bundles.putRow(
            step.groupKeys.get(index),
            new BundleBuild.Row(build.resumeOffset, build.admissionEpochs, payload.toArray()));
        byteCount += payload.getLength();
      }
    }
    lastPatient = step.lastPatient;
    copyCount += step.copyCount;
    recordBytes += step.recordBytes;
    if (step.isLast) {
      bundles.finishPass(
          new StoredBundles.Summary(startOffset, startEpoch, recordBytes / Math.max(1, copyCount)));
    }
    return byteCount;
  }
}
