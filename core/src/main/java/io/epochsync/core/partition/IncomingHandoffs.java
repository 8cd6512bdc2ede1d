package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.PatientContent;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.StagedRows;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The announced handoffs whose chunks a partition's teams still await. A chunk of any other handoff
 * is a late duplicate, and is never stored. Owned by the state thread.
 */
final class IncomingHandoffs {
  private static final RecordCodec<Announced> ANNOUNCEMENT_CODEC = RecordCodec.of(Announced.class);
  private static final RecordCodec<Progress> PROGRESS_CODEC = RecordCodec.of(Progress.class);
  private static final CommandResult COMPLETE = new CommandResult.Staged(null);

  private final Partition partition;
  private final Map<HandoffKey, Announced> announcements = new HashMap<>();
  private final Map<HandoffKey, Staging> stagings = new HashMap<>();

  /** {@code held} is null unless a {@link Message.AnnounceHeld} has brought it. */
  record Announced(Message.Announce announcement, @Nullable HeldTotals held) {}

  private record Progress(HandoffKey key, long contentId, long exportHash, int chunkCount) {}

  private record Staging(Progress progress, StagedRows rows) {}

  IncomingHandoffs(Partition partition) {
    this.partition = partition;
  }

  void load(Store store) {
    Table.HANDOFF_ANNOUNCEMENT.loadRows(
        store, ANNOUNCEMENT_CODEC, row -> announcements.put(row.announcement.key(), row));
    Table.HANDOFF_PROGRESS.loadRows(
        store,
        PROGRESS_CODEC,
        row -> stagings.put(row.key, new Staging(row, new StagedRows(row.contentId, true))));
  }

  Message.@Nullable Announce findAnnouncement(HandoffKey key) {
    Announced announced = announcements.get(key);
    return announced == null ? null : announced.announcement;
  }

  /** Returns the pending announcement of {@code patient} to {@code team}, or null. */
  Message.@Nullable Announce findAnnouncement(String team, String patient) {
    return announcements.values().stream()
        .map(Announced::announcement)
        .filter(other -> other.patient().equals(patient) && other.key().team().equals(team))
        .findAny()
        .orElse(null);
  }

  /** Deletes the chunks of {@code key}, and returns its announcement, or null if it has ended. */
  Message.@Nullable Announce withdrawAnnouncement(HandoffKey key) {
    Staging staging = stagings.get(key);
    if (staging != null) {
      staging.rows.captureDeletion(partition.changes.getNextCheckpoint());
    }
    return announcements.containsKey(key) ? removeAnnouncement(key).announcement : null;
  }

  void addAnnouncement(Message.Announce announcement, @Nullable HeldTotals held) {
    Announced announced = new Announced(announcement, held);
    announcements.put(announcement.key(), announced);
    partition
        .changes
        .getNextCheckpoint()
        .putRow(
            createRowKey(Table.HANDOFF_ANNOUNCEMENT, announcement.key()),
            ANNOUNCEMENT_CODEC,
            announced);
  }

  /**
   * Stages the chunk if it is the next one. After the last, passes the content to {@code adopter}.
   * A mirror with another version than the announced one refuses the last chunk.
   */
  CommandResult stageChunk(
      Command.StageChunk command, BiConsumer<Announced, PatientContent> adopter) {
    HandoffKey key = command.key();
    ContentChunk chunk = command.chunk();
    if (!announcements.containsKey(key)) {
      return COMPLETE;
    }
    Staging staging = stagings.get(key);
    int nextIndex =
        chunk != null && staging != null && staging.progress.exportHash == chunk.exportHash()
            ? staging.progress.chunkCount
            : 0;
    if (chunk == null || chunk.index() != nextIndex || (chunk.isLast() && hasOtherVersion(key))) {
      return new CommandResult.Staged(nextIndex);
    }
    StagedRows rows =
        nextIndex == 0 ? restartStaging(staging) : Objects.requireNonNull(staging).rows;
    rows.addChunk(chunk, partition.changes);
    if (chunk.isLast()) {
      adopter.accept(removeAnnouncement(key), new PatientContent(chunk.header(), rows));
      return COMPLETE;
    }
    Progress progress = new Progress(key, rows.getId(), chunk.exportHash(), nextIndex + 1);
    stagings.put(key, new Staging(progress, rows));
    partition
        .changes
        .getNextCheckpoint()
        .putRow(createRowKey(Table.HANDOFF_PROGRESS, key), PROGRESS_CODEC, progress);
    return new CommandResult.Staged(progress.chunkCount);
  }

  /**
   * Only lost entries cause that. The replicas must keep running, because the export needs them.
   */
  private boolean hasOtherVersion(HandoffKey key) {
    Message.Announce announcement = Objects.requireNonNull(findAnnouncement(key));
    PatientCopy mirror = partition.findCopy(key.team(), announcement.patient());
    return mirror != null && mirror.getVersion() != announcement.summary().version();
  }

  private StagedRows restartStaging(@Nullable Staging abandoned) {
    if (abandoned != null) {
      abandoned.rows.captureDeletion(partition.changes.getNextCheckpoint());
    }
    return new StagedRows(partition.allocateContentId(), false);
  }

  private Announced removeAnnouncement(HandoffKey key) {
    if (stagings.remove(key) != null) {
      partition.changes.getNextCheckpoint().deleteRow(createRowKey(Table.HANDOFF_PROGRESS, key));
    }
    partition.changes.getNextCheckpoint().deleteRow(createRowKey(Table.HANDOFF_ANNOUNCEMENT, key));
    return Objects.requireNonNull(announcements.remove(key));
  }

  private static byte[] createRowKey(Table table, HandoffKey key) {
    return table
        .startKey()
        .writeInt(key.source())
        .writeLong(key.id())
        .writeString(key.team())
        .toByteArray();
  }
}
