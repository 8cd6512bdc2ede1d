package io.epochsync.core.patient;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JournalRowTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 500})
  void rowsOfBothFeatureLevelsReturnTheirEntries(int entryCount) {
    JournalRow row = new JournalRow();
    ByteWriter initialRow = new ByteWriter();
    for (JournalEntry entry : Stream.generate(this::createEntry).limit(entryCount).toList()) {
      row.addEntry(entry);
      entry.write(initialRow);
    }

    for (byte[] encoded : List.of(row.encode(), initialRow.toByteArray())) {
      ByteWriter visited = new ByteWriter();
      JournalRow.visitEntries(encoded, entry -> entry.write(visited));
      assertThat(visited.toByteArray()).isEqualTo(initialRow.toByteArray());
      assertThat(JournalRow.countEntries(encoded)).isEqualTo(entryCount);
    }
  }

  private JournalEntry createEntry() {
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    String key =
        List.of(uuid, uuid.toUpperCase(Locale.ROOT), uuid.replace('a', 'z'), "")
            .get(random.nextInt(4));
    boolean isHeld = random.nextInt(4) == 0;
    return new JournalEntry(
        isHeld ? JournalEntry.Kind.HELD : JournalEntry.Kind.APPLIED,
        PackedKey.of(key),
        random.nextInt(1000),
        random.nextLong(-20, 20),
        random.nextBoolean() ? JournalEntry.NO_CONFLICTS : new byte[] {1},
        Operations.of(Operation.update("chart", Field.of("pulse", "" + random.nextInt(200)))),
        isHeld ? new HeldWrite(key, TestCluster.NURSE, MutationResult.Reason.CONFLICT, 1, 2) : null,
        random.nextLong(1, 1L << 42),
        isHeld ? random.nextInt(1000) : 0,
        List.of("", "nurse", "doctor").get(random.nextInt(3)),
        isHeld && random.nextBoolean()
            ? new Basis(
                List.of(new Basis.Source(uuid, 3, List.of(random.nextLong()))),
                true,
                false,
                Basis.Policies.NONE)
            : null);
  }
}
