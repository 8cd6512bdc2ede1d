package io.epochsync.consensus.log;

import io.epochsync.consensus.Member;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The members of a group.
 *
 * @param index the entry that introduced this configuration, or 0 for the initial one
 */
public record Configuration(long index, List<Member> voters, List<Member> learners) {
  /** The configuration of a replica that has not yet heard from its group. */
  public static final Configuration UNKNOWN = createInitial(List.of());

  public Configuration {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public static Configuration createInitial(List<Member> voters) {
    return new Configuration(0, voters, List.of());
  }

  public static Configuration read(ByteBuf input) {
    return new Configuration(
        input.readLong(), Encoding.readMembers(input), Encoding.readMembers(input));
  }

  public void write(ByteBuf output) {
    output.writeLong(index);
    Encoding.writeMembers(output, voters);
    Encoding.writeMembers(output, learners);
  }

  /** Returns the voters and then the learners. */
  public List<Member> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean hasMember(Member member) {
    return voters.contains(member) || learners.contains(member);
  }

  /** Returns whether {@code predicate} holds for a majority of the voters. */
  public boolean hasMajority(Predicate<Member> predicate) {
    int count = 0;
    for (Member voter : voters) {
      count += predicate.test(voter) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }
}
