package io.epochsync.core.store;

import io.epochsync.core.memory.NativeMemory;
import java.util.List;

/**
 * The caches that the partitions of a node share.
 *
 * @param memory where the indexes keep their tables
 * @param pages the pages of every {@link PagedMap}
 * @param indexes what leaders need to decide a typical write
 * @param images whole decoded patients
 */
public record StateCaches(NativeMemory memory, Cache pages, Cache indexes, Cache images) {
  public StateCaches(NativeMemory memory, long pageBytes, long indexBytes, long imageBytes) {
    this(memory, new Cache(pageBytes), new Cache(indexBytes), new Cache(imageBytes));
  }

  public List<Cache> listCaches() {
    return List.of(pages, indexes, images);
  }

  /** See {@link Cache#trim}. */
  public void trimAll() {
    pages.trim();
    indexes.trim();
    images.trim();
  }
}
