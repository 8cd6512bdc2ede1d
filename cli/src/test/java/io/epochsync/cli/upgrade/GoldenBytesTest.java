package io.epochsync.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.FeatureLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Pins the bytes of every {@link Format}. Each feature level has a file whose lines have a format's
 * name, bytes, and the value that they decode to. Only a rename changes a released level's file.
 */
final class GoldenBytesTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/io/epochsync/cli/upgrade");
  private static final HexFormat HEX = HexFormat.of();

  private final Map<String, Format> formats = Format.findFormats();

  GoldenBytesTest() throws IOException, ReflectiveOperationException {}

  private record Line(String format, String bytes, String description) {
    @Override
    public String toString() {
      return String.join("\t", format, bytes, description);
    }
  }

  @Test
  void goldenBytesDecodeToTheirValuesAndEncodeAgain() throws IOException {
    assertThat(readLines())
        .isNotEmpty()
        .allSatisfy(
            line -> {
              assertThat(formats).containsKey(line.format);
              Format format = formats.get(line.format);
              Object value = format.decoder().apply(HEX.parseHex(line.bytes));
              assertThat(Samples.describeValue(value, new HashSet<>())).isEqualTo(line.description);
              // Each appended nullable component adds a zero, which an earlier release ignores.
              assertThat(HEX.formatHex(format.encoder().apply(value)))
                  .matches(line.bytes + "(00)*");
            });
  }

  @Test
  void everyFormatVariantAndComponentHasGoldenBytes() throws IOException {
    Set<String> parts = new HashSet<>();
    readLines().forEach(line -> addParts(line.format, HEX.parseHex(line.bytes), parts));
    List<String> missingLines = new ArrayList<>();
    formats.forEach(
        (name, format) -> {
          for (Object sample : format.samples()) {
            int partCount = parts.size();
            Line line = addParts(name, format.encoder().apply(sample), parts);
            if (parts.size() > partCount) {
              missingLines.add(line.toString());
            }
          }
        });
    if (Boolean.getBoolean("recordGoldenBytes")) {
      Files.write(
          getPath(FeatureLevel.LATEST),
          missingLines,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } else {
      assertThat(missingLines)
          .as("new formats need a new feature level; -DrecordGoldenBytes then adds these lines")
          .isEmpty();
    }
  }

  private Line addParts(String format, byte[] bytes, Set<String> parts) {
    Object value = formats.get(format).decoder().apply(bytes);
    // The samples of some formats are names, and each is a part.
    parts.add(format + ": " + (value instanceof String ? value : value.getClass().getName()));
    return new Line(format, HEX.formatHex(bytes), Samples.describeValue(value, parts));
  }

  private static List<Line> readLines() throws IOException {
    List<Line> lines = new ArrayList<>();
    for (int level = FeatureLevel.ROLLING_UPGRADES; Files.exists(getPath(level)); level++) {
      for (String line : Files.readAllLines(getPath(level))) {
        String[] columns = line.split("\t", -1);
        lines.add(new Line(columns[0], columns[1], columns[2]));
      }
    }
    return lines;
  }

  private static Path getPath(int level) {
    return DIRECTORY.resolve("level-" + level + ".tsv");
  }
}
