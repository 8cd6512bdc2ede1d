package io.epochsync.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.protocol.Limits;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceCommandsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void acceptsFileWithByteOrderMarkAndKeepsItsNumbers(String charset) throws IOException {
    Path file =
        writeFile(
            "\uFEFF[\r\n\t{\"name\": \"é\", \"dose\": 1.50, \"id\": 12345678901234567890}\r\n]\r\n",
            charset);

    assertThat(new String(ReferenceCommands.encodeDocument(7, file), UTF_8))
        .isEqualTo(
            "{\"version\":7,\"content\":[{\"name\":\"é\",\"dose\":1.50,\"id\":12345678901234567890}]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ``                 | UTF-8        | the file is empty
      name,dose~warfarin | UTF-8        | drugs.json:1:
      [1,~2,~]           | UTF-8        | drugs.json:3:1: expected one JSON value
      {"a":1}~{"a":2}    | UTF-8        | a second value follows
      {"a":1,"a":2}      | UTF-8        | Duplicate field 'a'
      [{"a":1}           | UTF-8        | end-of-input
      ["é"]              | windows-1252 | is not valid UTF-8 text
      """)
  void namesTheCauseOfAnInvalidFile(String text, String charset, String message)
      throws IOException {
    Path file = writeFile(text.replace('~', '\n'), charset);

    assertThatThrownBy(() -> ReferenceCommands.encodeDocument(1, file))
        .hasMessageContaining(message);
  }

  @Test
  void limitAppliesWithoutWhitespace() throws IOException {
    String padding = " ".repeat(Limits.MAX_REQUEST_BYTES);

    assertThat(ReferenceCommands.encodeDocument(1, writeFile("[" + padding + "]", "UTF-8")))
        .hasSizeLessThan(100);
    Path large = writeFile("\"" + padding + "\"", "UTF-8");
    assertThatThrownBy(() -> ReferenceCommands.encodeDocument(1, large))
        .hasMessageContaining("split the collection");
  }

  private Path writeFile(String text, String charset) throws IOException {
    return Files.writeString(directory.resolve("drugs.json"), text, Charset.forName(charset));
  }
}
