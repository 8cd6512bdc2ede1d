package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.AccessRequest;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out one decision of an administrator on the held writes of a home copy. */
final class HeldDecision {
  /** Precedes the key of a held write in the key of its copy. No pushed key contains it. */
  private static final String COPY_PREFIX = "~";

  /** Stands for the device of a released write, whose own device has not seen it in the chart. */
  private static final String RELEASE_DEVICE = "~";

  private final Partition partition;
  private final Team team;
  private final PatientCopy copy;
  private final PatientImage image;
  private final Hashes hashes;
  private final String actor;
  private final long timeMillis;

  /** A held write, and the operations that its release applies. */
  record Release(HeldWrite write, Operations operations, boolean isCopy) {}

  HeldDecision(Partition partition, Team team, PatientCopy copy, String actor, long timeMillis) {
    this.partition = partition;
    this.team = team;
    this.copy = copy;
    this.actor = actor;
    this.timeMillis = timeMillis;
    copy.cancelDecisions();
    image = copy.getImage();
    hashes = partition.config.hashes();
  }

  /** Loads the pages of {@code image} that a release of {@code keys} reads. */
  static void loadPages(PatientImage image, List<String> keys, Hashes hashes) {
    loadKeys(image, keys);
    ReleasePlan.create(image, keys, hashes);
  }

  /** Includes the keys that are still held, which an earlier command of the entry can decide. */
  static void loadKeys(PatientImage image, List<String> keys) {
    image.loadKeys(keys.stream().flatMap(key -> Stream.of(key, COPY_PREFIX + key)).toList());
  }

  LegacyHeldDecision toLegacy() {
    return new LegacyHeldDecision(this, copy, image, hashes);
  }

  List<WriteOutcome> discardWrites(List<String> keys) {
    if (keys.stream()
        .allMatch(key -> findUndecided(key) != null || hasOutcome(key, false, Reason.DISCARDED))) {
      for (String key : keys) {
        HeldMutation held = findUndecided(key);
        if (held != null) {
          copy.discardHeldWrite(held.write(), actor, timeMillis);
          finishDecision(held.write(), false);
        }
      }
    }
    return keys.stream().map(key -> describeWrite(key, false)).toList();
  }

  List<WriteOutcome> releaseGroups(Command.ReleaseGroups command) {
    HeldGroups groups = new HeldGroups(image.getLedger().getHeldMutations());
    List<HeldMutation> writes = groups.listGroups(command.keys());
    Set<String> keys = new HashSet<>(command.keys());
    List<String> missingKeys =
        writes.stream().map(held -> held.write().key()).filter(key -> !keys.contains(key)).toList();
    // A missing write can be so new that the pages of its records are not loaded.
    List<ReleasePlan.Step> steps =
        missingKeys.isEmpty()
            ? ReleasePlan.create(image, groups, writes, hashes).steps()
            : List.of();
    Map<String, WriteOutcome> outcomes = findRefusals(command, steps);
    if (!missingKeys.isEmpty()) {
      outcomes.put(command.keys().getFirst(), new WriteOutcome.Incomplete(missingKeys));
    }
    Long overwrittenVersion = command.overwrittenVersion();
    boolean isRefused =
        !outcomes.isEmpty()
            || (overwrittenVersion != null && overwrittenVersion > copy.getVersion())
            || !command.keys().stream()
                .allMatch(
                    key -> findUndecided(key) != null || hasOutcome(key, command.isCopy(), null));
    if (admitCall(command.callId(), writes, isRefused) && !steps.isEmpty()) {
      applyReleases(
          steps.stream()
              .map(step -> new Release(step.held().write(), step.operations(), step.isCopy()))
              .toList(),
          outcomes);
    }
    return command.keys().stream()
        .map(key -> outcomes.computeIfAbsent(key, _ -> describeWrite(key, command.isCopy())))
        .toList();
  }

  /** Returns the outcomes of the keys that prevent the release. */
  private Map<String, WriteOutcome> findRefusals(
      Command.ReleaseGroups command, List<ReleasePlan.Step> steps) {
    Map<String, WriteOutcome> refusals = new HashMap<>();
    boolean needsCopy = steps.stream().anyMatch(ReleasePlan.Step::isCopy);
    for (ReleasePlan.Step step : steps) {
      List<Conflict> conflicts =
          step.conflicts().stream()
              .filter(finding -> !isOverwritten(finding, command.overwrittenVersion()))
              .map(ConflictFinder.Finding::conflict)
              .toList();
      if (needsCopy != command.isCopy() && step.isCopy() == needsCopy) {
        refusals.put(
            step.getKey(),
            new WriteOutcome.Decided(
                MutationResult.refused(
                    step.held().write().reason(),
                    needsCopy ? "copy or discard it" : "release or discard it")));
      } else if (!conflicts.isEmpty()) {
        refusals.put(step.getKey(), new WriteOutcome.Conflicting(copy.getVersion(), conflicts));
      }
    }
    return refusals;
  }

