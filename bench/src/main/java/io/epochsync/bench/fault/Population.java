package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.Device;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The IDs that the load currently uses. A slot's generation advances when its patient, record or
 * device is purged, deleted or revoked, so contention stays constant. Thread-safe.
 */
final class Population {
  static final List<String> TEAMS =
      IntStream.range(0, 6).mapToObj(index -> "team-" + index).toList();
  static final int PATIENT_COUNT = 24;
  static final int VISITS_PER_PATIENT = 6;

  /** Followed by a team, names the patient and the user that measure that team's availability. */
  static final String PROBE_PREFIX = "probe-";

  private static final int DEVICES_PER_USER = 2;

  private final AtomicIntegerArray patientGenerations = new AtomicIntegerArray(PATIENT_COUNT);
  private final AtomicIntegerArray visitGenerations =
      new AtomicIntegerArray(PATIENT_COUNT * VISITS_PER_PATIENT);
  private final AtomicIntegerArray deviceGenerations;

  Population(int tabletCount) {
    deviceGenerations = new AtomicIntegerArray(tabletCount);
  }

  int getTabletCount() {
    return deviceGenerations.length();
  }

  List<String> listUsers() {
    return IntStream.range(0, getTabletCount())
        .mapToObj(tablet -> getDevice(tablet).user())
        .distinct()
        .toList();
  }

  Device getDevice(int tablet) {
    return new Device(
        "user-" + tablet / DEVICES_PER_USER,
        "tablet-" + tablet + "." + deviceGenerations.get(tablet));
  }

  void replaceDevice(int tablet) {
    deviceGenerations.incrementAndGet(tablet);
  }

  String getPatient(int slot) {
    return formatPatient(slot, patientGenerations.get(slot));
  }

  /** Passes the slot's next ID to {@code creator}, and then publishes it. */
  void replacePatient(int slot, Consumer<String> creator) {
    creator.accept(formatPatient(slot, patientGenerations.get(slot) + 1));
    patientGenerations.incrementAndGet(slot);
  }

  String getVisit(int patientSlot, int visitSlot) {
    return "visit-"
        + visitSlot
        + "."
        + visitGenerations.get(patientSlot * VISITS_PER_PATIENT + visitSlot);
  }

  void replaceVisit(int patientSlot, int visitSlot) {
    visitGenerations.incrementAndGet(patientSlot * VISITS_PER_PATIENT + visitSlot);
  }

  private static String formatPatient(int slot, int generation) {
    return "patient-" + slot + "." + generation;
  }
}
