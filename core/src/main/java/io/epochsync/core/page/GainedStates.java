package io.epochsync.core.page;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The builds of gained patients. The access epochs form aligned windows, and the patients that
 * arrived in one window share a bundle once it has ended. So every reader who lacks a whole window
 * gets the same bundle, and a further arrival alters none.
 */
public final class GainedStates {
  private static final int WINDOW_EPOCHS = 16;

  /** Smaller bundles save too few bytes for their build. */
  private static final int MIN_BUNDLE_COPIES = 3;

  private static final int MAX_LISTED_COPIES = 4096;

  private GainedStates() {}

  /**
   * Returns the states that cursors from the horizon on have gained after {@code accessEpoch},
   * newest first, up to about {@code maxBytes}. Their bundles follow them.
   */
  public static List<SharedBuild<Payload>> listBuilds(Team team, long accessEpoch, long maxBytes) {
    List<SharedBuild<Payload>> builds = new ArrayList<>();
    List<PatientCopy> copies = new ArrayList<>();
    long byteCount = 0;
    long lastOmittedEpoch = 0;
    for (var newest = team.streamLoadedAdmissions().iterator(); newest.hasNext(); ) {
      PatientCopy copy = newest.next();
      long stateBytes = copy.getRecordBytesBound();
      if (stateBytes > Limits.DEFAULT_PAGE_BYTES) {
        stateBytes = 0;
      }
      // A bundle adds about half of the size of its single states.
      byteCount += SizeEstimator.BINARY.estimateBytes(stateBytes * 3 / 2, 1);
      if (getWindow(copy.getAdmission().epoch()) < getWindow(accessEpoch)
          || copy.getAdmission().offset() <= team.getFeed().getHorizon()
          || byteCount > maxBytes
          || copies.size() == MAX_LISTED_COPIES) {
        lastOmittedEpoch = copy.getAdmission().epoch();
        break;
      }
      copies.add(copy);
      if (stateBytes > 0 && copy.getAdmission().epoch() > accessEpoch) {
        builds.add(new StateBuild(team, copy, copy.getAdmission().offset(), false));
      }
    }
    long gainEpoch = lastOmittedEpoch;
    copies.reversed().stream()
        .collect(
            Collectors.groupingBy(
                copy -> getWindow(copy.getAdmission().epoch()), TreeMap::new, Collectors.toList()))
        .descendingMap()
        .values()
        .stream()
        .filter(window -> isBundled(team, window, gainEpoch))
        .forEach(window -> builds.add(team.getBundles().createGainBuild(window, 0)));
    return builds;
  }

  /** Returns the current copies after {@code gainEpoch} in the first window that has any. */
  static List<PatientCopy> listNextWindow(Team team, long gainEpoch) {
    List<PatientCopy> window = new ArrayList<>();
    for (var copies = team.streamCopiesAdmittedAfter(gainEpoch).iterator(); copies.hasNext(); ) {
      PatientCopy copy = copies.next();
      if (!window.isEmpty()
          && getWindow(copy.getAdmission().epoch())
              != getWindow(window.getFirst().getAdmission().epoch())) {
        break;
      }
      window.add(copy);
    }
    return window;
  }

  /** Returns whether a reader at {@code gainEpoch} gets {@code window} as a bundle. */
  static boolean isBundled(Team team, List<PatientCopy> window, long gainEpoch) {
    long index = getWindow(window.getFirst().getAdmission().epoch());
    return index > getWindow(gainEpoch)
        && index < getWindow(team.getAccessEpoch() + 1)
        && window.size() >= MIN_BUNDLE_COPIES
        && window.stream().allMatch(PatientCopy::isSmall);
  }

  private static long getWindow(long epoch) {
    return Math.floorDiv(epoch - 1, WINDOW_EPOCHS);
  }
}
