package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.Configuration;
import io.epochsync.consensus.log.Entry;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.LogPosition;
import io.epochsync.consensus.mitigation.PayloadHandle;
import io.epochsync.consensus.peer.RaftMessage;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts one group's state and messages to and from MicroRaft's model. */
final class LibraryModel {
  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
  private static final PayloadHandle STORED_PAYLOAD = new PayloadHandle(Entry.Kind.COMMAND, null);

  private final GroupLog log;
  private final Object groupId;

  private record Endpoint(Member member) implements RaftEndpoint {
    @Override
    public Object getId() {
      return member;
    }
  }

  LibraryModel(GroupLog log) {
    this.log = log;
    this.groupId = log.getGroup();
  }

  static RaftEndpoint toEndpoint(Member member) {
    return new Endpoint(member);
  }

  static Member toMember(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).member();
  }

  static Configuration toConfiguration(long index, UpdateRaftGroupMembersOp operation) {
    List<Member> voters =
        operation.getVotingMembers().stream().map(LibraryModel::toMember).toList();
    List<Member> learners =
        operation.getMembers().stream()
            .map(LibraryModel::toMember)
            .filter(member -> !voters.contains(member))
            .toList();
    return new Configuration(index, voters, learners);
  }

  /** Returns the equivalent of a vote request or response, or null for any other message. */
  static @Nullable RaftMessage toElectionMessage(Object message) {
    return switch (message) {
      case PreVoteRequest request ->
          new RaftMessage.VoteRequest(
              true, true, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case VoteRequest request ->
          new RaftMessage.VoteRequest(
              false,
              request.isSticky(),
              new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> new RaftMessage.VoteResponse(true, response.isGranted());
      case VoteResponse response -> new RaftMessage.VoteResponse(false, response.isGranted());
      default -> null;
    };
  }

  /** Returns the log as a snapshot manifest at the commit index and the entries after it. */
  RestoredRaftState restoreState() {
    LogPosition committed = log.getPosition(log.getCommitIndex());
    Configuration configuration = log.getConfigurationAt(committed.index());
    SnapshotEntry manifest =
        FACTORY
            .createSnapshotEntryBuilder()
            .setIndex(committed.index())
            .setTerm(committed.term())
            .setSnapshotChunks(List.of())
            .setGroupMembersView(createView(configuration))
            .build();
    List<LogEntry> entries = new ArrayList<>();
    for (long index = committed.index() + 1; index <= log.getLastIndex(); index++) {
      Configuration current = log.getConfigurationAt(index);
      entries.add(
          createEntry(
              index,
              log.getPosition(index).term(),
              current.index() == index ? createOperation(current) : STORED_PAYLOAD));
    }
    Member votedFor = log.getVotedFor();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(toEndpoint(log.getMember()))
            .setVoting(configuration.voters().contains(log.getMember()))
            .build(),
        createView(0, configuration),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(log.getCurrentTerm())
            .setVotedFor(votedFor == null ? null : toEndpoint(votedFor))
            .build(),
        manifest,
        entries);
  }

  /** Gives the initial configuration index 1, which is always a leader's first entry. */
  RaftGroupMembersView createView(Configuration configuration) {
    return createView(Math.max(1, configuration.index()), configuration);
  }

  AppendEntriesRequest createAppend(
      Member leader, int term, LogPosition previous, long commitIndex, List<Entry> entries) {
    List<LogEntry> logEntries = new ArrayList<>(entries.size());
    long index = previous.index();
    for (Entry entry : entries) {
      Object operation =
          entry.kind() == Entry.Kind.CONFIGURATION
              ? createOperation(entry.decodeConfiguration())
              : new PayloadHandle(entry.kind(), entry.payload());
      logEntries.add(createEntry(++index, entry.term(), operation));
    }
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(groupId)
        .setSender(toEndpoint(leader))
        .setTerm(term)
        .setPreviousLogTerm(previous.term())
        .setPreviousLogIndex(previous.index())
        .setCommitIndex(commitIndex)
        .setLogEntries(logEntries)
        .build();
  }

  io.microraft.model.message.RaftMessage createElectionMessage(
      Member member, int term, RaftMessage body) {
    RaftEndpoint sender = toEndpoint(member);
    return switch (body) {
      case RaftMessage.VoteRequest request when request.isPreVote() ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(request.last().term())
              .setLastLogIndex(request.last().index())
              .build();
      case RaftMessage.VoteRequest request ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(request.last().term())
              .setLastLogIndex(request.last().index())
              .setSticky(request.isSticky())
              .build();
      case RaftMessage.StartElection request ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(request.last().term())
              .setLastLogIndex(request.last().index())
              .build();
      default -> throw new IllegalArgumentException("not an election message: " + body.getClass());
    };
  }

  private static RaftGroupMembersView createView(long index, Configuration configuration) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(toEndpoints(configuration.getMembers()))
        .setVotingMembers(toEndpoints(configuration.voters()))
        .build();
  }

  /** The library reads the mode and the endpoint only to recognize its own removal as a leader. */
  private static UpdateRaftGroupMembersOp createOperation(Configuration configuration) {
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(toEndpoints(configuration.getMembers()))
        .setVotingMembers(toEndpoints(configuration.voters()))
        .setEndpoint(toEndpoint(configuration.voters().getFirst()))
        .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
        .build();
  }

  private static LogEntry createEntry(long index, int term, Object operation) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(operation)
        .build();
  }

  private static List<RaftEndpoint> toEndpoints(List<Member> members) {
    return members.stream().map(LibraryModel::toEndpoint).toList();
  }
}
