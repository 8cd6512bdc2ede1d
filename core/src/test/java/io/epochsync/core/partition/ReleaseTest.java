package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Checked releases of held writes. */
final class ReleaseTest extends PatientFixture {
  private static final List<Conflict> DOSE = List.of(new Conflict("chart", "dose"));

  @Test
  void correctionByTheSameAuthorPreventsTheRelease() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));

    assertThat(releaseWrites(OnConflict.REFUSE, null, "a"))
        .containsExactly(new WriteOutcome.Conflicting(2, DOSE));
    assertThat(readRecords().get("chart")).containsEntry("dose", "10");
  }

  @Test
  void refusedCallStaysRefusedAfterItsConflictDisappears() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));
    Supplier<Command> release =
        () ->
            new Command.ReleaseHeld(
                home.name(), "p1", List.of("a"), OnConflict.REFUSE, null, false, "admin", 7L);
    cluster.commitCommand(home.partition(), release.get());
    writeOperations("c", updateChart("dose", 100));
    applyInterruption();

    var repeat = (CommandResult.Written) cluster.commitCommand(home.partition(), release.get());
    assertThat(repeat.outcomes()).containsExactly(new WriteOutcome.Conflicting(3, List.of()));
    assertThat(releaseWrites(OnConflict.REFUSE, null, "a")).containsExactly(createReleased(4));
  }

  @Test
  void keepAppliesOnlyWhatHasNotChanged() {
    holdOperations("a", updateChart("dose", 100), updateChart("bed", 4), Operation.create("order"));
    writeOperations("b", updateChart("dose", 10), Operation.delete("order"));

    assertThat(releaseWrites(OnConflict.KEEP, null, "a")).containsExactly(createReleased(3));
    assertThat(readRecords())
        .isEqualTo(Map.of("chart", Map.of("pulse", "60", "dose", "10", "bed", "4")));
  }

  @Test
  void overwriteReplacesOnlyWhatWasReviewed() {
    holdOperations("a", updateChart("dose", 100));
    writeOperations("b", updateChart("dose", 10));
    writeOperations("c", updateChart("dose", 20));
    writeOperations("d", updateChart("bed", 4));

    assertThat(releaseWrites(OnConflict.OVERWRITE, 2L, "a"))
        .containsExactly(new WriteOutcome.Conflicting(4, DOSE));
    assertThat(releaseWrites(OnConflict.OVERWRITE, 5L, "a"))
        .containsExactly(new WriteOutcome.Conflicting(4, List.of()));
    assertThat(releaseWrites(OnConflict.OVERWRITE, 3L, "a")).containsExactly(createReleased(5));
    assertThat(readRecords().get("chart")).containsEntry("dose", "100");
  }

  @Test
  void releaseMeetsTheConflictForWhichTheWriteIsHeld() {
    writeOperations("a", updateChart("dose", 10));
    writeAtVersion("b", OTHER_DEVICE, 1, updateChart("dose", 100));

    assertThat(releaseWrites(OnConflict.REFUSE, null, "b"))
        .containsExactly(new WriteOutcome.Conflicting(2, DOSE));
  }

  @Test
  void writesAreReleasedTogetherInTheOrderOfArrival() {
    holdOperations("z", updateChart("dose", 100));
    holdOperations("a", updateChart("dose", 10));

    assertThat(releaseWrites(OnConflict.REFUSE, null, "a", "unknown"))
        .containsExactly(new WriteOutcome.Conflicting(1, List.of()), new WriteOutcome.NotHeld());
    assertThat(releaseWrites(OnConflict.REFUSE, null, "a", "z"))
        .containsExactly(createReleased(3), createReleased(2));
    assertThat(readRecords().get("chart")).containsEntry("dose", "10");
  }

  @Test
  void writeWithAnExpiredKeyIsCopiedOnce() {
    String key = createTimestampedKey(1);
    writeOperations(createTimestampedKey(0), updateChart("bed", 1));
    cluster.advanceTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    writeOperations(createTimestampedKey(0), updateChart("bed", 2));
    writeOperations(key, updateChart("dose", 10));

    for (boolean isRepeat : List.of(false, true)) {
      applyInterruption();
      Command copy =
          new Command.ReleaseHeld(
              home.name(), "p1", List.of(key), OnConflict.REFUSE, null, true, "admin");
      assertThat(TestCluster.getResult(cluster.commitCommand(home.partition(), copy)))
          .isEqualTo(MutationResult.applied(4, isRepeat, List.of()));
    }
    assertThat(readRecords().get("chart")).containsEntry("dose", "10");
  }

  private static WriteOutcome createReleased(long version) {
    return new WriteOutcome.Decided(createApplied(version));
  }

  private void holdOperations(String key, Operation... operations) {
    long epoch = cluster.getTeam(home).findCopy("p1").getAssignment().epoch();
    cluster.pushMutation(
        home,
        NURSE,
        new Authority.Denied(Reason.ACCESS_REVOKED, epoch),
        Mutation.of(key, "p1", Operations.of(operations)));
  }

  private List<WriteOutcome> releaseWrites(
      OnConflict onConflict, Long reviewedVersion, String... keys) {
    applyInterruption();
    Command release =
        new Command.ReleaseHeld(
            home.name(), "p1", List.of(keys), onConflict, reviewedVersion, false, "admin");
    return ((CommandResult.Written) cluster.commitCommand(home.partition(), release)).outcomes();
  }
}
