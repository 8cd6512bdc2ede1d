package io.epochsync.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins two scripted streams, in which each stream waits for the other. */
final class ExportMergerTest implements ExportMerger.Source {
  private static final String MISSED_STATE =
      "{'type':'state','patient':'missed','sequence':4,'dose':1.00}";
  private static final Map<String, String> PAGES_BY_CURSOR =
      Map.of(
          "a0",
          formatPage(
              "a1",
              true,
              "{'type':'state','patient':'p1','sequence':1}",
              "{'type':'state','patient':'p2','sequence':0}",
              "{'type':'patient_access','patient':'missed','purge':null}",
              "{'type':'patient_access','patient':'purged','purge':null}"),
          "b0",
          formatPage("b1", true, "{'type':'state','patient':'p1','sequence':2}"),
          "a1",
          formatPage(
              "a2",
              false,
              formatChange("p1", 1),
              formatChange("p1", 2),
              formatChange("p1", 3),
              "{'type':'audit'}",
              formatChange("p2", 2),
              formatChange("missed", 5)),
          "b1",
          formatPage(
              "b2",
              false,
              "{'type':'redacted','patient':'purged','sequence':9}",
              formatChange("p2", 1),
              formatChange("p1", 4),
              formatChange("missed", 4),
              formatChange("missed", 6)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesEachPatientInOrderAndOnce(boolean resumesAfterEachPage) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Map<String, Long> sequences = new HashMap<>();
    List<ExportCheckpoint.Position> positions =
        List.of(new ExportCheckpoint.Position("a0", 0), new ExportCheckpoint.Position("b0", 0));
    for (boolean isCurrent = false; !isCurrent; ) {
      try (ExportMerger merger =
          new ExportMerger(this, new ExportCheckpoint(1, "", 0, positions, sequences), output)) {
        do {
          merger.advance();
          isCurrent = merger.isCurrent();
        } while (!isCurrent && (!resumesAfterEachPage || positions.equals(merger.listPositions())));
        positions = merger.listPositions();
      }
    }

    List<String> lines = output.toString(UTF_8).replace('"', '\'').lines().toList();
    assertThat(lines).doesNotHaveDuplicates().contains(MISSED_STATE, "{'type':'audit'}");
    assertThat(listSequences(lines, "p1")).isIn(List.of(1, 2, 3, 4), List.of(2, 3, 4));
    assertThat(listSequences(lines, "p2")).containsExactly(0, 1, 2);
    assertThat(listSequences(lines, "missed")).containsExactly(4, 5, 6);
    assertThat(listSequences(lines, "purged")).isEmpty();
  }

  @Override
  public JsonPage readJsonPage(int stream, String cursor, int waitSeconds) throws IOException {
    return parsePage(PAGES_BY_CURSOR.getOrDefault(cursor, formatPage(cursor, false)));
  }

  @Override
  public JsonPage readJsonPatient(String patient) throws IOException {
    return patient.equals("missed") ? parsePage(formatPage("", true, MISSED_STATE)) : null;
  }

  private static List<Integer> listSequences(List<String> lines, String patient) {
    return Pattern.compile("'" + patient + "','sequence':([0-9]+)")
        .matcher(String.join("\n", lines))
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .toList();
  }

  private static String formatChange(String patient, int sequence) {
    return "{'type':'change','patient':'%s','sequence':%d}".formatted(patient, sequence);
  }

  private static String formatPage(String cursor, boolean isSnapshot, String... events) {
    return "{'events':%s,'cursor':'%s','isSnapshot':%s,'heartbeat':%s}"
        .formatted(List.of(events), cursor, isSnapshot, isSnapshot ? "null" : "'now'");
  }

  private static JsonPage parsePage(String text) throws IOException {
    return JsonPage.parse(text.replace('\'', '"').getBytes(UTF_8));
  }
}
