package io.epochsync.protocol;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The envelope in which a node shows that it runs while a request waits. Its body is one line feed
 * for each {@link #INTERVAL_MILLIS}, then the head of the real response, and then that response's
 * body. An instance reads one envelope up to that body. Not thread-safe.
 */
public final class DeferredResponse {
  /** A request permits the envelope by listing this type in its header {@code Accept}. */
  public static final String MEDIA_TYPE = "application/vnd.epochsync.deferred";

  public static final int STATUS = 202;
  public static final long INTERVAL_MILLIS = 2_000;

  private static final int MAX_HEAD_BYTES = 8 << 10;
  private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.1 ([1-5]\\d\\d) .*");

  private final StringBuilder head = new StringBuilder();
  private final Map<String, String> headers = new HashMap<>();
  private int status;

  /** Returns whether a response with this status and {@code Content-Type} is an envelope. */
  public static boolean isEnvelope(int status, @Nullable String contentType) {
    return status == STATUS && MEDIA_TYPE.equals(contentType);
  }

  /** Consumes {@code input} up to the end of the head, and returns whether it has got there. */
  public boolean readHead(ByteBuffer input) {
    while (status == 0 && input.hasRemaining()) {
      char character = (char) (input.get() & 0xFF);
      if (character != '\n' || head.length() > 0) {
        head.append(character);
      }
      if (character == '\n' && head.indexOf("\r\n\r\n", head.length() - 4) >= 0) {
        parseHead();
      } else if (head.length() > MAX_HEAD_BYTES) {
        throw new MalformedDataException(
            "the head of a deferred response exceeds " + MAX_HEAD_BYTES + " bytes");
      }
    }
    return status != 0;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the values by their names in lower case. */
  public Map<String, String> getHeaders() {
    return Collections.unmodifiableMap(headers);
  }

  private void parseHead() {
    String[] lines = head.toString().split("\r\n", -1);
    Matcher statusLine = STATUS_LINE.matcher(lines[0]);
    if (!statusLine.matches()) {
      throw new MalformedDataException("a deferred response has no status line");
    }
    for (int index = 1; index < lines.length; index++) {
      int colon = lines[index].indexOf(':');
      if (colon > 0) {
        headers.put(
            lines[index].substring(0, colon).toLowerCase(Locale.ROOT),
            lines[index].substring(colon + 1).trim());
      }
    }
    status = Integer.parseInt(statusLine.group(1));
  }
}
