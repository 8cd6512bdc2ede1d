package io.epochsync.cluster.data.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.Caller;
import io.epochsync.core.command.Authority;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class WriteRouteTest {
  private static final TeamRef HOME = new TeamRef("home", 0);
  private static final TeamRef MIRROR = new TeamRef("mirror", 1);
  private static final TeamRef FORMER = new TeamRef("former", 2);
  private static final TeamRef UNRELATED = new TeamRef("unrelated", 3);
  private static final Assignment ASSIGNMENT = new Assignment(7, HOME, List.of(MIRROR, HOME));
  private static final PatientEntry PATIENT =
      new PatientEntry(ASSIGNMENT, List.of(FORMER), null, null);
  private static final PatientEntry PURGED_PATIENT =
      new PatientEntry(ASSIGNMENT, List.of(FORMER), null, "purge");
  private static final Caller NURSE = new Caller("nurse", "tablet", false, Long.MAX_VALUE);
  private static final Caller ADMINISTRATOR = new Caller("admin", "", true, Long.MAX_VALUE);

  @Test
  void memberEntersAtTheHomeIfPossibleAndOtherwiseAtAMirror() {
    assertThat(WriteRoute.select(NURSE, PATIENT, createMember(MIRROR, HOME)))
        .isEqualTo(new WriteRoute.ToTeam(HOME, new Authority.AsMember()));
    assertThat(WriteRoute.select(NURSE, PATIENT, createMember(FORMER, MIRROR)))
        .isEqualTo(new WriteRoute.ToTeam(MIRROR, new Authority.AsMember()));
  }

  @Test
  void administratorNeedsNoMembership() {
    assertThat(WriteRoute.select(ADMINISTRATOR, PATIENT, UserEntry.EMPTY))
        .isEqualTo(new WriteRoute.ToTeam(HOME, new Authority.AsAdministrator()));
  }

  @Test
  void unrelatedUserCannotTellExistingPurgedAndUnknownPatientsApart() {
    assertThat(
            Stream.of(PATIENT, PURGED_PATIENT, null)
                .map(patient -> WriteRoute.select(NURSE, patient, createMember(UNRELATED))))
        .containsOnly(new WriteRoute.Rejected(Reason.FORBIDDEN));
  }

  @Test
  void relatedUserLearnsOfAPurge() {
    assertThat(WriteRoute.select(NURSE, PURGED_PATIENT, createMember(FORMER)))
        .isEqualTo(new WriteRoute.Rejected(Reason.PURGED));
  }

  @Test
  void writeIsHeldAfterThePatientOrTheUserHasLeft() {
    UserEntry formerMember = new UserEntry(List.of(), List.of(HOME), List.of(), List.of());
    assertThat(
            Stream.of(createMember(FORMER), formerMember)
                .map(user -> WriteRoute.select(NURSE, PATIENT, user)))
        .containsOnly(createDenial(Reason.ACCESS_REVOKED));
  }

  @Test
  void revocationAffectsOnlyItsDevice() {
    UserEntry user = new UserEntry(List.of(HOME), List.of(), List.of("tablet"), List.of());
    Caller phone = new Caller("nurse", "phone", false, Long.MAX_VALUE);
    assertThat(WriteRoute.select(NURSE, PATIENT, user))
        .isEqualTo(createDenial(Reason.DEVICE_REVOKED));
    assertThat(WriteRoute.select(phone, PATIENT, user))
        .isEqualTo(new WriteRoute.ToTeam(HOME, new Authority.AsMember()));
  }

  private static UserEntry createMember(TeamRef... teams) {
    return new UserEntry(List.of(teams), List.of(), List.of(), List.of());
  }

  private static WriteRoute createDenial(Reason reason) {
    return new WriteRoute.ToTeam(HOME, new Authority.Denied(reason, ASSIGNMENT.epoch()));
  }
}
