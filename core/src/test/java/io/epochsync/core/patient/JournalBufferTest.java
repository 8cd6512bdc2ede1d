package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class JournalBufferTest {
  private final JournalBuffer buffer = new JournalBuffer();

  /** One patient's entries, both in the buffer and as the row that they must become. */
  private final class Journal {
    private final ByteWriter expectedRow = new ByteWriter();
    private long lastPosition;
    private int byteCount;

    void appendEntry(String key, int valueLength) {
      Operation update = Operation.update("chart", Field.of("note", "1".repeat(valueLength)));
      JournalEntry entry =
          JournalEntry.of(JournalEntry.Kind.APPLIED, key, 1, Operations.of(update));
      JournalBuffer.Location location = buffer.append(entry, lastPosition);
      lastPosition = location.position();
      byteCount += location.byteCount();
      entry.write(expectedRow);
    }

    JournalBuffer.Chunk createChunk() {
      return buffer.createChunk(lastPosition, 1, byteCount);
    }

    void assertComplete() {
      assertThat(gatherEntries(createChunk())).isEqualTo(expectedRow.toByteArray());
    }
  }

  @Test
  void interleavedPatientsGetTheirOwnEntriesInOrder() {
    SplittableRandom random = new SplittableRandom(1);
    List<Journal> journals = Stream.generate(Journal::new).limit(7).toList();
    for (int number = 0; number < 5_000; number++) {
      journals
          .get(random.nextInt(journals.size()))
          .appendEntry("key" + number, random.nextInt(1, 400));
    }
    journals.forEach(Journal::assertComplete);
  }

  @Test
  void entryCanBeLargerThanASlab() {
    Journal journal = new Journal();
    journal.appendEntry("before", 1);
    journal.appendEntry("large", Limits.MAX_MUTATION_BYTES);
    journal.appendEntry("after", 1);
    journal.assertComplete();
  }

  @Test
  void laterEntriesDoNotChangeAChunk() {
    Journal journal = new Journal();
    journal.appendEntry("first", 10);
    JournalBuffer.Chunk chunk = journal.createChunk();
    byte[] expected = journal.expectedRow.toByteArray();
    IntStream.range(0, 1_000).forEach(number -> journal.appendEntry("key" + number, 100));
    assertThat(gatherEntries(chunk)).isEqualTo(expected);
  }

  @Test
  void positionInAReplacedBufferIsNotFollowed() {
    Journal journal = new Journal();
    journal.lastPosition = 99L << Integer.SIZE;
    journal.appendEntry("first", 10);
    journal.assertComplete();
  }

  private static byte[] gatherEntries(JournalBuffer.Chunk chunk) {
    ByteWriter entries = new ByteWriter();
    chunk.visitLastEntries(Long.MAX_VALUE, entry -> entry.write(entries));
    return entries.toByteArray();
  }
}
