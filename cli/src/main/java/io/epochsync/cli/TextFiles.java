package io.epochsync.cli;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/** Reads a user's text files, which are in UTF-8, or in UTF-8 or UTF-16 with a byte order mark. */
public final class TextFiles {
  /** An open file, whose {@code bytes} decode to the text without the byte order mark. */
  public record Input(InputStream bytes, Charset charset) {}

  private TextFiles() {}

  /** Opens {@code file}, which can be a pipe. */
  public static Input openFile(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IOException(file + " is not a file");
    }
    InputStream bytes = new BufferedInputStream(new FileInputStream(file.toFile()));
    bytes.mark(3);
    String prefix = HexFormat.of().formatHex(bytes.readNBytes(3));
    if (prefix.equals("1f8b08") || prefix.equals("504b03")) {
      bytes.close();
      throw new IOException(file + " is a gzip or ZIP archive, expected text");
    }
    if (!prefix.equals("efbbbf")) {
      bytes.reset();
    }
    boolean isUtf16 = prefix.startsWith("fffe") || prefix.startsWith("feff");
    return new Input(bytes, isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
  }

  public static String readText(Path file) throws IOException {
    Input input = openFile(file);
    try (InputStream bytes = input.bytes) {
      return input.charset.newDecoder().decode(ByteBuffer.wrap(bytes.readAllBytes())).toString();
    } catch (CharacterCodingException error) {
      throw new IOException(file + " is not valid " + input.charset + " text", error);
    }
  }
}
