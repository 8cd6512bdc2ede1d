package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordDraft;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the writes of a release one after another, like a push, in each range of their records.
 * Every method can miss. Not thread-safe.
 */
final class ReleasePlanner {
  /** From the step that exceeds this count, conflicts and overwrites name only their records. */
  private static final int MAX_FIELD_CONFLICTS = 50_000;

  private final PatientImage image;
  private final ReleaseInput input;
  private final @Nullable Long reviewedVersion;
  private final Hashes hashes;

  /** Prefers the last stored change, because a release can overwrite its own earlier writes. */
  private final BinaryOperator<ConflictFinder.Finding> selectFinding;

  private final Map<String, Integer> indexesByKey = new HashMap<>();

  /** Each range adds to their findings and recreations. */
  private final List<ReleasePlan.Step> steps = new ArrayList<>();

  private long conflictCount;

  ReleasePlanner(
      PatientImage image, ReleaseInput input, @Nullable Long reviewedVersion, Hashes hashes) {
    this.image = image;
    this.input = input;
    this.reviewedVersion = reviewedVersion;
    this.hashes = hashes;
    selectFinding =
        BinaryOperator.maxBy(
            Comparator.comparing(
                    (ConflictFinder.Finding finding) -> finding.version() <= image.getVersion())
                .thenComparingLong(ConflictFinder.Finding::version));
    Set<String> sourceKeys = new TreeSet<>();
    for (HeldMutation held : input.writes) {
      getBasis(held).listDependencies().forEach(source -> sourceKeys.add(source.key()));
    }
    image.loadKeys(sourceKeys);
    input.writes.forEach(this::addStep);
  }

  /** Call it after the last range. */
  List<ReleasePlan.Step> finishSteps() {
    if (input.getRangeCount() > 1) {
      steps.forEach(ReleasePlanner::sortFindings);
    }
    return steps;
  }

  RecordDraft.Growth planRange(ReleaseInput.Range range) {
    range.writeIndexes.forEach(index -> planWrite(index, range));
    return range.draft.measureGrowth();
  }

  /** Restores the order of the write's operations, in which one range has them. */
  private static void sortFindings(ReleasePlan.Step step) {
    Map<String, Integer> positions = new HashMap<>();
    ReleaseInput.listRecords(step.held())
        .forEach(record -> positions.putIfAbsent(record, positions.size()));
    Comparator<String> recordOrder = Comparator.comparing(positions::get);
    step.conflicts()
        .sort(
            Comparator.comparing(
                ConflictFinder.Finding::conflict,
                Comparator.comparing((MutationResult.Conflict conflict) -> conflict.rule() == null)
                    .thenComparing(MutationResult.Conflict::record, recordOrder)));
    step.overwrites().sort(Comparator.comparing(MutationResult.Conflict::record, recordOrder));
    step.changedRecords().sort(recordOrder);
  }

  private void addStep(HeldMutation held) {
    Basis basis = getBasis(held);
    List<Basis.Source> sources = resolveSources(basis, steps.size());
    List<String> dependsOn = listKeys(sources, source -> source.version() > image.getVersion());
    List<String> missing =
        listKeys(sources, source -> source.version() == Basis.Source.NOT_APPLIED);
    boolean isCopy =
        held.write().reason() == MutationResult.Reason.KEY_EXPIRED
            || basis.isLost()
            || !missing.isEmpty()
            || dependsOn.stream().anyMatch(key -> steps.get(getIndex(key)).isCopy());
    indexesByKey.put(held.write().key(), steps.size());
    steps.add(
        new ReleasePlan.Step(
            held,
            new BitSet(0),
            dependsOn,
            missing,
            isCopy,
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>()));
  }

  private void planWrite(int index, ReleaseInput.Range range) {
    ReleasePlan.Step step = steps.get(index);
    HeldMutation held = step.held();
    Basis basis = getBasis(held);
    Operations operations = range.readSelectedOperations(index);
    List<String> unwrittenRecords = range.selectUnwrittenRecords(index);
    // Without after, a device has seen its earlier writes of this release, but no other of its own.
    long authorHash = hashes.hashPair(hashes.hashAuthor(held.write().author()), image.getVersion());
    List<Basis.Source> sources = resolveSources(basis, index);
    SeenVersions seen = createSeenVersions(held, sources, basis.policies(), authorHash);

    // Violations come first, because refusals and tablets get only the first conflicts.
    List<ConflictFinder.Finding> conflicts =
        new ArrayList<>(range.draft.findViolations(selectGuards(held, range), operations));
    conflicts.addAll(findConflicts(range, operations, seen));
    addWholeRecordConflicts(range, unwrittenRecords, seen, conflicts);
    List<MutationResult.Conflict> overwrites =
        basis.policies().overwriteFields().isEmpty()
            ? List.of()
            : listOverwrites(
                findConflicts(
                    range,
                    operations,
                    createSeenVersions(held, sources, Basis.Policies.NONE, authorHash)),
                conflicts);
    conflictCount += conflicts.size() + overwrites.size();
    if (conflictCount > MAX_FIELD_CONFLICTS) {
      conflicts = mergeFindingsByRecord(conflicts);
      overwrites = overwrites.stream().map(MutationResult.Conflict::omitField).distinct().toList();
    }
    step.conflicts().addAll(conflicts);
    step.overwrites().addAll(overwrites);
    addChangedRecords(step, operations.listRecords());
    addChangedRecords(step, unwrittenRecords);

    BitSet recreations =
        range.draft.applyOperations(
            operations,
            image.getVersion() + index + 1,
            authorHash,
            Math.max(1, held.write().heldAtMillis()));
    int[] positions = range.selectIndexes(index).stream().toArray();
    recreations.stream().forEach(selected -> step.recreations().set(positions[selected]));
  }

