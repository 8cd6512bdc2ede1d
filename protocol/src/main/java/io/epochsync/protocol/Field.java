package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A field name and its value.
 *
 * @param json the value as UTF-8 JSON text without surrounding whitespace; never modified
 */
public record Field(String name, byte[] json) {
  /** Refuses {@code json} with a lone surrogate, which the encoder would replace by "?". */
  public static Field of(String name, String json) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(json)) {
      throw new IllegalArgumentException(
          "the value of field \"" + name + "\" has a lone surrogate, which UTF-8 cannot encode");
    }
    return new Field(name, json.getBytes(StandardCharsets.UTF_8));
  }

  public String getJsonText() {
    return new String(json, StandardCharsets.UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Field field
        && name.equals(field.name)
        && Arrays.equals(json, field.json);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Arrays.hashCode(json);
  }

  /** Omits the name and the value, so that a log message cannot contain them. */
  @Override
  public String toString() {
    return "Field[" + json.length + " bytes]";
  }
}
