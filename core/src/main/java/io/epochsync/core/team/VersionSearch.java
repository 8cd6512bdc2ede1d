package io.epochsync.core.team;

import io.epochsync.core.partition.Timeline;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions that a team's patients had at an earlier position. A patient that has changed
 * since had the version before its first later change in the feed. Owned by the state thread.
 */
public final class VersionSearch {
  /** Ends a search well before its caller's timeout. */
  private static final long MAX_SCANNED_CHANGES = 500_000;

  private final Team team;
  private final Feed feed;
  private final Map<String, Long> versionsByPatient = new HashMap<>();

  /** The admission epoch of each patient whose first change is still to be found. */
  private final Map<String, Long> changedPatients = new HashMap<>();

  private final long endOffset;
  private long offset;

  /** Starts the search for {@code patients} at {@code position}. It can miss. */
  public VersionSearch(Team team, Timeline.TeamPosition position, List<String> patients) {
    this.team = team;
    feed = team.getFeed();
    offset = position.offset();
    endOffset = Math.min(feed.getHeadOffset(), offset + MAX_SCANNED_CHANGES);
    for (String patient : patients) {
      PatientCopy copy = team.findCopy(patient);
      if (copy != null && copy.getAdmission().epoch() <= position.accessEpoch()) {
        if (copy.getChangeEndOffset() <= offset) {
          versionsByPatient.put(patient, copy.getVersion());
        } else {
          changedPatients.put(patient, copy.getAdmission().epoch());
        }
      }
    }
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
    for (Event.Change change : changes) {
      Long epoch = changedPatients.remove(change.patient());
      // The feed hides the earlier changes of a patient that has left and returned meanwhile.
      if (epoch != null && team.hasAdmission(epoch)) {
        versionsByPatient.put(change.patient(), change.version() - 1);
      }
    }
  }

  /** Returns the version that {@code patient} had, or 0 if that is unknown. */
  public long getVersion(String patient) {
    return versionsByPatient.getOrDefault(patient, 0L);
  }
}
