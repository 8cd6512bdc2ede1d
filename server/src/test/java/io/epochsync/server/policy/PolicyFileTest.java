package io.epochsync.server.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PolicyFileTest {
  private static final String RULES =
      """
      rules:
        - recordPrefix: visit-
          roles:
            update: [nurse]
        - recordPrefix: order-
          lockedWhen:
            field: status
            equals: signed
      """;
  private static final String LOADED = "version: 11\n" + RULES;
  private static final String NEXT = "version: 12\n" + RULES;

  private Path path;
  private PolicyFile file;

  @BeforeEach
  void loadFile(@TempDir Path directory) throws IOException {
    path = Files.writeString(directory.resolve("policy.yaml"), LOADED);
    file = new PolicyFile(path);
  }

  @Test
  void appliesNoPartOfAFileThatIsStillBeingWritten() throws IOException {
    for (int length = 0; length <= NEXT.length(); length++) {
      Files.writeString(path, NEXT.substring(0, length));
      file.pollFile();
      assertThat(file.getPolicy().getVersion()).isEqualTo(11);
    }
    file.pollFile();

    assertThat(file.getPolicy()).hasToString("version 12 in mode enforce, with 2 rules");
  }

  @Test
  void appliesTheRestOfAFileWhoseWriterHasStalled() throws IOException {
    for (int length = 0; length <= NEXT.length(); length++) {
      saveAndPoll(NEXT.substring(0, length));
    }

    assertThat(file.findError()).isNull();
    assertThat(file.getPolicy().hasSameContent(new PolicyFile(path).getPolicy())).isTrue();
  }

  @Test
  void appliesNoPartOfTheLoadedFileNorOfOneThatEndsWithItsVersion() throws IOException {
    WritePolicy loaded = file.getPolicy();
    for (String text : new String[] {LOADED, RULES + "version: 12"}) {
      for (int length = 0; length < text.length(); length++) {
        saveAndPoll(text.substring(0, length));
        assertThat(file.getPolicy().hasSameContent(loaded)).isTrue();
      }
    }
  }

  @Test
  void reportsAnErrorUntilTheFileIsValidAgain() throws IOException {
    saveAndPoll(LOADED.replace("nurse", "aide"));
    assertThat(file.findError()).endsWith("has changed, but version is 11, expected more than 11");
    saveAndPoll(NEXT.replace("update", "edit"));
    assertThat(file.findError()).contains("policy.yaml:5: rules[0].roles.edit is an unknown key");
    saveAndPoll("# A comment needs no version.\n" + LOADED);
    assertThat(file.findError()).isNull();

    Files.move(path, path.resolveSibling("moved"));
    file.pollFile();
    assertThat(file.findError()).endsWith("policy.yaml: NoSuchFileException");
    assertThat(file.getPolicy().getVersion()).isEqualTo(11);
    saveAndPoll("# A comment needs no version.\n" + LOADED);
    assertThat(file.findError()).isNull();
  }

  @Test
  void refusesALargeFile() throws IOException {
    Files.writeString(path, LOADED + "#".repeat(256 << 10));

    assertThatThrownBy(() -> new PolicyFile(path))
        .hasMessageEndingWith("exceeds the limit of 262144 bytes");
  }

  private void saveAndPoll(String text) throws IOException {
    Files.writeString(path, text);
    file.pollFile();
    file.pollFile();
  }
}
