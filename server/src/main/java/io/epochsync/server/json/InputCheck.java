package io.epochsync.server.json;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules for the IDs and field names of a request, in any encoding. It keeps the first fault, so
 * that the caller can reject one mutation or line and continue. Not thread-safe.
 */
class InputCheck {
  private static final Comparator<Field> FIELD_ORDER = Comparator.comparing(Field::name);

  private @Nullable String fault;

  /** Records {@code detail} unless an earlier fault is pending. */
  void addFault(String detail) {
    if (fault == null) {
      fault = detail;
    }
  }

  boolean hasFault() {
    return fault != null;
  }

  /** Returns the pending fault, or null, and clears it. */
  @Nullable String takeFault() {
    String result = fault;
    fault = null;
    return result;
  }

  String checkIdentifier(String name, String text) {
    if (!hasFault() && !Identifiers.isValid(text)) {
      addFault(name + " must match " + Identifiers.PATTERN);
    }
    return text;
  }

  void checkFieldName(String name, String fieldName) {
    int byteCount = 0;
    int index = 0;
    while (index < fieldName.length() && !hasFault()) {
      int codePoint = fieldName.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        addFault(name + " has a field name with a lone surrogate");
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    if (!hasFault() && (byteCount == 0 || byteCount > Limits.MAX_FIELD_NAME_BYTES)) {
      addFault(
          name
              + " has a field name of "
              + byteCount
              + " bytes, expected 1 to "
              + Limits.MAX_FIELD_NAME_BYTES);
    }
  }

  /** Puts {@code fields} in their canonical order, and checks that no name is repeated. */
  void sortFields(String name, List<Field> fields) {
    fields.sort(FIELD_ORDER);
    for (int index = 1; index < fields.size() && !hasFault(); index++) {
      if (fields.get(index).name().equals(fields.get(index - 1).name())) {
        addFault(name + " has a field name twice");
      }
    }
  }
}
