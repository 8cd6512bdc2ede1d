package io.epochsync.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class NativeMemoryTest {
  private static final int CAPACITY_BYTES = 64 * NativeMemory.CHUNK_BYTES;

  private final NativeMemory memory = new NativeMemory(CAPACITY_BYTES);
  private final SplittableRandom random = new SplittableRandom(1);

  private record Value(byte[] expected, Payload payload) {}

  @Test
  void valuesKeepTheirBytesWhileOthersAreEvicted() {
    List<Value> values = new ArrayList<>();
    memory.setEvictor(
        () -> {
          values.remove(random.nextInt(values.size())).payload.release();
          return true;
        });
    for (int round = 0; round < 2_000; round++) {
      byte[] bytes = drawBytes(random.nextInt(1, CAPACITY_BYTES / 4));
      Payload payload = Payload.wrap(bytes).copyInto(memory);
      assertThat(payload.getNativeBytes()).isGreaterThanOrEqualTo(bytes.length);
      values.add(new Value(bytes, payload));

      Value value = values.get(random.nextInt(values.size()));
      int start = random.nextInt(value.expected.length);
      byte[] range = new byte[random.nextInt(value.expected.length - start + 1)];
      value.payload.copyTo(start, MemorySegment.ofArray(range));
      assertThat(range).isEqualTo(Arrays.copyOfRange(value.expected, start, start + range.length));
    }
    values.forEach(value -> value.payload.release());
    assertThat(memory.getFreeBytes()).isEqualTo(CAPACITY_BYTES);
  }

  @Test
  void payloadCannotReadTheBytesOfAnotherValue() {
    Payload first = Payload.wrap(drawBytes(100)).copyInto(memory);
    first.retain();
    first.release();
    assertThat(first.toArray()).hasSize(100);
    first.release();
    Payload second = Payload.wrap(drawBytes(10)).copyInto(memory);

    assertThatThrownBy(first::toArray).hasMessageContaining("after its last release");
    assertThatThrownBy(first::retain).hasMessageContaining("after its last release");
    assertThatThrownBy(() -> second.copyTo(0, MemorySegment.ofArray(new byte[11])))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void valueThatDoesNotFitStaysOnTheHeap() {
    Payload large = Payload.wrap(drawBytes(CAPACITY_BYTES / 4 + 1));
    assertThat(large.copyInto(memory)).isSameAs(large);

    Payload quarter = Payload.wrap(drawBytes(CAPACITY_BYTES / 4));
    for (int count = 0; count < 4; count++) {
      assertThat(quarter.copyInto(memory)).isNotSameAs(quarter);
    }
    assertThat(quarter.copyInto(memory)).isSameAs(quarter);
  }

  @Test
  void arrayKeepsItsValuesOutsideTheHeapUntilItIsFreed() {
    LongArray array = new LongArray(300);
    array.set(0, 7);
    array.moveInto(memory);
    array.set(299, -1);

    assertThat(memory.getUsedBytes()).isEqualTo(3 * NativeMemory.CHUNK_BYTES);
    assertThat(List.of(array.get(0), array.get(128), array.get(299))).containsExactly(7L, 0L, -1L);
    assertThatThrownBy(() -> array.get(300)).isInstanceOf(IndexOutOfBoundsException.class);
    array.free();
    assertThat(memory.getUsedBytes()).isZero();
    assertThatThrownBy(() -> array.get(0)).hasMessage("the array has been freed");
  }

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