  private SeenVersions createSeenVersions(
      HeldMutation held, List<Basis.Source> sources, Basis.Policies policies, long authorHash) {
    Basis basis = getBasis(held);
    boolean hasSeenNothing = basis.isLost() || held.baseVersion() == Mutation.UNSEEN_PATIENT;
    return new SeenVersions(
        hasSeenNothing ? SeenVersions.NOTHING : held.baseVersion(),
        sources,
        policies,
        basis.isStated() || held.write().author().isAdministrator()
            ? SeenVersions.NO_AUTHOR
            : authorHash);
  }

  /** A guard whose record a purge has removed from the write belongs to the first record. */
  private static List<Guard> selectGuards(HeldMutation held, ReleaseInput.Range range) {
    List<Guard> guards = getBasis(held).guards();
    List<String> writtenRecords = guards.isEmpty() ? List.of() : held.operations().listRecords();
    Set<String> written = new HashSet<>(writtenRecords);
    return guards.stream()
        .filter(
            guard ->
                range.contains(
                    written.contains(guard.record()) ? guard.record() : writtenRecords.getFirst()))
        .toList();
  }

  private void addWholeRecordConflicts(
      ReleaseInput.Range range,
      List<String> records,
      SeenVersions seen,
      List<ConflictFinder.Finding> conflicts) {
    for (String record : records) {
      List<ConflictFinder.Finding> findings =
          findConflicts(range, ConflictFinder.createEmptyUpdates(List.of(record)), seen);
      // Merging at once bounds the memory. The count then remains above the limit.
      if (conflictCount + conflicts.size() + findings.size() > MAX_FIELD_CONFLICTS) {
        conflictCount += findings.size();
        findings = mergeFindingsByRecord(findings);
      }
      conflicts.addAll(findings);
    }
    for (String record : image.listPossibleUnseenPurges(records, seen.getLowestVersion())) {
      conflicts.add(new ConflictFinder.Finding(new MutationResult.Conflict(record, null), 0));
    }
  }

  private void addChangedRecords(ReleasePlan.Step step, List<String> records) {
    if (reviewedVersion == null) {
      return;
    }
    Set<String> purgedRecords =
        Set.copyOf(image.listPossibleUnseenPurges(records, reviewedVersion));
    for (String record : records) {
      if (purgedRecords.contains(record)
          || image.getRecord(record).getHistory().getRecordVersion(SeenVersions.NO_AUTHOR)
              > reviewedVersion) {
        step.changedRecords().add(record);
      }
    }
  }

  /** A result that lacks fields exceeds the limit of the plan, which then merges all of it. */
  private List<ConflictFinder.Finding> findConflicts(
      ReleaseInput.Range range, Operations operations, SeenVersions seen) {
    return range.draft.findConflicts(operations, seen, MAX_FIELD_CONFLICTS, selectFinding);
  }

  /** Returns one finding for each record. */
  private List<ConflictFinder.Finding> mergeFindingsByRecord(
      List<ConflictFinder.Finding> findings) {
    Map<MutationResult.Conflict, ConflictFinder.Finding> merged = new LinkedHashMap<>();
    for (ConflictFinder.Finding finding : findings) {
      MutationResult.Conflict conflict = finding.conflict().omitField();
      merged.merge(
          conflict, new ConflictFinder.Finding(conflict, finding.version()), selectFinding);
    }
    return List.copyOf(merged.values());
  }

  private static List<MutationResult.Conflict> listOverwrites(
      List<ConflictFinder.Finding> withoutPolicies, List<ConflictFinder.Finding> conflicts) {
    Set<ConflictFinder.Finding> reported = new HashSet<>(conflicts);
    return withoutPolicies.stream()
        .filter(finding -> !reported.contains(finding) && finding.conflict().field() != null)
        .map(ConflictFinder.Finding::conflict)
        .toList();
  }

  /** Returns the dependencies of the write at {@code index}, with their versions at its turn. */
  private List<Basis.Source> resolveSources(Basis basis, int index) {
    return basis.listDependencies().stream().map(source -> resolveSource(source, index)).toList();
  }

  private Basis.Source resolveSource(Basis.Source source, int index) {
    if (source.version() != Basis.Source.NOT_APPLIED) {
      return source;
    }
    int sourceIndex = getIndex(source.key());
    return new Basis.Source(
        source.key(),
        sourceIndex < index
            ? image.getVersion() + sourceIndex + 1
            : image.findAppliedVersion(source.key()),
        source.suppliedHashes());
  }

  private int getIndex(String key) {
    return indexesByKey.getOrDefault(key, Integer.MAX_VALUE);
  }

  /** {@link HeldGroups} has given a basis to the writes of earlier feature levels. */
  private static Basis getBasis(HeldMutation held) {
    return Objects.requireNonNull(held.basis());
  }

  private static List<String> listKeys(List<Basis.Source> sources, Predicate<Basis.Source> filter) {
    return sources.stream().filter(filter).map(Basis.Source::key).distinct().toList();
  }
}
