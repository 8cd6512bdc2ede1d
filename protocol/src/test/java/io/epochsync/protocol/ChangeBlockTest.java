package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChangeBlockTest {
  private static final class EmptyFilter implements ChangeBlock.Filter {
    @Override
    public boolean affectsAnyPatient() {
      return false;
    }

    @Override
    public boolean affectsPatient(String patient) {
      return false;
    }

    @Override
    public Event.Change filterChange(Event.Change change) {
      return change;
    }
  }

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

  /** The rarest of these words need references with an escape code. */
  @Test
  void filtersBlockWithTensOfThousandsOfRepeatedWords() {
    List<Event.Change> changes =
        IntStream.range(0, 40_000)
            .mapToObj(
                index -> {
                  String word = "w" + (char) (0x4E00 + index % 20_000);
                  return createChange(index, "r").withOperations(createNote(word));
                })
            .toList();
    ChangeBlock.Filter filter = new SampleFilter();
    assertThat(ChangeBlock.decode(ChangeBlock.filter(ChangeBlock.encode(changes), filter), 0))
        .isEqualTo(ChangeBlock.filterChanges(changes, filter));
  }

  @Test
  void refusesNamesAndWordsThatExpandPastTheFrameLimit() {
    String text = "r".repeat(1 << 20);
    for (Operations operations : List.of(Operations.of(Operation.delete(text)), createNote(text))) {
      byte[] block =
          ChangeBlock.encode(
              IntStream.rangeClosed(0, Limits.MAX_FRAME_BYTES / text.length())
                  .mapToObj(offset -> createChange(offset, "r").withOperations(operations))
                  .toList());
      assertThatThrownBy(() -> ChangeBlock.decode(block, 0))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("operations of a block expand");
    }
  }

  @Test
  void convertsBlockOfFormatVersion1() {
    List<Event.Change> changes =
        List.of(
            new Event.Change(
                "p0",
                7,
                "u1",
                1000,
                Operations.of(
                    Operation.create(
                        "r1",
                        Field.of("note", '"' + "long ".repeat(40) + '"'),
                        Field.of("pulse", "61"))),
                40),
            new Event.Change(
                "p3",
                2,
                "u2",
                900,
                Operations.of(
                    new Operation(Operation.Kind.UPDATE, "r1", List.of(), List.of("note")),
                    Operation.delete("r2")),
                41),
            new Event.Change("p3", 9, "u1", 950, Operations.EMPTY, 45));
    byte[] block = Samples.LEGACY_BLOCK;
    assertThat(ChangeBlock.decode(block, 0)).isEqualTo(changes);
    assertThat(ChangeBlock.filter(block, new EmptyFilter())).isEqualTo(ChangeBlock.encode(changes));
    assertThat(ChangeBlock.merge(List.of(block), 0, 45, new SampleFilter()))
        .isEqualTo(ChangeBlock.encode(changes.subList(1, 2)));
  }

  private static Operations createNote(String text) {
    return Operations.of(Operation.update("r", Field.of("note", '"' + text + '"')));
  }

  private static Event.Change createChange(int offset, String record) {
    Operations operations =
        Operations.of(Operation.update(record, Field.of("f" + offset % 700, "1")));
    return new Event.Change("p" + offset % 2500, offset, "u" + offset % 300, 0, operations, offset);
  }
}
