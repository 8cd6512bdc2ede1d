package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ScriptedHistory.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.bench.fault.HistoryEntry.FailedCall;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Incomplete histories, and the history file. */
final class PromiseCheckerTest extends ScriptedHistoryTest {
  @Test
  void findsAFailedCallAndAnIncompleteHistory() {
    assertThat(PromiseChecker.checkHistory(new History(script.getEntries())).getViolatedPromises())
        .containsExactly(Promise.RECOVERY);
    script.addCall((_, end) -> new FailedCall(end, "timeout"));
    assertViolations(Promise.RECOVERY);
  }

  @Test
  void readsTheEntriesThatWereWrittenAndRefusesATruncatedFile(@TempDir Path directory)
      throws IOException {
    Stream.of(Removal.values()).forEach(this::addRemoval);
    script.addPush(
        createWrite("delete", new RecordEdit("visit", true, Map.of(), List.of())), Outcome.UNKNOWN);
    script.addStreamPage(1, 2);
    addExportSnapshot();
    script.addClientSync(1, FIRST);
    Path file = directory.resolve("history.jsonl.gz");
    try (HistoryFile output = new HistoryFile(file)) {
      script.getEntries().forEach(output::appendEntry);
    }
    assertThat(HistoryFile.readEntries(file)).isEqualTo(script.getEntries());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
    assertThatThrownBy(() -> History.readFile(file))
        .hasMessageContaining("cannot read the history");
  }
}
