package io.epochsync.core.team;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.team.SpanPlanner.Block;
import io.epochsync.core.team.SpanPlanner.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SpanPlannerTest {
  private static final int BLOCK_CHANGES = 2048;

  @Test
  void spansEndAtCursorsAndAtTheMaximumLength() {
    assertThat(planBlocks(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1))
        .containsExactly(new Span(8, 16), new Span(0, 8));
    assertThat(planBlocks(1, 1, 1, 2, 2, 2, 2, 2)).containsExactly(new Span(3, 8), new Span(0, 3));
  }

  @Test
  void oneCursorDoesNotSplitTheSpanOfManyReaders() {
    assertThat(planBlocks(20, 20, 21, 21)).containsExactly(new Span(0, 4));
    assertThat(planBlocks(5, 10, 15, 20)).as("with dense cursors").isEmpty();
  }

  @Test
  void blocksWithoutReadersMergeOnlyForALargeGain() {
    assertThat(planBlocks(0, 0, 0, 0)).containsExactly(new Span(0, 4));
    assertThat(SpanPlanner.planSpans(List.of(createBlock(4, 0), createBlock(4, 0)))).isEmpty();
  }

  @Test
  void spanFitsInAPageAndInADecoder() {
    Block incompressible = new Block(100, 400_000, 300_000, 9);
    assertThat(SpanPlanner.planSpans(Collections.nCopies(4, incompressible))).isEmpty();
    Block repetitive = new Block(100, 1_000_000, 1_000, 9);
    assertThat(SpanPlanner.planSpans(Collections.nCopies(4, repetitive)))
        .containsExactly(new Span(2, 4), new Span(0, 2));
  }

  @Test
  void growingFeedRewritesEachChangeLessThanThreeTimes() {
    List<Block> blocks = new ArrayList<>();
    int rewrittenCount = 0;
    for (int index = 0; index < 100; index++) {
      blocks.add(createBlock(1, 50));
      for (Span span : SpanPlanner.planSpans(blocks)) {
        List<Block> sources = blocks.subList(span.startIndex(), span.endIndex());
        int blockCount = sources.stream().mapToInt(Block::changeCount).sum() / BLOCK_CHANGES;
        rewrittenCount += blockCount;
        sources.clear();
        sources.add(createBlock(blockCount, 50));
      }
    }
    assertThat(blocks).hasSizeLessThan(20);
    assertThat(rewrittenCount).isLessThan(300);
  }

  private static List<Span> planBlocks(int... readerCounts) {
    return SpanPlanner.planSpans(
        IntStream.of(readerCounts).mapToObj(count -> createBlock(1, count)).toList());
  }

  private static Block createBlock(int blockCount, int readerCount) {
    int changeCount = blockCount * BLOCK_CHANGES;
    return new Block(changeCount, 100 * changeCount, 20 * changeCount, readerCount);
  }
}
