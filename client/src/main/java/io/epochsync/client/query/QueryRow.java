package io.epochsync.client.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record that matches a query.
 *
 * @param values a {@link Boolean}, {@link Double} or {@link String} for each field of the index, or
 *     null for a missing field and any other JSON value
 */
public record QueryRow(String patient, String record, List<@Nullable Object> values) {
  /** Omits the values, so that a log message cannot contain them. */
  @Override
  public String toString() {
    return "QueryRow[" + patient + ", " + record + "]";
  }
}
