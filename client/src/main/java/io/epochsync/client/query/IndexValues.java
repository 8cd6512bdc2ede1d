package io.epochsync.client.query;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.epochsync.protocol.Field;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of an index, in their order: null, {@link Boolean}, {@link Double}, and {@link String}
 * by code point.
 */
final class IndexValues {
  private static final JsonFactory JSON = new JsonFactory();

  private IndexValues() {}

  /** Returns null for a missing field, an array and an object. */
  static @Nullable Object decodeField(@Nullable Field field) {
    if (field == null) {
      return null;
    }
    return switch (field.json()[0]) {
      case 'n', '[', '{' -> null;
      case 't' -> true;
      case 'f' -> false;
      case '"' -> decodeString(field.getJsonText());
      default -> normalizeValue(Double.parseDouble(field.getJsonText()));
    };
  }

  /** Converts a number to a {@link Double} without a negative zero, and refuses other types. */
  static @Nullable Object normalizeValue(@Nullable Object value) {
    if (value instanceof Number number && !Double.isNaN(number.doubleValue())) {
      return number.doubleValue() + 0.0;
    }
    if (value == null || value instanceof Boolean || value instanceof String) {
      return value;
    }
    throw new IllegalArgumentException(
        "a value of equals, from or to is a "
            + value.getClass().getName()
            + ", expected null, a Boolean, a String or a Number other than NaN");
  }

  /** Compares the leading elements that both lists have. */
  static int compareLeading(List<@Nullable Object> left, List<@Nullable Object> right) {
    int order = 0;
    for (int index = 0; order == 0 && index < Math.min(left.size(), right.size()); index++) {
      order = compareValues(left.get(index), right.get(index));
    }
    return order;
  }

  private static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left instanceof String leftText && right instanceof String rightText) {
      return compareCodePoints(leftText, rightText);
    }
    if (left instanceof Double leftNumber && right instanceof Double rightNumber) {
      return leftNumber.compareTo(rightNumber);
    }
    return getRank(left) - getRank(right);
  }

  private static int getRank(@Nullable Object value) {
    if (value instanceof Boolean isTrue) {
      return isTrue ? 2 : 1;
    }
    return value == null ? 0 : value instanceof Double ? 3 : 4;
  }

  private static int compareCodePoints(String left, String right) {
    for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return getUnitRank(left.charAt(index)) - getUnitRank(right.charAt(index));
      }
    }
    return left.length() - right.length();
  }

  /** A surrogate belongs to a code point above all others. */
  private static int getUnitRank(char unit) {
    return Character.isSurrogate(unit) ? unit + Character.MIN_SUPPLEMENTARY_CODE_POINT : unit;
  }

  private static String decodeString(String json) {
    if (json.indexOf('\\') < 0) {
      return json.substring(1, json.length() - 1);
    }
    try (JsonParser parser = JSON.createParser(json)) {
      return parser.nextTextValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
