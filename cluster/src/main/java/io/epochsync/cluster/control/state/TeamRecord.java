package io.epochsync.cluster.control.state;

import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/** An entry of the team map. It is written once. */
public record TeamRecord(TeamRef team) implements StateRecord {
  static TeamRecord readContent(ByteReader reader) {
    return new TeamRecord(TeamRef.read(reader));
  }

  @Override
  public void writeContent(ByteWriter writer) {
    team.write(writer);
  }

  @Override
  public Type getType() {
    return Type.TEAM;
  }

  @Override
  public String getKey() {
    return team.name();
  }
}
