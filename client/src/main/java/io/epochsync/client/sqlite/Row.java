package io.epochsync.client.sqlite;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of a query's result. Column numbers start at 1. */
record Row(@Nullable Object[] values) {
  long getLong(int column) {
    return ((Number) getValue(column)).longValue();
  }

  int getInt(int column) {
    return Math.toIntExact(getLong(column));
  }

  boolean getBoolean(int column) {
    return getLong(column) != 0;
  }

  byte[] getBytes(int column) {
    return (byte[]) getValue(column);
  }

  String getString(int column) {
    return (String) getValue(column);
  }

  @Nullable String findString(int column) {
    return (String) values[column - 1];
  }

  private Object getValue(int column) {
    return Objects.requireNonNull(values[column - 1], () -> "column " + column + " is null");
  }
}
