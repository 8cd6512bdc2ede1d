package io.epochsync.core.patient;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the tables of a partition's patient indexes in a few large arrays. An array per patient
 * is replaced as it grows, which leaves the old generation full of holes that cost the collector
 * long pauses to compact. Here a slab's blocks move when too much of it is free. Not thread-safe.
 */
public final class IndexArena {
  /** With its header, such an array fills whole G1 regions of up to 4 MiB, and is never copied. */
  private static final int MAX_SLAB_WORDS = (1 << 19) - 4;

  private static final int MIN_LIVE_PERCENT = 65;
  private static final int NO_SLAB = -1;

  /** By slab ID. The ID of a dropped slab is reused, but its array never is. */
  private final List<Slab> slabs = new ArrayList<>();

  private final Deque<Slab> droppedSlabs = new ArrayDeque<>(1);
  private final Deque<Slab> sparseSlabs = new ArrayDeque<>(1);
  private @Nullable Slab openSlab;
  private long liveWordCount;

  /** A range of words. It names its slab by ID, so that moving it stores no reference. */
  static class Block {
    private IndexArena arena;
    private int slabId = NO_SLAB;
    private int start;
    private int length;

    Block(IndexArena arena) {
      this.arena = arena;
    }

    /** The array and {@link #getStart} are valid until any block of the arena changes its range. */
    final long[] getWords() {
      return arena.slabs.get(slabId).words;
    }

    final int getStart() {
      return start;
    }

    final int getLength() {
      return length;
    }

    /** Replaces the range by {@code wordCount} zeros. The previous array keeps its content. */
    final void allocateWords(int wordCount) {
      arena.freeBlock(this);
      arena.placeBlock(this, wordCount);
      arena.compactSlabs();
    }

    final void releaseWords() {
      arena.freeBlock(this);
      arena.compactSlabs();
    }

    /** Moves the content to {@code target}. The previous arena must have no other block. */
    final void moveToArena(IndexArena target) {
      long[] words = getWords();
      int previousStart = start;
      releaseWords();
      arena = target;
      allocateWords(length);
      System.arraycopy(words, previousStart, getWords(), start, length);
    }
  }

  private static final class Slab {
    final int id;

    /** Includes the blocks that have left. */
    final List<Block> blocks = new ArrayList<>();

    long[] words = new long[0];
    int usedWordCount;
    int liveWordCount;
    boolean isSparse;

    Slab(int id) {
      this.id = id;
    }
  }

  /** Returns the total length of the arrays. */
  long countWords() {
    return slabs.stream().mapToLong(slab -> slab.words.length).sum();
  }

  private void placeBlock(Block block, int wordCount) {
    Slab slab = openSlab;
    if (slab == null || slab.words.length - slab.usedWordCount < wordCount) {
      slab = openNextSlab(wordCount);
    }
    block.slabId = slab.id;
    block.start = slab.usedWordCount;
    block.length = wordCount;
    slab.blocks.add(block);
    slab.usedWordCount += wordCount;
    slab.liveWordCount += wordCount;
    liveWordCount += wordCount;
  }

  private Slab openNextSlab(int minWordCount) {
    Slab previous = openSlab;
    Slab slab = new Slab(droppedSlabs.isEmpty() ? slabs.size() : droppedSlabs.remove().id);
    slab.words =
        new long[(int) Math.max(minWordCount, Math.min(MAX_SLAB_WORDS, liveWordCount / 3))];
    if (slab.id == slabs.size()) {
      slabs.add(slab);
    } else {
      slabs.set(slab.id, slab);
    }
    openSlab = slab;
    if (previous != null) {
      queueIfSparse(previous);
    }
    return slab;
  }

  private void freeBlock(Block block) {
    if (block.slabId != NO_SLAB) {
      Slab slab = slabs.get(block.slabId);
      block.slabId = NO_SLAB;
      slab.liveWordCount -= block.length;
      liveWordCount -= block.length;
      queueIfSparse(slab);
    }
  }

  private void moveBlock(Block block) {
    long[] words = block.getWords();
    int start = block.start;
    freeBlock(block);
    placeBlock(block, block.length);
    System.arraycopy(words, start, block.getWords(), block.start, block.length);
  }

  /** The unused end of a slab does not count, because moving its blocks could not remove it. */
  private void queueIfSparse(Slab slab) {
    if (slab != openSlab
        && !slab.isSparse
        && slab.liveWordCount * 100L < slab.usedWordCount * (long) MIN_LIVE_PERCENT) {
      slab.isSparse = true;
      sparseSlabs.add(slab);
    }
  }

  private void compactSlabs() {
    while (!sparseSlabs.isEmpty()) {
      Slab slab = sparseSlabs.remove();
      for (Block block : slab.blocks) {
        if (block.slabId == slab.id) {
          moveBlock(block);
        }
      }
      slab.blocks.clear();
      slab.words = new long[0];
      droppedSlabs.add(slab);
    }
  }
}