  /** A version above the patient's is that of an earlier write of the same release. */
  private boolean isOverwritten(ConflictFinder.Finding finding, @Nullable Long overwrittenVersion) {
    return overwrittenVersion != null
        && (finding.version() <= overwrittenVersion || finding.version() > copy.getVersion());
  }

  /**
   * Returns whether the call may release {@code writes}, and otherwise records its refusal in them.
   * A conflict can disappear before a delayed attempt of a refused call arrives.
   */
  boolean admitCall(long callId, List<HeldMutation> writes, boolean isRefused) {
    if (!isRefused && writes.stream().noneMatch(held -> held.refusedCallIds().contains(callId))) {
      return true;
    }
    for (HeldMutation held : writes) {
      if (!held.refusedCallIds().contains(callId)) {
        copy.appendEntry(JournalEntry.ofRefusal(held.write().key(), copy.getVersion(), callId));
      }
    }
    return false;
  }

  private @Nullable HeldMutation findUndecided(String key) {
    HeldMutation held = image.getLedger().findHeldMutation(key);
    return held == null || held.discard() != null ? null : held;
  }

  private boolean hasOutcome(String key, boolean isCopy, @Nullable Reason reason) {
    return findEarlierDecision(key, isCopy) instanceof WriteOutcome.Decided decided
        && decided.result().reason() == reason;
  }

  private WriteOutcome describeWrite(String key, boolean isCopy) {
    return findUndecided(key) == null
        ? findEarlierDecision(key, isCopy)
        : new WriteOutcome.Conflicting(copy.getVersion(), List.of());
  }

  WriteOutcome findEarlierDecision(String key, boolean isCopy) {
    KeyOutcome outcome = image.findOutcome(key, copy.getKeyHorizonMillis());
    if (outcome == null || !outcome.wasHeld()) {
      return new WriteOutcome.NotHeld();
    }
    KeyOutcome ofCopy = isCopy ? image.findOutcome(COPY_PREFIX + key, 0) : null;
    return new WriteOutcome.Decided(
        Objects.requireNonNullElse(ofCopy, outcome).toResult(Operations.EMPTY));
  }

  void applyReleases(List<Release> releases, Map<String, WriteOutcome> outcomes) {
    String exceededLimit =
        image.findExceededLimit(
            Operations.encode(
                releases.stream()
                    .flatMap(release -> release.operations.decode().stream())
                    .toList()));
    for (Release release : releases) {
      outcomes.put(
          release.write.key(),
          new WriteOutcome.Decided(
              exceededLimit == null
                  ? applyRelease(release)
                  : MutationResult.refused(Reason.TOO_LARGE, exceededLimit)));
    }
    if (exceededLimit == null && copy.getAssignment().home().isUnassigned()) {
      startAdmission();
    }
  }

  /** The home of a patient without a team is in the partition of its directory entry. */
  private void startAdmission() {
    PatientEntry entry = partition.getDirectory().findPatient(copy.getPatient());
    TeamRef admissionTeam = Objects.requireNonNull(entry).findAdmissionTeam();
    if (admissionTeam != null) {
      long requestId = hashes.hashPair(hashes.hashText(copy.getPatient()), copy.getVersion());
      AccessOperation admission = AccessOperation.CreatePatient.createEmpty(admissionTeam);
      partition
          .getDirectory()
          .submit(
              Target.ofPatient(copy.getPatient()),
              new AccessRequest(requestId, actor, admission),
              timeMillis);
    }
  }

  private MutationResult applyRelease(Release release) {
    HeldWrite write = release.write;
    int featureLevel = partition.getFeatureLevel();
    Author author = write.author();
    if (release.isCopy) {
      author = new Author(actor, "");
    } else if (featureLevel >= FeatureLevel.DEPENDENT_WRITES) {
      author = new Author(author.user(), RELEASE_DEVICE);
    }
    HomeWriter writer = new HomeWriter(partition, team, author, featureLevel, timeMillis);
    writer.commitChange(
        copy,
        writer.createChange(
            copy.getVersion() + 1,
            release.isCopy ? JournalEntry.Kind.APPLIED : JournalEntry.Kind.RELEASED,
            release.isCopy ? COPY_PREFIX + write.key() : write.key(),
            release.operations,
            JournalEntry.NO_CONFLICTS),
        timeMillis);
    if (release.isCopy) {
      dropWrite(write, true);
    } else {
      copy.removeHeldWrite(write);
      finishDecision(write, true);
    }
    return MutationResult.applied(copy.getVersion(), false, List.of());
  }

  /** Discards {@code write} without keeping its operations. */
  void dropWrite(HeldWrite write, boolean isCopied) {
    copy.appendEntry(
        JournalEntry.of(
            JournalEntry.Kind.DISCARDED, write.key(), copy.getVersion(), Operations.EMPTY));
    copy.removeHeldWrite(write);
    finishDecision(write, isCopied);
  }

  private void finishDecision(HeldWrite write, boolean isRelease) {
    partition
        .getAuditLog()
        .append(
            AuditEvent.ofDecision(actor, copy.getPatient(), write.key(), isRelease, timeMillis));
    partition.getHeldListing().updateCopy(copy);
    partition.listener.onTeamChanged(team);
  }
}
