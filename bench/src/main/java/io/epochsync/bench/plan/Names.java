package io.epochsync.bench.plan;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Converts the plan's indexes to identifiers. Patient and user IDs are scrambled, so that the IDs
 * of one team have no common prefix that would flatter compression.
 */
public final class Names {
  /** The author index of a write that the administrator makes for a team without members. */
  public static final int ADMINISTRATOR = -1;

  private static final int MULTIPLIER = 0x9E3779B1;
  private static final int INVERSE_MULTIPLIER = 0x0E8B2F51;
  private static final int PATIENT_DIGITS = 7;
  private static final int USER_DIGITS = 6;
  private static final List<String> FIELDS =
      List.of(
          "status",
          "note",
          "pulse",
          "timeIn",
          "timeOut",
          "systolic",
          "diastolic",
          "pain",
          "temperature",
          "oxygen",
          "weight",
          "medication",
          "wound",
          "mobility",
          "glucose",
          "respiration",
          "mood",
          "diet",
          "sleep",
          "fallRisk",
          "edema",
          "skin",
          "caregiver",
          "supplies",
          "goals",
          "teaching",
          "orders",
          "allergies",
          "mileage",
          "signature",
          "followUp",
          "summary");

  private Names() {}

  public static String formatTeam(int team) {
    return "team-" + team;
  }

  /** Returns the index of the team with the ID {@code name}, or -1 if no team can have it. */
  public static int parseTeam(String name) {
    return parseNumber(name, "team-", 10);
  }

  public static String formatPatient(int patient) {
    return formatScrambled('p', patient, PATIENT_DIGITS);
  }

  /** Returns the index of the patient with the ID {@code name}, or -1 if no patient can have it. */
  public static int parsePatient(String name) {
    int scrambled = name.length() == 1 + PATIENT_DIGITS ? parseNumber(name, "p", 16) : -1;
    return scrambled < 0
        ? -1
        : (scrambled * INVERSE_MULTIPLIER) & ((1 << (4 * PATIENT_DIGITS)) - 1);
  }

  public static String formatUser(int tablet) {
    return tablet == ADMINISTRATOR ? "administrator" : formatScrambled('u', tablet, USER_DIGITS);
  }

  public static String formatDevice(int tablet) {
    return formatScrambled('d', tablet, USER_DIGITS);
  }

  /** Names record 0, the patient record; a visit; or, if negative, a visit created offline. */
  public static String formatRecord(int record) {
    if (record == 0) {
      return "chart";
    }
    return record > 0
        ? "visit-" + record
        : "visit-x" + Integer.toString(-record, Character.MAX_RADIX);
  }

  public static String formatField(int field) {
    return field < FIELDS.size()
        ? FIELDS.get(field)
        : FIELDS.get(field % FIELDS.size()) + field / FIELDS.size();
  }

  private static String formatScrambled(char prefix, int index, int digitCount) {
    byte[] text = new byte[1 + digitCount];
    text[0] = (byte) prefix;
    int bits = index * MULTIPLIER;
    for (int position = digitCount; position > 0; position--, bits >>>= 4) {
      text[position] = (byte) Character.forDigit(bits & 15, 16);
    }
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  private static int parseNumber(String name, String prefix, int radix) {
    try {
      return name.startsWith(prefix)
          ? Math.max(-1, Integer.parseInt(name, prefix.length(), name.length(), radix))
          : -1;
    } catch (NumberFormatException error) {
      return -1;
    }
  }
}
