package io.epochsync.cluster.control.state;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import io.epochsync.core.model.Lists;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members that one Raft group should have. The group's leader makes the Raft configuration
 * equal to {@link #getTargetMembers} and reports the revision that it reached. A move is:
 *
 * <pre>
 * stable  --startMove-->  joining  --advanceMove-->  leaving  --advanceMove-->  stable
 *                         joining  --cancelMove--->  leaving
 * </pre>
 *
 * <p>A member that has left the target never returns to it, and its node keeps the replica until
 * the removal is committed in the group.
 *
 * @param revision increases with each change. A member's generation is the revision that added it.
 * @param joining the member that is being added, and then replaces the voter on {@code
 *     replacedNode}
 * @param leaving the member that is being removed
 */
public record Placement(
    int group,
    long revision,
    List<Member> voters,
    @Nullable Member joining,
    int replacedNode,
    @Nullable Member leaving)
    implements StateRecord {

  private static final int NO_NODE = -1;

  public static Placement createInitial(int group, List<Integer> nodes) {
    return new Placement(
        group, 0, nodes.stream().map(node -> new Member(node, 0)).toList(), null, NO_NODE, null);
  }

  /** Returns the name of {@code group} in messages. */
  public static String describeGroup(int group) {
    return group == RaftHost.CONTROLLER_GROUP ? "the controller" : "partition " + group;
  }

  public boolean isController() {
    return group == RaftHost.CONTROLLER_GROUP;
  }

  public boolean isMoving() {
    return joining != null || leaving != null;
  }

  public Placement startMove(int sourceNode, int destinationNode) {
    if (isMoving() || findMember(sourceNode) == null || findMember(destinationNode) != null) {
      throw new IllegalStateException(
          "cannot move a replica from node "
              + sourceNode
              + " to node "
              + destinationNode
              + " in "
              + this);
    }
    return new Placement(
        group, revision + 1, voters, new Member(destinationNode, revision + 1), sourceNode, null);
  }

  /** Returns the placement that follows once the group has reached this one. */
  public Placement advanceMove() {
    return new Placement(
        group,
        revision + 1,
        getFinalVoters(),
        null,
        NO_NODE,
        joining == null ? null : findMember(replacedNode));
  }

  public Placement cancelMove() {
    return new Placement(group, revision + 1, voters, null, NO_NODE, joining);
  }

  /** Returns the members that the Raft configuration should have as voters now. */
  public List<Member> getTargetMembers() {
    return append(voters, joining);
  }

  /** Returns the members whose nodes hold a replica, voters first. */
  public List<Member> getHostedMembers() {
    return append(getTargetMembers(), leaving);
  }

  /** Returns the voters that the group has when its move, if any, is complete. */
  public List<Member> getFinalVoters() {
    return joining == null
        ? voters
        : getTargetMembers().stream().filter(member -> member.node() != replacedNode).toList();
  }

  public List<Integer> getHostedNodes() {
    return getHostedMembers().stream().map(Member::node).toList();
  }

  /** Returns the member that {@code node} should hold, or null. */
  public @Nullable Member findMember(int node) {
    for (Member member : getHostedMembers()) {
      if (member.node() == node) {
        return member;
      }
    }
    return null;
  }

  /** Returns whether {@code member} was added by a later revision than this one. */
  public boolean isOlderThan(Member member) {
    return member.generation() > revision;
  }

  private static List<Member> append(List<Member> members, @Nullable Member member) {
    return member == null ? members : Lists.append(members, member);
  }

  public static Placement readContent(ByteReader reader) {
    return new Placement(
        reader.readBoundedInt(RaftHost.CONTROLLER_GROUP),
        reader.readVarint(),
        List.copyOf(reader.readList(Placement::readMember)),
        readOptionalMember(reader),
        (int) reader.readSignedVarint(),
        readOptionalMember(reader));
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeVarint(group).writeVarint(revision).writeList(voters, Placement::writeMember);
    writeOptionalMember(joining, writer);
    writer.writeSignedVarint(replacedNode);
    writeOptionalMember(leaving, writer);
  }

  private static Member readMember(ByteReader reader) {
    return new Member(reader.readVarintAsInt(), reader.readVarint());
  }

  private static @Nullable Member readOptionalMember(ByteReader reader) {
    return reader.readBoolean() ? readMember(reader) : null;
  }

  private static void writeMember(Member member, ByteWriter writer) {
    writer.writeVarint(member.node()).writeVarint(member.generation());
  }

  private static void writeOptionalMember(@Nullable Member member, ByteWriter writer) {
    writer.writeBoolean(member != null);
    if (member != null) {
      writeMember(member, writer);
    }
  }

  @Override
  public Type getType() {
    return Type.PLACEMENT;
  }

  @Override
  public String getKey() {
    return Integer.toString(group);
  }
}
