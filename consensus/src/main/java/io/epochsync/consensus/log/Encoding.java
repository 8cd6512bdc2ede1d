package io.epochsync.consensus.log;

import io.epochsync.consensus.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The binary primitives of log records and peer messages. Readers allocate no more than their input
 * can fill, and must run inside {@link #decode}.
 */
public final class Encoding {
  private static final int MEMBER_BYTES = Integer.BYTES + Long.BYTES;

  private Encoding() {}

  /** Returns a growable buffer whose array starts at its index 0. */
  public static ByteBuf allocate(int initialCapacity) {
    return new UnpooledHeapByteBuf(
        UnpooledByteBufAllocator.DEFAULT, initialCapacity, Integer.MAX_VALUE);
  }

  public static byte[] encode(Consumer<ByteBuf> writer) {
    ByteBuf output = allocate(128);
    writer.accept(output);
    return ByteBufUtil.getBytes(output);
  }

  public static <T> T decode(byte[] bytes, Function<ByteBuf, T> reader) {
    return decode(bytes, 0, bytes.length, reader);
  }

  /**
   * Runs {@code reader}, which must consume exactly {@code length} bytes.
   *
   * @throws MalformedRecordException if it does not, or if a value is invalid
   */
  public static <T> T decode(byte[] bytes, int offset, int length, Function<ByteBuf, T> reader) {
    try {
      ByteBuf input = Unpooled.wrappedBuffer(bytes).setIndex(offset, offset + length);
      T value = reader.apply(input);
      if (input.isReadable()) {
        throw new MalformedRecordException(input.readableBytes() + " bytes follow the last field");
      }
      return value;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedRecordException("a field is truncated or invalid: " + e.getMessage());
    }
  }

  public static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  public static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readCount(input, 1)];
    input.readBytes(bytes);
    return bytes;
  }

  /** Reads the count of elements that each take at least {@code elementBytes}. */
  public static int readCount(ByteBuf input, int elementBytes) {
    int count = input.readInt();
    if (count < 0 || count > input.readableBytes() / elementBytes) {
      throw new MalformedRecordException(
          "count " + count + " does not fit in the remaining " + input.readableBytes() + " bytes");
    }
    return count;
  }

  public static <T extends Enum<T>> T readEnum(ByteBuf input, T[] values) {
    return values[Objects.checkIndex(input.readUnsignedByte(), values.length)];
  }

  public static void writeMember(ByteBuf output, Member member) {
    output.writeInt(member.node()).writeLong(member.generation());
  }

  public static Member readMember(ByteBuf input) {
    return new Member(input.readInt(), input.readLong());
  }

  public static void writeMembers(ByteBuf output, List<Member> members) {
    output.writeInt(members.size());
    members.forEach(member -> writeMember(output, member));
  }

  public static List<Member> readMembers(ByteBuf input) {
    List<Member> members = new ArrayList<>();
    for (int count = readCount(input, MEMBER_BYTES); count > 0; count--) {
      members.add(readMember(input));
    }
    return List.copyOf(members);
  }
}
