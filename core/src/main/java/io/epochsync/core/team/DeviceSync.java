package io.epochsync.core.team;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What one pull, or the latest of many, tells about one store's copy of {@code team}.
 *
 * @param store null if the client names none, which counts as one store of the device
 * @param client the name and version of the client library, or null if it sends none
 */
public record DeviceSync(
    String team,
    Author reader,
    Kind kind,
    long accessEpoch,
    long timeMillis,
    @Nullable String store,
    @Nullable String client) {
  /** A pull as it was logged before feature level 3. */
  public record Legacy(String team, Author reader, Kind kind, long accessEpoch, long timeMillis) {
    public DeviceSync toSync() {
      return new DeviceSync(team, reader, kind, accessEpoch, timeMillis, null, null);
    }
  }

  /** What a pull says about its sender. See {@link io.epochsync.protocol.PullRequest}. */
  public record Sender(
      Author reader, @Nullable String store, @Nullable String client, boolean isErasurePending) {
    /** A client that names no store may keep removed text, as those of 0.1.0 and 0.2.0 do. */
    public boolean promisesErasure() {
      return store != null && !isErasurePending;
    }
  }

  /** The order of the constants is part of the storage format. */
  public enum Kind {
    /** The pull had no cursor. A new device receives nothing removed up to {@code accessEpoch}. */
    @Tag(0)
    STARTED,
    /** The pull's cursor proves that the device has applied the removals up to that epoch. */
    @Tag(1)
    CONFIRMED,
    /** As {@link #REMOVAL_SENT} in entries of feature level 1, which delete the device's row. */
    @Tag(2)
    TEAM_REMOVED,
    /** In entries of feature level 2, the pull was answered with the removal of the team. */
    @Tag(3)
    REMOVAL_SENT,
    /**
     * The store has lost the team, and has erased its copy. From feature level 4 on, {@code
     * accessEpoch} of such a pull is the membership epoch at which it was served.
     */
    @Tag(4)
    REMOVAL_CONFIRMED
  }

  /** Returns its position in the registry. A space sorts before every character of an ID. */
  public String formatPosition() {
    return formatDevicePosition(reader) + (store == null ? "" : " " + store);
  }

  static String formatDevicePosition(Author device) {
    return device.user() + " " + device.device();
  }

  DeviceSync withoutStore() {
    return new DeviceSync(team, reader, kind, accessEpoch, timeMillis, null, client);
  }

  /** Returns false if the store has removed the team. */
  public boolean hasCopy() {
    return kind == Kind.STARTED || kind == Kind.CONFIRMED;
  }
}
