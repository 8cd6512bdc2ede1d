package io.epochsync.core.patient;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A patient whose content a partition still owes to other teams. The content cannot change until
 * the handoff ends: a home that keeps the patient takes no writes, and one that loses it leaves its
 * evicted copy here. Owned by the state thread.
 */
public final class Handoff extends Persistent {
  public static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final Plan plan;
  private final @Nullable PatientCopy evictedCopy;
  private final PatientStorage storage;
  private boolean isDeleted;

  /** A team that takes {@code role}, after the announcement with outbox number {@code sequence}. */
  public record Recipient(TeamRef team, PatientCopy.Role role, long sequence) {}

  /**
   * What the handoff {@code id} must do.
   *
   * @param finalRole the role of {@code home} afterwards, or null if it has lost the patient
   */
  public record Plan(
      long id,
      String home,
      String patient,
      List<Recipient> recipients,
      PatientCopy.@Nullable Role finalRole) {}

  /** The stored form of a handoff. */
  public record Row(Plan plan, PatientCopy.@Nullable Row evictedCopy) {
    public Handoff toHandoff(PatientStorage storage) {
      return new Handoff(
          plan, evictedCopy == null ? null : new PatientCopy(storage, evictedCopy), storage);
    }
  }

  public Handoff(Plan plan, @Nullable PatientCopy evictedCopy, PatientStorage storage) {
    this.plan = plan;
    this.evictedCopy = evictedCopy;
    this.storage = storage;
  }

  public Plan getPlan() {
    return plan;
  }

  /** Returns null if the home keeps the patient. */
  public @Nullable PatientCopy findEvictedCopy() {
    return evictedCopy;
  }

  /** Makes the next checkpoint delete the handoff, and the content of its evicted copy. */
  public void deleteRows() {
    isDeleted = true;
    storage.changes.getNextCheckpoint().deleteRow(Table.HANDOFF.createKey(plan.id));
    if (evictedCopy != null) {
      evictedCopy.deleteContent();
    }
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    if (!isDeleted) {
      checkpoint.putRow(
          Table.HANDOFF.createKey(plan.id),
          ROW_CODEC,
          new Row(plan, evictedCopy == null ? null : evictedCopy.captureRow(checkpoint)));
    }
  }
}
