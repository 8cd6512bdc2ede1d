package io.epochsync.core.model;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/** A team and the partition that holds it, which never changes. */
public record TeamRef(String name, int partition) {
  /** No valid team ID starts with a tilde. */
  private static final String UNASSIGNED_PREFIX = "~";

  /** Returns the memberless team that holds the patients without a team in {@code partition}. */
  public static TeamRef getUnassigned(int partition) {
    return new TeamRef(UNASSIGNED_PREFIX + partition, partition);
  }

  public static TeamRef read(ByteReader reader) {
    return new TeamRef(reader.readString(), reader.readVarintAsInt());
  }

  public void write(ByteWriter writer) {
    writer.writeString(name).writeVarint(partition);
  }

  public boolean isUnassigned() {
    return name.startsWith(UNASSIGNED_PREFIX);
  }

  /** Returns the names of those of {@code teams} that are not an unassigned team. */
  public static List<String> listNames(List<TeamRef> teams) {
    return teams.stream().filter(team -> !team.isUnassigned()).map(TeamRef::name).toList();
  }
}
