package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the links of the documents that the archive has, and compiles their Java example. */
final class ManualTest {
  private static final Path ROOT_DIRECTORY = Path.of("..").toAbsolutePath().normalize();
  private static final String CODE_BLOCK = "(?ms)^ *```.*?^ *```";

  @Test
  void everyRelativeLinkHasItsTargetInTheArchive() throws IOException {
    List<Path> archivedPaths = listArchivedPaths();
    List<Path> documents =
        archivedPaths.stream().filter(path -> path.toString().endsWith(".md")).toList();
    assertThat(documents).contains(ROOT_DIRECTORY.resolve("docs/reference/api.md"));
    List<String> brokenLinks = new ArrayList<>();
    for (Path document : documents) {
      for (String link : findAll("\\]\\((?!https?:)([^)\\s]+)\\)", readProse(document))) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? document : document.resolveSibling(parts[0]).normalize();
        if (!archivedPaths.contains(target)
            || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
          brokenLinks.add(ROOT_DIRECTORY.relativize(document) + ": " + link);
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void theReadmeLinksToEveryPage() throws IOException {
    try (Stream<Path> files = Files.walk(ROOT_DIRECTORY.resolve("docs"))) {
      assertThat(readProse(ROOT_DIRECTORY.resolve("README.md")))
          .contains(
              files
                  .filter(path -> path.toString().endsWith(".md"))
                  .map(page -> "(" + ROOT_DIRECTORY.relativize(page) + ")")
                  .toList());
    }
  }

  @Test
  void theJavaClientExampleCompiles(@TempDir Path directory) throws IOException {
    String page = Files.readString(ROOT_DIRECTORY.resolve("docs/applications/java-client.md"));
    Path source =
        Files.writeString(
            directory.resolve("Example.java"), findAll("(?s)```java\n(.*?)```", page).getFirst());
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, output, output, "-proc:none", source.toString());

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
  }

  /** Returns the files and directories that bin/build-archive copies unchanged. */
  private static List<Path> listArchivedPaths() throws IOException {
    String script = Files.readString(ROOT_DIRECTORY.resolve("bin/build-archive"));
    List<Path> paths = new ArrayList<>();
    for (String name : findAll("(\\S+)", findAll("cp -R (.*) \"", script).getFirst())) {
      try (Stream<Path> files = Files.walk(ROOT_DIRECTORY.resolve(name))) {
        files.forEach(paths::add);
      }
    }
    return paths;
  }

  private static List<String> listAnchors(Path document) throws IOException {
    return findAll("(?m)^#+ (.*)", readProse(document)).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path document) throws IOException {
    return Files.readString(document).replaceAll(CODE_BLOCK, "");
  }

  /** Returns the first group of each match of {@code regex} in {@code text}. */
  static List<String> findAll(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
