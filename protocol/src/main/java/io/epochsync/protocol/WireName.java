package io.epochsync.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An enum whose constants appear in JSON as their names in lower case. */
public interface WireName {
  String name();

  default String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the element of {@code values} that has {@code wireName}, or null. */
  static <T extends WireName> @Nullable T find(T[] values, String wireName) {
    for (T value : values) {
      if (value.getWireName().equals(wireName)) {
        return value;
      }
    }
    return null;
  }
}
