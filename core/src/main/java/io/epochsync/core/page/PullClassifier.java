package io.epochsync.core.page;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.DeviceSync.Kind;
import io.epochsync.core.team.DeviceSync.Sender;
import io.epochsync.core.team.Team;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what a pull proves about the store that has sent it. */
public final class PullClassifier {
  private PullClassifier() {}

  /**
   * Describes a pull of {@code team} from {@code position}, on a replica that is current. Returns
   * null if the pull proves neither that the store has a copy nor that it has erased one.
   */
  public static @Nullable DeviceSync describePull(
      Partition partition, Team team, Sender sender, StartPosition position, long timeMillis) {
    Kind kind = Kind.CONFIRMED;
    long epoch = 0;
    if (team.findDenial(sender.reader()) != null && !(position instanceof StartPosition.At)) {
      if (position.hasCursor() || !sender.promisesErasure()) {
        return null;
      }
      kind = Kind.REMOVAL_CONFIRMED;
      epoch = team.getMembershipEpoch();
    } else if (!position.hasCursor() && !sender.isErasurePending()) {
      kind = Kind.STARTED;
      epoch = team.getAccessEpoch();
    } else if (position instanceof StartPosition.At(Cursor cursor)
        && sender.promisesErasure()
        && partition.hasInHistory(cursor)) {
      epoch = cursor.accessEpoch();
    }
    return new DeviceSync(
        team.getName(),
        sender.reader(),
        kind,
        epoch,
        timeMillis,
        sender.store(),
        sender.client(),
        sender.uploadPatients().stream().map(String::hashCode).toList(),
        position instanceof StartPosition.At(Cursor cursor) && partition.hasInHistory(cursor)
            ? countMissingChanges(team, position)
            : null);
  }

  /** Describes a stream that has sent its pages up to {@code position}. It confirms no removal. */
  public static DeviceSync describeOpenStream(
      Team team, Sender sender, StartPosition position, long timeMillis) {
    return new DeviceSync(
        team.getName(),
        sender.reader(),
        Kind.CONFIRMED,
        0,
        timeMillis,
        sender.store(),
        sender.client(),
        List.of(),
        countMissingChanges(team, position));
  }

  private static @Nullable Long countMissingChanges(Team team, StartPosition position) {
    return position instanceof StartPosition.At(Cursor cursor) && cursor.scan() == null
        ? Long.valueOf(Math.max(0, team.getFeed().getHeadOffset() - cursor.offset()))
        : null;
  }
}
