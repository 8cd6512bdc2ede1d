package io.epochsync.client.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gets the results of a watched query, on the thread of the client's listeners. */
@FunctionalInterface
public interface QueryListener {
  /**
   * Replaces the previous rows.
   *
   * @param failure what the query has thrown, in which case {@code rows} is empty
   */
  void onResult(List<QueryRow> rows, @Nullable RuntimeException failure);
}
