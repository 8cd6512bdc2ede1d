package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordDraft;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the release of whole groups of held writes would do. Reviews show it, and releases carry it
 * out. It has no field values, and reads them from its image on demand; see {@link ReleaseInput}.
 * Not thread-safe.
 */
public final class ReleasePlan {
  /** A plan holds about this many copies of one range of its input. */
  private static final int COPY_COUNT = 4;

  private final PatientImage image;
  private final ReleaseInput input;
  private final List<Step> steps;
  private final RecordDraft.Growth growth;

  /**
   * The release of one write, after the earlier steps.
   *
   * @param held only the record IDs of its operations are valid; see {@link #readOperations}
   * @param recreations a bit for each update that becomes a create
   * @param dependsOn the earlier steps that it depends on
   * @param missingDependencies the keys that it depends on, and that are neither held nor applied
   * @param isCopy whether it can take effect only as a mutation of the reviewer
   * @param conflicts the failed guards, and then the changes that its author has not seen
   * @param overwrites what would conflict without the write's overwrite fields
   * @param changedRecords its records that have changed since the reviewed version, if one is given
   */
  public record Step(
      HeldMutation held,
      BitSet recreations,
      List<String> dependsOn,
      List<String> missingDependencies,
      boolean isCopy,
      List<ConflictFinder.Finding> conflicts,
      List<MutationResult.Conflict> overwrites,
      List<String> changedRecords) {
    public String getKey() {
      return held.write().key();
    }
  }

  /**
   * A record that the writes name, as a {@code CREATE} operation before and after the release. That
   * is null unless the record is live.
   */
  public record RecordChange(
      String record,
      @Nullable Operations current,
      @Nullable Operations result,
      boolean isDeleted) {}

  /** Plans {@code input}. It can miss. */
  ReleasePlan(
      PatientImage image, ReleaseInput input, @Nullable Long reviewedVersion, Hashes hashes) {
    this.image = image;
    this.input = input;
    ReleasePlanner planner = new ReleasePlanner(image, input, reviewedVersion, hashes);
    RecordDraft.Growth total = RecordDraft.Growth.NONE;
    for (int index = 0; index < input.getRangeCount(); index++) {
      total = total.addGrowth(planner.planRange(input.loadRange(index)));
    }
    growth = total;
    steps = planner.finishSteps();
  }

  /** Plans the groups of those {@code keys} that are held. It can miss. */
  public static ReleasePlan create(PatientImage image, List<String> keys, Hashes hashes) {
    List<HeldMutation> writes = new HeldGroups(image).listGroups(keys);
    return new ReleasePlan(image, new ReleaseInput(image, writes, hashes), null, hashes);
  }

  /** Returns about the memory of any plan for {@code home}, without its image. */
  public static long estimateBytes(PatientCopy home, ContentSizes sizes) {
    return COPY_COUNT
        * Math.min(home.getRecordBytesBound() + home.getHeldBytes(), sizes.getMaxPlanBytes());
  }

  /**
   * Passes the steps of the groups of {@code keys} to {@code visitor} with their operations, in
   * plans of at most {@code maxBytes}. It omits a larger group. The image must not be cached.
   */
  public static void visitSteps(
      PatientImage image,
      List<String> keys,
      long maxBytes,
      Hashes hashes,
      BiConsumer<Step, Operations> visitor) {
    HeldGroups groups = new HeldGroups(image);
    Set<String> visitedKeys = new HashSet<>();
    Deque<List<String>> parts = new ArrayDeque<>(List.of(keys));
    while (!parts.isEmpty()) {
      List<String> part = parts.pop().stream().filter(key -> !visitedKeys.contains(key)).toList();
      ReleaseInput input = new ReleaseInput(image, groups.listGroups(part), hashes);
      if (input.getByteCount() <= maxBytes) {
        ReleasePlan plan = new ReleasePlan(image, input, null, hashes);
        plan.steps.forEach(step -> visitor.accept(step, plan.readOperations(step)));
        image.unloadPages();
      } else if (part.size() > 1) {
        parts.push(part.subList(part.size() / 2, part.size()));
        parts.push(part.subList(0, part.size() / 2));
        continue;
      }
      input.writes.forEach(held -> visitedKeys.add(held.write().key()));
    }
  }

  public List<Step> getSteps() {
    return steps;
  }

  /** Returns whether the plan reads its values from the store. */
  public boolean isLarge() {
    return input.isLarge();
  }

  /** Returns which size limit the patient would exceed, or null. It can miss. */
  @Nullable String findExceededLimit() {
    return growth.findExceededLimit(image);
  }

  /**
   * Returns the operations of the write of {@code step}. A large plan reads the store, and throws
   * {@link OutdatedImageException} if a fold has replaced a page since.
   */
  public Operations readOperations(Step step) {
    return input.readOperations(step.held);
  }

  /** Returns the records in ID order, one range at a time. See {@link #readOperations}. */
  public Stream<RecordChange> streamRecords() {
    return IntStream.range(0, input.getRangeCount())
        .boxed()
        .flatMap(index -> streamRange(input.loadRange(index)));
  }

  private Stream<RecordChange> streamRange(ReleaseInput.Range range) {
    for (int index : range.writeIndexes) {
      range.draft.applyOperations(
          range.readSelectedOperations(index),
          image.getVersion() + index + 1,
          /* authorHash= */ 0,
          /* timeMillis= */ 1);
    }
    return range.records.stream()
        .map(
            record ->
                new RecordChange(
                    record,
                    image.getStatus(record) == RecordStatus.LIVE
                        ? image.encodeRecords(List.of(record))
                        : null,
                    range.draft.encodeRecord(record),
                    image.getStatus(record) == RecordStatus.DELETED));
  }
}
