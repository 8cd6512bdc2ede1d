package io.epochsync.core.patient;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * A range of a large patient's records or keys, in an immutable row that is read on demand. A fold
 * replaces the rows of the pages that have changed.
 */
interface ContentPage {
  /** Returns the row of a page ID, or throws {@link OutdatedImageException}. */
  interface RowReader {
    byte[] readRow(long pageId);
  }

  boolean isLoaded();

  /** Returns work for any thread, whose result completes the load on the thread of the image. */
  Function<RowReader, Runnable> createLoad();

  /** Releases the decoded content unless it has changed, and returns whether it did. */
  boolean unload();

  /** Returns about the memory of the decoded row. */
  long estimateBytes();

  /** Splits {@code items} into as few parts of about equal size as {@code targetBytes} allows. */
  static <T> List<List<T>> splitEvenly(
      Collection<T> items, ToIntFunction<T> measure, int targetBytes) {
    long totalBytes = items.stream().mapToLong(measure::applyAsInt).sum();
    long partBytes = totalBytes / (totalBytes / targetBytes + 1);
    List<List<T>> parts = new ArrayList<>();
    long remainingBytes = 0;
    for (T item : items) {
      if (remainingBytes <= 0) {
        parts.add(new ArrayList<>());
        remainingBytes = partBytes;
      }
      parts.getLast().add(item);
      remainingBytes -= measure.applyAsInt(item);
    }
    return parts;
  }
}
