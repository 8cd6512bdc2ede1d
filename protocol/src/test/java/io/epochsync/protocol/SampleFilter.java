package io.epochsync.protocol;

import java.util.Set;

/** Drops patient p0, every third version of p1, and record r1 of p2. */
final class SampleFilter implements ChangeBlock.Filter {
  @Override
  public boolean affectsPatient(String patient) {
    return Set.of("p0", "p1", "p2").contains(patient);
  }

  @Override
  public Event.Change filterChange(Event.Change change) {
    return switch (change.patient()) {
      case "p0" -> null;
      case "p1" -> change.version() % 3 == 0 ? null : change;
      case "p2" -> change.withOperations(change.operations().excludeRecords(Set.of("r1")));
      default -> change;
    };
  }
}
