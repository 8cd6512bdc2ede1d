package io.epochsync.core.cursor;

import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Feed;
import io.epochsync.core.team.Removal;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions that a team's patients had at an earlier position. A patient that has changed
 * since had the version before its first later change in the feed. The feed erases the changes of
 * evicted patients, so for such a patient, each erased offset counts as a change of its own. Owned
 * by the state thread.
 */
public final class VersionSearch {
  /** Ends a search well before its caller's timeout. */
  private static final long MAX_SCANNED_CHANGES = 500_000;

  /** Bounds the pages of the access log that a search loads. */
  private static final int MAX_SCANNED_REMOVALS = 4096;

  private final Team team;
  private final Feed feed;
  private final Map<String, Long> versionsByPatient = new HashMap<>();

  /** The patients whose first change is still to be found. */
  private final Map<String, CopyHead> changedPatients = new HashMap<>();

  private final long startOffset;
  private final long endOffset;
  private long offset;
  private long readChangeCount;

  /** The last version of a current or evicted copy, and the offset after its last change. */
  private record CopyHead(long admissionEpoch, long version, long changeEndOffset) {}

  /** Starts the search for {@code patients} at {@code position}. It can miss. */
  public VersionSearch(Team team, Timeline.TeamPosition position, List<String> patients) {
    this.team = team;
    feed = team.getFeed();
    startOffset = position.offset();
    offset = startOffset;
    endOffset = Math.min(feed.getHeadOffset(), offset + MAX_SCANNED_CHANGES);
    findHeads(team, position.accessEpoch(), patients)
        .forEach(
            (patient, head) -> {
              if (head.changeEndOffset <= startOffset) {
                versionsByPatient.put(patient, head.version);
              } else {
                changedPatients.put(patient, head);
              }
            });
  }

  /** Returns the next changes to read, or null if the search has ended. */
  public Feed.@Nullable Range selectNextRange() {
    return changedPatients.isEmpty() || offset >= endOffset || offset < feed.getHorizon()
        ? null
        : feed.selectRange(offset);
  }

  /** Takes the {@code changes} that the reader of {@code range} has returned. */
  public void addChanges(Feed.Range range, @Nullable List<Event.Change> changes) {
    offset = range.endOffset();
    if (changes == null) {
      changedPatients.clear();
      return;
    }
    for (int index = 0; index < changes.size(); index++) {
      Event.Change change = changes.get(index);
      CopyHead head = changedPatients.get(change.patient());
      if (head != null && change.offset() < head.changeEndOffset) {
        long erasedCount = change.offset() - startOffset - readChangeCount - index;
        boolean isFirstChange = erasedCount == 0 || team.hasAdmission(head.admissionEpoch);
        versionsByPatient.put(
            change.patient(), change.version() - 1 - (isFirstChange ? 0 : erasedCount));
        changedPatients.remove(change.patient());
      }
    }
    changedPatients.forEach(
        (patient, head) -> {
          if (head.changeEndOffset <= offset) {
            long earlierCount =
                changes.stream().filter(change -> change.offset() < head.changeEndOffset).count();
            long erasedCount = head.changeEndOffset - startOffset - readChangeCount - earlierCount;
            versionsByPatient.put(patient, head.version - erasedCount);
          }
        });
    changedPatients.values().removeIf(head -> head.changeEndOffset <= offset);
    readChangeCount += changes.size();
  }

  /** Returns the version that {@code patient} had, or a lower bound if that is unknown. */
  public long getVersion(String patient) {
    return Math.max(0, versionsByPatient.getOrDefault(patient, 0L));
  }

  /** Returns the heads of those copies of {@code patients} that the team had at {@code epoch}. */
  private static Map<String, CopyHead> findHeads(Team team, long epoch, List<String> patients) {
    Map<String, CopyHead> heads = new HashMap<>();
    Set<String> missingPatients = new HashSet<>();
    for (String patient : patients) {
      PatientCopy copy = team.findCopy(patient);
      if (copy != null && copy.getAdmission().epoch() <= epoch) {
        heads.put(
            patient,
            new CopyHead(
                copy.getAdmission().epoch(), copy.getVersion(), copy.getChangeEndOffset()));
      } else {
        missingPatients.add(patient);
      }
    }
    if (!missingPatients.isEmpty()) {
      for (Removal removal : team.getAccessLog().listRemovalsAfter(epoch, MAX_SCANNED_REMOVALS)) {
        Removal.EvictedCopy copy = removal.evictedCopy();
        if (copy != null
            && copy.admissionEpoch() <= epoch
            && missingPatients.contains(removal.patient())) {
          heads.put(
              removal.patient(),
              new CopyHead(copy.admissionEpoch(), copy.version(), removal.toOffset()));
        }
      }
    }
    return heads;
  }
}
