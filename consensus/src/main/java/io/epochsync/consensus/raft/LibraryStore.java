package io.epochsync.consensus.raft;

import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.mitigation.PayloadHandle;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * Buffers MicroRaft's terms and entries in a {@link GroupLog}. Everything else that the library
 * wants stored follows from those: an entry replaces the suffix at its index, and the role and the
 * snapshot manifest are derived from the log at a restart.
 */
final class LibraryStore implements RaftStore {
  private final GroupLog log;

  LibraryStore(GroupLog log) {
    this.log = log;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    log.saveTerm(state.getTerm(), votedFor == null ? null : LibraryModel.toMember(votedFor));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      log.append(
          entry.getIndex(),
          entry.getOperation() instanceof UpdateRaftGroupMembersOp operation
              ? Entry.createConfiguration(
                  entry.getTerm(), LibraryModel.toConfiguration(entry.getIndex(), operation))
              : ((PayloadHandle) entry.getOperation()).takeEntry(entry.getTerm()));
    }
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesFrom(long index) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void flush() {}
}
