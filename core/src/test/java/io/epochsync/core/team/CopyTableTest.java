package io.epochsync.core.team;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.PatientStorage;
import io.epochsync.core.patient.ReceivedPatient;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.core.store.StateCaches;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopyTableTest {
  private static final Hashes HASHES = new Hashes(1);
  private static final TeamRef TEAM = new TeamRef("north", 0);
  private static final PatientCopy.Transfer EMPTY_PATIENT =
      new PatientCopy.Transfer(
          PatientCopy.Role.HOME,
          new Assignment(1, TEAM, List.of(TEAM)),
          0,
          PatientImage.encodeNewPatient(Operations.EMPTY));

  private final PatientStorage storage =
      new PatientStorage(
          new CachedStore(
              new InMemoryStore(),
              new StateCaches(new NativeMemory(0), 0, 0, 0),
              new ChangeTracker()),
          HASHES,
          ContentSizes.DEFAULT,
          () -> 0);

  /** In the small tables, probe sequences often wrap around the end of the array. */
  @ParameterizedTest
  @ValueSource(ints = {4, 16, 128})
  void everyCopyStaysReachableThroughGrowthAndRemovals(int maxCopyCount) {
    SplittableRandom random = new SplittableRandom(maxCopyCount);
    CopyTable table = new CopyTable(HASHES);
    List<PatientCopy> expected = new ArrayList<>();
    for (int number = 0; number < 2_000; number++) {
      PatientCopy.Admission admission =
          new PatientCopy.Admission(TEAM.name(), "p" + number, number, 0);
      expected.add(
          new PatientCopy(
              storage, admission, ReceivedPatient.unpackTransfer(EMPTY_PATIENT, number)));
      table.add(expected.getLast());
      if (expected.size() == maxCopyCount) {
        String removed = expected.remove(random.nextInt(maxCopyCount)).getPatient();
        table.remove(removed);
        assertThat(table.find(removed)).isNull();
        assertThat(table.findCandidate(HASHES.hashText(removed))).isNull();
      }
      assertThat(expected)
          .allMatch(copy -> table.find(copy.getPatient()) == copy, "found by ID")
          .allMatch(
              copy -> table.findCandidate(HASHES.hashText(copy.getPatient())) == copy,
              "found by hash");
    }
  }
}
