package io.epochsync.cli.admin;

import io.epochsync.protocol.Limits;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a JSON Lines file into batches in bounded memory. It accepts CRLF, blank lines, and UTF-8
 * or UTF-16 with a byte order mark. It does not parse the lines.
 */
final class JsonLinesReader implements AutoCloseable {
  /** The largest batch of more than one line. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Leaves room for the text that a request adds to a line. */
  private static final int MAX_LINE_BYTES = Limits.MAX_REQUEST_BYTES - 64;

  /** A line that is not blank, in UTF-8 and without its terminator. Numbers start at 1. */
  record Line(long number, byte[] content) {}

  private final Reader reader;

  /** Converts what {@link #reader} decodes to UTF-8. Latin-1 passes UTF-8 input through as is. */
  private final Charset outputCharset;

  private final LineErrors errors;
  private final char[] buffer = new char[1 << 16];
  private int position;
  private int limit;
  private long lineCount;
  private @Nullable Line nextLine;

  JsonLinesReader(Path file, LineErrors errors) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IOException(file + " is not a file");
    }
    this.errors = errors;
    InputStream input = new BufferedInputStream(new FileInputStream(file.toFile()));
    input.mark(3);
    String prefix = HexFormat.of().formatHex(input.readNBytes(3));
    if (!prefix.equals("efbbbf")) {
      input.reset();
    }
    boolean isUtf16 = prefix.startsWith("fffe") || prefix.startsWith("feff");
    reader =
        new InputStreamReader(
            input, (isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.ISO_8859_1).newDecoder());
    outputCharset = isUtf16 ? StandardCharsets.UTF_8 : StandardCharsets.ISO_8859_1;
  }

  /** Returns the next lines, or an empty list at the end of the file. */
  List<Line> readBatch(int maxLineCount) throws IOException {
    List<Line> batch = new ArrayList<>();
    int byteCount = 0;
    Line line = nextLine != null ? nextLine : readLine();
    while (line != null
        && (batch.isEmpty()
            || (batch.size() < maxLineCount && byteCount + line.content().length <= BATCH_BYTES))) {
      batch.add(line);
      byteCount += line.content().length;
      line = readLine();
    }
    nextLine = line;
    return batch;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private @Nullable Line readLine() throws IOException {
    while (fillBuffer()) {
      lineCount++;
      String text = readTruncatedText();
      byte[] content = text.trim().getBytes(outputCharset);
      if (Math.max(text.length(), content.length) > MAX_LINE_BYTES) {
        errors.report(lineCount, "line exceeds " + MAX_LINE_BYTES + " bytes");
      } else if (content.length > 0) {
        return new Line(lineCount, content);
      }
    }
    return null;
  }

  /** Consumes one line, and keeps little more than {@link #MAX_LINE_BYTES} characters of it. */
  private String readTruncatedText() throws IOException {
    StringBuilder text = new StringBuilder();
    while (fillBuffer()) {
      int start = position;
      while (position < limit && buffer[position] != '\n') {
        position++;
      }
      if (text.length() <= MAX_LINE_BYTES) {
        text.append(buffer, start, position - start);
      }
      if (position < limit) {
        position++;
        break;
      }
    }
    return text.toString();
  }

  private boolean fillBuffer() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(0, reader.read(buffer));
    }
    return position < limit;
  }
}
