package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordDraft;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the release of whole groups of held writes would do. Reviews show it, and releases carry it
 * out.
 *
 * @param records the IDs that the writes name
 * @param current a {@code CREATE} operation for each of {@code records} that is live
 * @param result the same after the release
 */
public record ReleasePlan(
    List<Step> steps, Set<String> records, Operations current, Operations result) {
  /** The objects that a plan has for one record ID of a write, in units of its input. */
  private static final long RECORD_OVERHEAD_BYTES = 192;

  /** From the step that exceeds this count, conflicts and overwrites name only their records. */
  private static final int MAX_FIELD_CONFLICTS = 50_000;

  /**
   * The release of one write, after the earlier steps.
   *
   * @param operations those that are applied
   * @param dependsOn the earlier steps that it depends on
   * @param missingDependencies the keys that it depends on, and that are neither held nor applied
   * @param isCopy whether it can take effect only as a mutation of the reviewer
   * @param conflicts the failed guards, and then the changes that its author has not seen
   * @param overwrites what would conflict without the write's overwrite fields
   */
  public record Step(
      HeldMutation held,
      Operations operations,
      List<String> dependsOn,
      List<String> missingDependencies,
      boolean isCopy,
      List<ConflictFinder.Finding> conflicts,
      List<MutationResult.Conflict> overwrites) {
    public String getKey() {
      return held.write().key();
    }
  }

  /** The steps of a plan, and the {@code draft} of {@code records} after them. */
  record Trial(List<Step> steps, Set<String> records, RecordDraft draft) {}

  /** Plans the groups of those {@code keys} that are held. It can miss. */
  public static ReleasePlan create(PatientImage image, List<String> keys, Hashes hashes) {
    HeldGroups groups = new HeldGroups(image);
    Trial trial = tryWrites(image, groups, groups.listGroups(keys), hashes);
    return new ReleasePlan(
        trial.steps,
        trial.records,
        image.encodeRecords(trial.records),
        trial.draft.encodeRecords());
  }

  /**
   * Returns about the size of the writes and records that a plan of {@code keys} loads. It keeps
   * none of them in memory.
   */
  public static long countInputBytes(PatientImage image, List<String> keys) {
    return countWriteInputBytes(image, new HeldGroups(image).listGroups(keys));
  }

  static long countWriteInputBytes(PatientImage image, List<HeldMutation> writes) {
    return writes.stream().mapToLong(ReleasePlan::countWriteBytes).sum()
        + image.countPageBytes(writes.stream().flatMap(held -> listRecords(held).stream()));
  }

  private static long countWriteBytes(HeldMutation held) {
    Basis basis = held.basis();
    int recordCount = listRecords(held).size();
    int sourceCount = basis == null ? 0 : basis.sources().size() + basis.guards().size();
    return held.write().byteCount()
        + RECORD_OVERHEAD_BYTES * Math.max(recordCount, sourceCount / 2);
  }

  /**
   * Returns why a plan with {@code inputBytes} exceeds {@code maxBytes}, which is the limit of
   * {@code nodeDescription}, or null if it fits.
   */
  public static @Nullable String findExceededLimit(
      long inputBytes, long maxBytes, String nodeDescription) {
    return inputBytes <= maxBytes
        ? null
        : "the groups and their records have %d bytes, and the heap of %s permits %d at once"
            .formatted(inputBytes, nodeDescription, maxBytes);
  }

  /**
   * Passes the steps of the groups of {@code keys} to {@code visitor}, in plans of at most {@code
   * maxBytes}. It omits a larger group. The image must not be cached.
   */
  public static void visitSteps(
      PatientImage image, List<String> keys, long maxBytes, Hashes hashes, Consumer<Step> visitor) {
    HeldGroups groups = new HeldGroups(image);
    Set<String> visitedKeys = new HashSet<>();
    Deque<List<String>> parts = new ArrayDeque<>(List.of(keys));
    while (!parts.isEmpty()) {
      List<String> part = parts.pop().stream().filter(key -> !visitedKeys.contains(key)).toList();
      List<HeldMutation> writes = groups.listGroups(part);
      if (countWriteInputBytes(image, writes) <= maxBytes) {
        tryWrites(image, groups, writes, hashes).steps.forEach(visitor);
        image.unloadPages();
      } else if (part.size() > 1) {
        parts.push(part.subList(part.size() / 2, part.size()));
        parts.push(part.subList(0, part.size() / 2));
        continue;
      }
      writes.forEach(held -> visitedKeys.add(held.write().key()));
    }
  }

  /** Plans {@code writes}, which are whole {@code groups} in order. It can miss. */
  static Trial tryWrites(
      PatientImage image, HeldGroups groups, List<HeldMutation> writes, Hashes hashes) {
    Set<String> records = new TreeSet<>();
    Set<String> sourceKeys = new TreeSet<>();
    for (HeldMutation held : writes) {
      records.addAll(listRecords(held));
      groups.getBasis(held).listDependencies().forEach(source -> sourceKeys.add(source.key()));
    }
    image.loadKeys(sourceKeys);
    List<HeldMutation> loaded =
        image.readHeldMutations(writes.stream().map(held -> held.write().key()).toList());
    Planner planner = new Planner(image, new RecordDraft(image, records, hashes), hashes);

    List<Step> steps = new ArrayList<>();
    loaded.forEach(
        held -> steps.add(planner.planStep(groups.completeBasis(held), groups.getBasis(held))));
    return new Trial(steps, records, planner.draft);
  }

  /** Returns the records that {@code held} writes, or that it needs to be unchanged. */
  static List<String> listRecords(HeldMutation held) {
    Basis basis = held.basis();
    return Stream.concat(
            held.operations().listRecords().stream(),
            basis == null ? Stream.empty() : basis.listUnwrittenRecords(held.operations()).stream())
        .toList();
  }

  /** Checks one write after another, like a push. */
  private static final class Planner {
    final RecordDraft draft;
    private final PatientImage image;
    private final Hashes hashes;

    /** Prefers the last stored change, because a release can overwrite its own earlier writes. */
    private final BinaryOperator<ConflictFinder.Finding> selectFinding;

    private final Map<String, Long> plannedVersions = new HashMap<>();
    private final Set<String> copiedKeys = new HashSet<>();
    private long conflictCount;

    Planner(PatientImage image, RecordDraft draft, Hashes hashes) {
      this.image = image;
      this.draft = draft;
      this.hashes = hashes;
      selectFinding =
          BinaryOperator.maxBy(
              Comparator.comparing(
                      (ConflictFinder.Finding finding) -> finding.version() <= image.getVersion())
                  .thenComparingLong(ConflictFinder.Finding::version));
    }

    Step planStep(HeldMutation held, Basis basis) {
      HeldWrite write = held.write();
      List<Basis.Source> sources =
          basis.listDependencies().stream().map(this::resolveSource).toList();
      List<String> dependsOn = listKeys(sources, source -> source.version() > image.getVersion());
      List<String> missing =
          listKeys(sources, source -> source.version() == Basis.Source.NOT_APPLIED);
      boolean isCopy =
          write.reason() == MutationResult.Reason.KEY_EXPIRED
              || basis.isLost()
              || !missing.isEmpty()
              || dependsOn.stream().anyMatch(copiedKeys::contains);
      // Without after, a device has seen its earlier writes of this release, but no other of its
      // own.
      long authorHash = hashes.hashPair(hashes.hashAuthor(write.author()), image.getVersion());
      boolean hasSeenNothing = basis.isLost() || held.baseVersion() == Mutation.UNSEEN_PATIENT;
      Function<Basis.Policies, SeenVersions> createSeen =
          policies ->
              new SeenVersions(
                  hasSeenNothing ? SeenVersions.NOTHING : held.baseVersion(),
                  sources,
                  policies,
                  basis.isStated() || write.author().isAdministrator()
                      ? SeenVersions.NO_AUTHOR
                      : authorHash);
      SeenVersions seen = createSeen.apply(basis.policies());
      List<String> unwrittenRecords = basis.listUnwrittenRecords(held.operations());
      // Violations come first, because refusals and tablets get only the first conflicts.
      List<ConflictFinder.Finding> conflicts =
          new ArrayList<>(draft.findViolations(basis.guards(), held.operations()));
      conflicts.addAll(findConflicts(held.operations(), seen));
      for (String record : unwrittenRecords) {
        List<ConflictFinder.Finding> findings =
            findConflicts(ConflictFinder.createEmptyUpdates(List.of(record)), seen);
        // Merging at once bounds the memory. The count then remains above the limit.
        if (conflictCount + conflicts.size() + findings.size() > MAX_FIELD_CONFLICTS) {
          conflictCount += findings.size();
          findings = mergeFindingsByRecord(findings);
        }
        conflicts.addAll(findings);
      }
      for (String record :
          image.listPossibleUnseenPurges(unwrittenRecords, seen.getLowestVersion())) {
        conflicts.add(new ConflictFinder.Finding(new MutationResult.Conflict(record, null), 0));
      }
      List<MutationResult.Conflict> overwrites =
          basis.policies().overwriteFields().isEmpty()
              ? List.of()
              : listOverwrites(held, createSeen.apply(Basis.Policies.NONE), conflicts);
      conflictCount += conflicts.size() + overwrites.size();
      if (conflictCount > MAX_FIELD_CONFLICTS) {
        conflicts = mergeFindingsByRecord(conflicts);
        overwrites =
            overwrites.stream().map(MutationResult.Conflict::omitField).distinct().toList();
      }
      Operations operations =
          draft.applyOperations(held.operations(), authorHash, Math.max(1, write.heldAtMillis()));
      plannedVersions.put(write.key(), draft.getVersion());
      if (isCopy) {
        copiedKeys.add(write.key());
      }
      return new Step(held, operations, dependsOn, missing, isCopy, conflicts, overwrites);
    }

    /** A result that lacks fields exceeds the limit of the plan, which then merges all of it. */
    private List<ConflictFinder.Finding> findConflicts(Operations operations, SeenVersions seen) {
      return draft.findConflicts(operations, seen, MAX_FIELD_CONFLICTS, selectFinding);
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

    private List<MutationResult.Conflict> listOverwrites(
        HeldMutation held, SeenVersions withoutPolicies, List<ConflictFinder.Finding> conflicts) {
      Set<ConflictFinder.Finding> reported = new HashSet<>(conflicts);
      return findConflicts(held.operations(), withoutPolicies).stream()
          .filter(finding -> !reported.contains(finding) && finding.conflict().field() != null)
          .map(ConflictFinder.Finding::conflict)
          .toList();
    }

    private Basis.Source resolveSource(Basis.Source source) {
      if (source.version() != Basis.Source.NOT_APPLIED) {
        return source;
      }
      Long planned = plannedVersions.get(source.key());
      return new Basis.Source(
          source.key(),
          planned == null ? image.findAppliedVersion(source.key()) : planned,
          source.suppliedHashes());
    }

    private static List<String> listKeys(
        List<Basis.Source> sources, Predicate<Basis.Source> filter) {
      return sources.stream().filter(filter).map(Basis.Source::key).distinct().toList();
    }
  }
}
