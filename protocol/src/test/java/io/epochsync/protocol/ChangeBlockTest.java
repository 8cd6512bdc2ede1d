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
  void millionsOfWordsNeedBoundedMemory() {
    StringBuilder distinctWords = new StringBuilder();
    for (int index = 0; index < 1_100_000; index++) {
      distinctWords.append(formatLetters(index)).append(index % 7 == 0 ? ", 12 ." : " ");
    }
    for (String text : List.of(distinctWords.toString(), "a ".repeat(4_200_000))) {
      assertEncodedWithin(createNote(text), 56 << 20);
    }
  }

  @Test
  void manyDistinctNamesNeedBoundedMemory() {
    assertEncodedWithin(
        Operations.encode(
            IntStream.range(0, 310_000)
                .mapToObj(index -> Operation.delete(formatLetters(index % 300_000)))
                .toList()),
        24 << 20);
  }

  private static void assertEncodedWithin(Operations operations, long maxBytes) {
    List<Event.Change> changes = List.of(createChange(0, "r").withOperations(operations));
    BlockContent content = new BlockContent();
    content.addChange(changes.get(0));
    assertThat(content.countRetainedBytes()).isLessThan(maxBytes);
    byte[] block = ChangeBlock.encode(changes);
    byte[] merged = ChangeBlock.merge(List.of(block), 0, 1, new EmptyFilter());
    assertThat(ChangeBlock.decode(merged, 0).equals(changes)).isTrue();
  }

  /** Returns a word without digits that is unique to {@code number}. */
  private static String formatLetters(int number) {
    StringBuilder word = new StringBuilder();
    for (int rest = number; rest > 0 || word.length() == 0; rest /= 26) {
      word.append((char) ('a' + rest % 26));
    }
    return word.toString();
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
