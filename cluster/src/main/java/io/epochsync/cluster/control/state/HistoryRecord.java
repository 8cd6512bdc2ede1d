package io.epochsync.cluster.control.state;

import io.epochsync.consensus.RestoreNames;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The declared restores of the cluster, oldest first. Each starts a new history, and closes the
 * cluster to tablets until an operator opens it.
 */
public record HistoryRecord(List<Restore> restores, boolean isClosed) implements StateRecord {
  public static final HistoryRecord INITIAL = new HistoryRecord(List.of(), false);

  /** Starts the name of a restore that the cluster or its backup has detected. */
  private static final String DETECTED_PREFIX = "detected-by-";

  private static final RecordCodec<HistoryRecord> CODEC = RecordCodec.of(HistoryRecord.class);

  /**
   * One restore.
   *
   * @param id the ID of the history that it starts, which is random and positive
   * @param name chosen by the operator, so that a repeated declaration changes nothing
   * @param isLogical whether it has filled an empty cluster, and has recorded each patient's
   *     restored version. Otherwise the nodes were started on copies of their disks.
   */
  public record Restore(long id, String name, boolean isLogical) {
    public static Restore create(String name, boolean isLogical, RandomGenerator random) {
      return new Restore(random.nextLong(1, Long.MAX_VALUE), name, isLogical);
    }
  }

  static HistoryRecord readContent(ByteReader reader) {
    return CODEC.read(reader);
  }

  public static ApiException createClosedError() {
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        "the cluster is closed to tablets after a restore, until an operator opens it");
  }

  /** Returns the ID of the current history, which is 0 before the first restore. */
  public long getId() {
    return restores.isEmpty() ? 0 : restores.getLast().id;
  }

  /** Returns {@link #getId} as the API shows it. */
  public String formatId() {
    return Long.toHexString(getId());
  }

  public boolean hasRestore(String name) {
    return restores.stream().anyMatch(restore -> restore.name.equals(name));
  }

  /**
   * Returns the names of a node with this record, whose configuration has {@code configuredName}.
   */
  public RestoreNames getRestoreNames(@Nullable String configuredName) {
    return new RestoreNames(configuredName, restores.stream().map(Restore::name).toList());
  }

  /** Returns the restore that has ended the history {@code id}, or null if none is known. */
  public @Nullable Restore findNextRestore(long id) {
    long previousId = 0;
    for (Restore restore : restores) {
      if (previousId == id) {
        return restore;
      }
      previousId = restore.id;
    }
    return null;
  }

  /** Returns the value of {@link Cursor#previousHistoryId} for this history. */
  public @Nullable Long findPreviousId() {
    if (restores.isEmpty() || !restores.getLast().name.startsWith(DETECTED_PREFIX)) {
      return null;
    }
    return restores.size() == 1 ? 0 : restores.get(restores.size() - 2).id;
  }

  /**
   * Returns whether no declaration explains the loss of {@code cursor}. An unknown history that an
   * operator has declared can be that of a drill beside this cluster.
   */
  public boolean isUndeclaredIfLost(Cursor cursor) {
    long id = getId();
    return Objects.requireNonNullElse(cursor.historyId(), 0L) == id
        || Objects.equals(cursor.previousHistoryId(), id);
  }

  /** Returns the closed history that follows a loss of {@code kind}. */
  public HistoryRecord withDetectedRestore(HistoryLoss.Kind kind, RandomGenerator random) {
    String name = DETECTED_PREFIX + kind.name().toLowerCase(Locale.ROOT) + "-" + formatId();
    return withRestore(Restore.create(name, false, random));
  }

  /** Returns the closed history that {@code restore} starts. */
  public HistoryRecord withRestore(Restore restore) {
    return new HistoryRecord(Lists.append(restores, restore), true);
  }

  @Override
  public Type getType() {
    return Type.HISTORY;
  }

  @Override
  public String getKey() {
    return "";
  }

  @Override
  public void writeContent(ByteWriter writer) {
    CODEC.write(this, writer);
  }
}
