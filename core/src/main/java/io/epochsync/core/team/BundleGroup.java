package io.epochsync.core.team;

import io.epochsync.core.patient.PatientCopy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Consecutive copies of a roster whose states share a bundle. A group ends at a patient whose ID
 * has a certain hash, so all readers find the same groups, and an access change alters at most two.
 */
public record BundleGroup(List<PatientCopy> copies) {
  /** A group has 16 patients on average, and that of an average patient has 31. */
  private static final int BOUNDARY_BITS = 4;

  private static final int MAX_COPY_COUNT = 128;

  /** Takes the rest of the current group from {@code roster}, which must have a next copy. */
  public static BundleGroup readGroup(Iterator<PatientCopy> roster) {
    List<PatientCopy> copies = new ArrayList<>();
    do {
      copies.add(roster.next());
    } while (!isBoundary(copies.getLast().getPatient())
        && copies.size() < MAX_COPY_COUNT
        && roster.hasNext());
    return new BundleGroup(copies);
  }

  /** Returns the ID under which the group's bundle is stored. */
  public String getLastPatient() {
    return copies.getLast().getPatient();
  }

  private static boolean isBoundary(String patient) {
    long hash = patient.hashCode() * 0x9E3779B97F4A7C15L;
    return ((hash ^ (hash >>> 31)) * 0xBF58476D1CE4E5B9L) >>> (Long.SIZE - BOUNDARY_BITS) == 0;
  }
}
