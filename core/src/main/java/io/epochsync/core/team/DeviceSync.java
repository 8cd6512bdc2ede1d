package io.epochsync.core.team;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.Partition;

/** What one pull, or the latest of many, tells about a device's copy of {@code team}. */
public record DeviceSync(String team, Author reader, Kind kind, long accessEpoch, long timeMillis) {
  /** The order of the constants is part of the storage format. */
  public enum Kind {
    /** The pull had no cursor. A new device receives nothing removed up to {@code accessEpoch}. */
    STARTED,
    /** The pull's cursor proves that the device has applied the removals up to that epoch. */
    CONFIRMED,
    /** As {@link #REMOVAL_SENT} in entries of feature level 1, which delete the device's row. */
    TEAM_REMOVED,
    /** The pull was answered with the removal of the team. */
    REMOVAL_SENT
  }

  /** Describes a pull of {@code team} from {@code position}, on a replica that is current. */
  public static DeviceSync ofPull(
      Partition partition, Team team, Author reader, StartPosition position, long timeMillis) {
    if (team.findDenial(reader) != null) {
      return new DeviceSync(team.getName(), reader, Kind.REMOVAL_SENT, 0, timeMillis);
    }
    if (!position.hasCursor()) {
      return new DeviceSync(
          team.getName(), reader, Kind.STARTED, team.getAccessEpoch(), timeMillis);
    }
    long epoch =
        position instanceof StartPosition.At(Cursor cursor)
                && partition.hasInHistory(cursor.timeline())
            ? cursor.accessEpoch()
            : 0;
    return new DeviceSync(team.getName(), reader, Kind.CONFIRMED, epoch, timeMillis);
  }

  /** Returns false if the device was told to remove the team. */
  public boolean hasCopy() {
    return kind == Kind.STARTED || kind == Kind.CONFIRMED;
  }
}
