package io.epochsync.cli.admin;

import io.epochsync.cli.TextFiles;
import io.epochsync.protocol.Limits;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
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

  private final Path file;
  private final Reader reader;

  /** Converts what {@link #reader} decodes to UTF-8. Latin-1 passes UTF-8 input through as is. */
  private final Charset outputCharset;

  private final LineErrors errors;
  private final char[] buffer = new char[1 << 16];
  private int position;
  private int limit;
  private long lineCount;
  private boolean hasContent;
  private @Nullable Line nextLine;

  JsonLinesReader(Path file, LineErrors errors) throws IOException {
    this.file = file;
    this.errors = errors;
    TextFiles.Input input = TextFiles.openFile(file);
    boolean isUtf16 = input.charset().equals(StandardCharsets.UTF_16);
    reader =
        new InputStreamReader(
            input.bytes(),
            (isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.ISO_8859_1).newDecoder());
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
      hasContent |= content.length > 0;
      if (lineCount == 1 && content.length > 0 && content[0] == '[') {
        throw new IOException(
            file + " is a JSON array, expected one object on each line (JSON Lines)");
      }
      if (Math.max(text.length(), content.length) > MAX_LINE_BYTES) {
        errors.report(lineCount, "line exceeds " + MAX_LINE_BYTES + " bytes");
      } else if (content.length > 0) {
        return new Line(lineCount, content);
      }
    }
    if (!hasContent) {
      throw new IOException(file + " is empty, expected one JSON object on each line");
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
      try {
        limit = Math.max(0, reader.read(buffer));
      } catch (CharacterCodingException error) {
        throw new IOException(file + " is not valid UTF-16 text after line " + lineCount, error);
      }
    }
    return position < limit;
  }
}
