package io.epochsync.protocol;

/** The syntax of team, user, device, patient and record IDs and of idempotency keys. */
public final class Identifiers {
  public static final String PATTERN = "[A-Za-z0-9][A-Za-z0-9._:@|-]{0,127}";

  private Identifiers() {}

  /** Returns whether {@code text} matches {@link #PATTERN}. */
  public static boolean isValid(String text) {
    if (text.isEmpty() || text.length() > Limits.MAX_IDENTIFIER_LENGTH) {
      return false;
    }
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      boolean isAlphanumeric =
          (next >= 'a' && next <= 'z')
              || (next >= '0' && next <= '9')
              || (next >= 'A' && next <= 'Z');
      if (!isAlphanumeric && (index == 0 || "-._:@|".indexOf(next) < 0)) {
        return false;
      }
    }
    return true;
  }
}
