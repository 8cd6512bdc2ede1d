package io.epochsync.client.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/**
 * An index, which has one entry for each record whose ID starts with {@code recordPrefix}, ordered
 * by {@code fields}.
 */
public record IndexDefinition(String name, String recordPrefix, List<String> fields) {
  private static final int MAX_INDEX_COUNT = 16;
  private static final int MAX_FIELD_COUNT = 4;

  public IndexDefinition {
    Objects.requireNonNull(name, "name");
    Objects.requireNonNull(recordPrefix, "recordPrefix");
    fields = Collections.unmodifiableList(new ArrayList<>(fields));
    if (fields.isEmpty()
        || fields.size() > MAX_FIELD_COUNT
        || fields.contains(null)
        || new HashSet<>(fields).size() < fields.size()) {
      throw new IllegalArgumentException(
          "index "
              + name
              + " has the fields "
              + fields
              + ", expected 1 to "
              + MAX_FIELD_COUNT
              + " distinct names");
    }
  }

  /** Returns an unmodifiable copy of {@code indexes}, or throws if one client cannot have them. */
  public static List<IndexDefinition> copyAll(List<IndexDefinition> indexes) {
    if (indexes.size() > MAX_INDEX_COUNT
        || indexes.stream().map(IndexDefinition::name).distinct().count() < indexes.size()) {
      throw new IllegalArgumentException(
          "indexes is "
              + indexes
              + ", expected at most "
              + MAX_INDEX_COUNT
              + " with distinct names");
    }
    return Collections.unmodifiableList(new ArrayList<>(indexes));
  }
}
