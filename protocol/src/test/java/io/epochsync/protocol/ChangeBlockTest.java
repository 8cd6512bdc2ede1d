package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangeBlockTest {
  @Test
  void filtersBlockWithThousandsOfNames() {
    List<Event.Change> changes =
        IntStream.range(0, 6000)
            .mapToObj(index -> createChange(index, "r" + index % 2900))
            .toList();
    ChangeBlock.Filter filter = new SampleFilter();
    assertThat(ChangeBlock.decode(ChangeBlock.filter(ChangeBlock.encode(changes), filter), 0))
        .isEqualTo(ChangeBlock.filterChanges(changes, filter));
  }

  @Test
  void refusesNamesThatExpandPastTheFrameLimit() {
    String record = "r".repeat(1 << 20);
    BlockWriter writer = BlockWriter.acquireWriter();
    for (int offset = 0; offset <= Limits.MAX_FRAME_BYTES / record.length(); offset++) {
      writer.writeChange(createChange(offset, record));
    }
    byte[] block = writer.finishBlock();
    assertThatThrownBy(() -> ChangeBlock.decode(block, Long.MAX_VALUE))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("names of a block expand");
  }

  private static Event.Change createChange(int offset, String record) {
    Operations operations =
        Operations.of(Operation.update(record, Field.of("f" + offset % 700, "1")));
    return new Event.Change("p" + offset % 2500, offset, "u" + offset % 300, 0, operations, offset);
  }
}
