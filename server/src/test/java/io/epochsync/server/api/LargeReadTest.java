package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LargeReadTest {
  @Test
  void patientOfSeveralChunksIsOneDocument(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory)) {
      TestPatient patient = new TestPatient(node);
      patient.importChart();
      List<String> notes =
          IntStream.range(0, 4).mapToObj(index -> String.valueOf(index).repeat(700_000)).toList();
      for (String note : notes) {
        String record = "visit-" + note.charAt(0);
        patient.push(
            "nurse",
            record,
            "",
            "{'op':'create','record':'%s','set':{'note':'%s'}}".formatted(record, note));
      }

      assertThat(patient.readNotes().subList(1, 5)).isEqualTo(notes);
    }
  }
}
