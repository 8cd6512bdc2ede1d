package io.epochsync.core.team;

import java.util.ArrayList;
import java.util.List;

/**
 * Selects the adjacent blocks of a feed whose merge minimizes the bytes that returning readers
 * receive. A merged block, a <em>span</em>, has fewer bytes for each change, because its changes
 * share their words and names. But a reader whose cursor is inside it also receives the changes
 * before that cursor. So spans are long between cursors, and short where cursors are dense.
 */
final class SpanPlanner {
  private static final int MAX_CHANGE_COUNT = 16_384;

  /** Bounds the memory in which a worker or a client decodes a span. */
  private static final int MAX_RAW_BYTES = 2 << 20;

  /** A span fits in a stream's page. */
  private static final int MAX_PAYLOAD_BYTES = 512 << 10;

  /** Bounds the reads of one merge, and the time of planning. */
  private static final int MAX_BLOCK_COUNT = 32;

  /**
   * A payload's tables grow with the square root of its raw size, and are half of it at this size.
   * journal/stored-spans.md has the measurements.
   */
  private static final double HALF_TABLES_RAW_BYTES = 50_000;

  /** The disk space of a block counts as much as sending it to this many readers. */
  private static final double STORAGE_WEIGHT = 1;

  /** The same for writing a span, so blocks without readers merge only to save an eighth. */
  private static final double REWRITE_WEIGHT = 0.125;

  /** A merge grows its largest block by this factor, so short blocks do not rewrite a long one. */
  private static final double MIN_GROWTH_FACTOR = 1.3;

  /** A stored block, of which {@code readerCount} known readers lack at least one change. */
  record Block(int changeCount, int rawBytes, int payloadBytes, int readerCount) {}

  /** The blocks from {@code startIndex} up to, but not including, {@code endIndex}. */
  record Span(int startIndex, int endIndex) {}

  private SpanPlanner() {}

  /** Returns the spans of at least two of {@code blocks}, newest first. */
  static List<Span> planSpans(List<Block> blocks) {
    // For each prefix of the blocks, its lowest cost and the start of its last span.
    double[] costs = new double[blocks.size() + 1];
    int[] startIndexes = new int[costs.length];
    for (int end = 1; end < costs.length; end++) {
      Block last = blocks.get(end - 1);
      double weight = last.readerCount + STORAGE_WEIGHT;
      costs[end] = costs[end - 1] + weight * estimateSize(last.rawBytes);
      startIndexes[end] = end - 1;
      long changeCount = last.changeCount;
      long rawBytes = last.rawBytes;
      long payloadBytes = last.payloadBytes;
      long largestRawBytes = last.rawBytes;
      for (int start = end - 2; start >= Math.max(0, end - MAX_BLOCK_COUNT); start--) {
        Block block = blocks.get(start);
        changeCount += block.changeCount;
        rawBytes += block.rawBytes;
        payloadBytes += block.payloadBytes;
        largestRawBytes = Math.max(largestRawBytes, block.rawBytes);
        if (changeCount > MAX_CHANGE_COUNT
            || rawBytes > MAX_RAW_BYTES
            || payloadBytes > MAX_PAYLOAD_BYTES) {
          break;
        }
        double cost = costs[start] + (weight + REWRITE_WEIGHT) * estimateSize(rawBytes);
        if (cost < costs[end] && rawBytes >= MIN_GROWTH_FACTOR * largestRawBytes) {
          costs[end] = cost;
          startIndexes[end] = start;
        }
      }
    }
    List<Span> spans = new ArrayList<>();
    for (int end = blocks.size(); end > 0; end = startIndexes[end]) {
      if (end - startIndexes[end] > 1) {
        spans.add(new Span(startIndexes[end], end));
      }
    }
    return spans;
  }

  private static double estimateSize(long rawBytes) {
    return rawBytes + Math.sqrt(HALF_TABLES_RAW_BYTES * rawBytes);
  }
}
