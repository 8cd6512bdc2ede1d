package io.epochsync.core.testing;

import com.github.luben.zstd.Zstd;
import io.epochsync.protocol.Field;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds marked field values in bytes and files, also inside zstd frames at any position. */
public final class MarkerScanner {
  /**
   * A chunk of a handoff can end within a longer marker, and the tag of {@code Command.SubmitCall},
   * 0x3EB6, can follow it in the log. Its first byte is then no closing bracket.
   */
  private static final Pattern MARKER = Pattern.compile("<value_([a-zA-J-]+)>(?!\\xB6)");

  private static final String ZSTD_MAGIC =
      new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);

  private MarkerScanner() {}

  /** Returns one word without digits, because a block stores each word and the digits apart. */
  public static String createMarker(Object name) {
    return "<value_" + shiftDigits(name.toString(), '0', 'A') + ">";
  }

  /** Replaces the ten characters from {@code oldZero} with those from {@code newZero}. */
  private static String shiftDigits(String text, char oldZero, char newZero) {
    String shifted = text;
    for (int digit = 0; digit < 10; digit++) {
      shifted = shifted.replace((char) (oldZero + digit), (char) (newZero + digit));
    }
    return shifted;
  }

  /** Returns a field whose value contains the marker {@code name}. */
  public static Field createMarkedField(String name) {
    return TestCluster.createField(
        "note", (createMarker(name) + " The wound is healing. ").repeat(2));
  }

  /** Returns the names of the markers in {@code bytes}. */
  public static Set<String> findMarkers(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    Set<String> names = new TreeSet<>();
    for (int start = 0; start < bytes.length; ) {
      int frameStart = text.indexOf(ZSTD_MAGIC, start);
      // A frame's own bytes are left out, because its literals can form parts of markers.
      MARKER
          .matcher(text)
          .region(start, frameStart < 0 ? bytes.length : frameStart)
          .results()
          .forEach(match -> names.add(shiftDigits(match.group(1), 'A', '0')));
      if (frameStart < 0) {
        break;
      }
      try {
        names.addAll(findMarkers(Zstd.decompressFrame(bytes, frameStart)));
        start = frameStart + (int) Zstd.findFrameCompressedSize(bytes, frameStart);
      } catch (RuntimeException tornFrame) {
        // For a torn header, Zstd throws a plain RuntimeException.
        start = frameStart + 1;
      }
    }
    return names;
  }

  /** Returns the markers in the values that {@code source} passes to its argument. */
  public static Set<String> findMarkers(Consumer<Consumer<byte[]>> source) {
    Set<String> names = new TreeSet<>();
    source.accept(bytes -> names.addAll(findMarkers(bytes)));
    return names;
  }

  /** Returns the markers in all files under {@code directory}. */
  public static Set<String> findMarkers(Path directory) throws IOException {
    Set<String> names = new TreeSet<>();
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.toList()) {
        try {
          names.addAll(
              Files.isDirectory(entry)
                  ? findMarkers(entry)
                  : findMarkers(Files.readAllBytes(entry)));
        } catch (NoSuchFileException _) {
          return findMarkers(directory); // The file's content may have moved to a new file.
        }
      }
    }
    return names;
  }
}
