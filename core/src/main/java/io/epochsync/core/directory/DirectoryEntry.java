package io.epochsync.core.directory;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One target in a directory: its value, its queue, and the progress of the queue's head. */
final class DirectoryEntry extends Persistent {
  static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  final Target target;
  @Nullable PatientEntry patient;
  UserEntry user = UserEntry.EMPTY;
  List<AccessRequest> queue = List.of();
  @Nullable Progress progress;
  List<Long> recentRequestIds = List.of();

  record Row(
      Target target,
      @Nullable PatientEntry patient,
      UserEntry user,
      List<AccessRequest> queue,
      @Nullable Progress progress,
      List<Long> recentRequestIds) {}

  DirectoryEntry(Target target) {
    this.target = target;
  }

  DirectoryEntry(Row row) {
    this(row.target);
    patient = row.patient;
    user = target.kind() == Target.Kind.USER ? row.user : UserEntry.EMPTY;
    queue = List.copyOf(row.queue);
    progress = row.progress;
    recentRequestIds = List.copyOf(row.recentRequestIds);
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    checkpoint.putRow(
        getTable(target.kind()).createKey(target.id()),
        ROW_CODEC,
        new Row(target, patient, user, queue, progress, recentRequestIds));
  }

  static Table getTable(Target.Kind kind) {
    return kind == Target.Kind.PATIENT ? Table.PATIENT_DIRECTORY : Table.USER_DIRECTORY;
  }
}
