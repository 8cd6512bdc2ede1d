package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class IndexArenaTest {
  private final IndexArena arena = new IndexArena();
  private final Random random = new Random(1);
  private final Map<IndexArena.Block, long[]> expectedContents = new LinkedHashMap<>();

  @Test
  void blocksKeepTheirContentAndFreeWordsAreReclaimed() {
    List<IndexArena.Block> blocks =
        Stream.generate(() -> new IndexArena.Block(arena)).limit(300).toList();

    for (int step = 0; step < 20_000; step++) {
      IndexArena.Block block = blocks.get(random.nextInt(blocks.size()));
      if (random.nextInt(5) == 0) {
        block.releaseWords();
        expectedContents.remove(block);
      } else {
        fillBlock(block, 1 + random.nextInt(step % 500 == 0 ? 50_000 : 200));
      }
      if (step % 100 == 0) {
        assertContents();
      }
    }

    assertContents();
    assertThat(arena.countWords())
        .isLessThan(4 * expectedContents.values().stream().mapToLong(words -> words.length).sum());
  }

  @Test
  void blockKeepsItsContentInAnotherArena() {
    IndexArena.Block block = new IndexArena.Block(new IndexArena());
    fillBlock(block, 100);

    block.moveToArena(arena);

    assertContents();
    assertThat(arena.countWords()).isEqualTo(100);
  }

  private void fillBlock(IndexArena.Block block, int wordCount) {
    block.allocateWords(wordCount);
    assertThat(readContent(block)).isEqualTo(new long[wordCount]);
    long[] content = random.longs(wordCount).toArray();
    System.arraycopy(content, 0, block.getWords(), block.getStart(), wordCount);
    expectedContents.put(block, content);
  }

  private void assertContents() {
    expectedContents.forEach(
        (block, expected) -> assertThat(readContent(block)).isEqualTo(expected));
  }

  private static long[] readContent(IndexArena.Block block) {
    return Arrays.copyOfRange(
        block.getWords(), block.getStart(), block.getStart() + block.getLength());
  }
}
