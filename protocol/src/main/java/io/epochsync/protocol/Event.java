package io.epochsync.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event of a page. The order of the enums' constants is part of the binary format. */
public sealed interface Event {
  /** Why a team, a patient or a record is removed. */
  enum RemoveReason implements WireName {
    @Tag(0)
    MEMBERSHIP_REVOKED,
    @Tag(1)
    DEVICE_REVOKED,
    @Tag(2)
    ACCESS_REVOKED,
    @Tag(3)
    PURGED
  }

  /** What a client discards or expects after a {@link Resync}. */
  enum ResyncScope implements WireName {
    TEAM,
    CHANGED_PATIENTS,
    PATIENT
  }

  /** Which stamp of the cursor did not match. */
  enum ResyncReason implements WireName {
    @Tag(0)
    INITIAL_SYNC(ResyncScope.TEAM),
    @Tag(1)
    CURSOR_INVALID(ResyncScope.TEAM),
    @Tag(2)
    HISTORY_CHANGED(ResyncScope.TEAM),
    @Tag(3)
    MEMBERSHIP_CHANGED(ResyncScope.TEAM),
    @Tag(4)
    TOMBSTONE_HORIZON_PASSED(ResyncScope.CHANGED_PATIENTS),
    @Tag(5)
    ACCESS_GAINED(ResyncScope.PATIENT);

    private final ResyncScope scope;

    ResyncReason(ResyncScope scope) {
      this.scope = scope;
    }

    public ResyncScope getScope() {
      return scope;
    }
  }

  /** The user or the device lost the team. */
  record RemoveTeam(RemoveReason reason) implements Event {}

  /** The patient left the team or was purged. */
  record RemovePatient(String patient, RemoveReason reason) implements Event {}

  /** The record was purged. */
  record RemoveRecord(String patient, String record) implements Event {}

  /**
   * States follow instead of changes.
   *
   * @param patient set exactly if the reason's scope is {@code PATIENT}
   */
  record Resync(ResyncReason reason, @Nullable String patient, String detail) implements Event {}

  /**
   * Ends a page of priority patients. The client asks again for the IDs that are in neither list.
   *
   * @param current the patients of which the client now has every write that was acknowledged
   *     before its request
   * @param skipped the patients that only an ordinary pull can deliver, or that the team lacks
   */
  record Priority(List<String> current, List<String> skipped) implements Event {}

  /**
   * A patient's records, or one chunk of them.
   *
   * @param throughVersion if {@code last}, the version from which the client's copy is exact
   * @param records one {@code CREATE} operation for each record
   */
  record State(
      String patient,
      long version,
      boolean first,
      boolean last,
      long throughVersion,
      Operations records)
      implements Event {
    /** Returns a state that is not split. */
    public static State ofWhole(String patient, long version, Operations records) {
      return new State(patient, version, true, true, version, records);
    }
  }

  /**
   * An applied mutation.
   *
   * @param offset the position in the team's feed, which JSON pages do not expose
   */
  record Change(
      String patient,
      long version,
      String user,
      long committedAtMillis,
      Operations operations,
      long offset)
      implements Event {
    public Change withOperations(Operations newOperations) {
      return new Change(patient, version, user, committedAtMillis, newOperations, offset);
    }
  }
}
