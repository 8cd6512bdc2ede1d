package io.epochsync.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Seeded values and mutations for the tests of the binary formats. */
public final class RandomValues {
  private final SplittableRandom random;

  public RandomValues(long seed) {
    random = new SplittableRandom(seed);
  }

  public int createInt() {
    return random.nextInt(Integer.MAX_VALUE) >> random.nextInt(31);
  }

  public long createLong() {
    return random.nextLong(Long.MAX_VALUE) >> random.nextInt(63);
  }

  public boolean createBoolean() {
    return random.nextBoolean();
  }

  public int createGroup() {
    return random.nextInt(RaftHost.CONTROLLER_GROUP + 1);
  }

  public byte[] createBytes() {
    byte[] bytes = new byte[random.nextInt(20)];
    random.nextBytes(bytes);
    return bytes;
  }

  public LogPosition createPosition() {
    return new LogPosition(createInt(), createLong());
  }

  public Member createMember() {
    return new Member(createInt(), createLong());
  }

  public List<Member> createMembers() {
    return Stream.generate(this::createMember).limit(random.nextInt(1, 4)).toList();
  }

  public Configuration createConfiguration() {
    return new Configuration(createLong(), createMembers(), createMembers());
  }

  public Entry createEntry() {
    int term = 1 + createInt();
    return createBoolean()
        ? Entry.createConfiguration(term, createConfiguration())
        : new Entry(term, createBoolean() ? Entry.Kind.COMMAND : Entry.Kind.LEADER, createBytes());
  }

  /** Returns a copy of {@code bytes} with changed bytes, and sometimes another length. */
  public byte[] mutateBytes(byte[] bytes) {
    byte[] mutated =
        Arrays.copyOf(
            bytes, random.nextInt(4) == 0 ? random.nextInt(1, bytes.length + 8) : bytes.length);
    for (int count = random.nextInt(4); count > 0; count--) {
      mutated[random.nextInt(mutated.length)] =
          (byte) (createBoolean() ? random.nextInt(-1, 12) : random.nextInt());
    }
    return mutated;
  }

  /**
   * Asserts that {@code parser} refuses some mutations of {@code valid}, and fails in no other way.
   */
  public void fuzzParser(byte[] valid, Consumer<byte[]> parser) {
    int refusalCount = 0;
    for (int count = 0; count < 200; count++) {
      try {
        parser.accept(mutateBytes(valid));
      } catch (MalformedRecordException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }
}
