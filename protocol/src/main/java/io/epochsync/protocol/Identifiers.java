package io.epochsync.protocol;

import java.util.regex.Pattern;

/** The syntax of team, user, device, patient and record IDs and of idempotency keys. */
public final class Identifiers {
  public static final String PATTERN = "[A-Za-z0-9][A-Za-z0-9._:@|-]{0,127}";

  /** Users and devices are named by an identity provider, in base64url or as email addresses. */
  public static final String IDENTITY_PATTERN = "[A-Za-z0-9_-][A-Za-z0-9._:@|+'#=-]{0,127}";

  private static final Pattern IDENTITY = Pattern.compile(IDENTITY_PATTERN);

  /**
   * For each ASCII character, the lowest index at which it is valid. Range checks would be
   * mispredicted on random keys.
   */
  private static final int[] FIRST_VALID_INDEXES = new int[128];

  static {
    for (char next = 0; next < FIRST_VALID_INDEXES.length; next++) {
      FIRST_VALID_INDEXES[next] =
          Character.isLetterOrDigit(next) ? 0 : "-._:@|".indexOf(next) >= 0 ? 1 : Integer.MAX_VALUE;
    }
  }

  private Identifiers() {}

  /** Returns whether {@code text} matches {@link #PATTERN}. */
  public static boolean isValid(String text) {
    if (text.isEmpty() || text.length() > Limits.MAX_IDENTIFIER_LENGTH) {
      return false;
    }
    for (int index = 0; index < text.length(); index++) {
      if (!isValidAt(text.charAt(index), index)) {
        return false;
      }
    }
    return true;
  }

  /** As {@link #isValid(String)}, for {@code length} bytes of {@code utf8} from {@code start}. */
  public static boolean isValid(byte[] utf8, int start, int length) {
    for (int index = 0; index < length; index++) {
      if (!isValidAt(utf8[start + index] & 0xFF, index)) {
        return false;
      }
    }
    return length > 0 && length <= Limits.MAX_IDENTIFIER_LENGTH;
  }

  /** Returns whether {@code text} matches {@link #IDENTITY_PATTERN}. */
  public static boolean isValidIdentity(String text) {
    return isValid(text) || IDENTITY.matcher(text).matches();
  }

  private static boolean isValidAt(int character, int index) {
    return character < FIRST_VALID_INDEXES.length && index >= FIRST_VALID_INDEXES[character];
  }
}
