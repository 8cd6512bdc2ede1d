package io.epochsync.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The totals of a catch-up, which a pull's response has in {@link #HEADER}.
 *
 * @param patientCount the patients of the team
 * @param changeCount the feed's offsets after the request's cursor, filtered changes included
 */
public record Backlog(long patientCount, long changeCount) {
  public static final String HEADER = "Epochsync-Backlog";

  /** A later release can append members. */
  private static final Pattern FORMAT =
      Pattern.compile("patients=([0-9]{1,15}), changes=([0-9]{1,15})(,.*)?");

  /** Returns null if {@code value} is not in the format of {@link #formatHeaderValue}. */
  public static @Nullable Backlog parseHeaderValue(String value) {
    Matcher matcher = FORMAT.matcher(value);
    return matcher.matches()
        ? new Backlog(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }

  public String formatHeaderValue() {
    return "patients=" + patientCount + ", changes=" + changeCount;
  }
}
