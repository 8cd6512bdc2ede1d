package io.epochsync.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.runtime.Checksums;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class SegmentFormatTest {
  @Property(tries = 200, seed = "1")
  void recordRoundTrips(@ForAll long seed) {
    LogRecord expected = createRecord(new RandomValues(seed));
    assertThat(readRecord(encodeRecord(expected))).usingRecursiveComparison().isEqualTo(expected);
  }

  @Property(tries = 30, seed = "2")
  void everyFlippedBitInvalidatesTheBatch(@ForAll long seed) {
    byte[] batch =
        Encoding.encode(output -> writeBatch(output, createRecord(new RandomValues(seed))));
    assertThat(SegmentFormat.readBatch(ByteBuffer.wrap(batch), 7, 0)).hasSize(1);
    assertThat(SegmentFormat.readBatch(ByteBuffer.wrap(batch), 8, 0))
        .as("the batch in another segment")
        .isEmpty();
    for (int bit = 0; bit < batch.length * Byte.SIZE; bit++) {
      byte[] damaged = batch.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(SegmentFormat.readBatch(ByteBuffer.wrap(damaged), 7, 0)).isEmpty();
    }
  }

  @Property(tries = 300, seed = "3")
  void parserSurvivesMutatedBodyWithValidChecksum(@ForAll long seed) {
    RandomValues values = new RandomValues(seed);
    byte[] encoded = encodeRecord(createRecord(values));
    values.fuzzParser(
        Arrays.copyOfRange(encoded, 8, encoded.length),
        body -> {
          body[0] = encoded[8];
          readRecord(addHeader(body));
        });
  }

  @Test
  void newerFormatIsNotMistakenForDamage() {
    assertUnknownFormat(new byte[] {1, 99, 0, 0, 0, 0}, "format version 99");
    assertUnknownFormat(new byte[] {99}, "unknown record type 99");
    assertUnknownFormat(new byte[] {1, 1, 0, 0, 0, 0, 0}, "1 bytes follow the last field");
  }

  private static void assertUnknownFormat(byte[] body, String expectedMessage) {
    byte[] batch =
        Encoding.encode(
            output ->
                SegmentFormat.sealBatch(
                    output.writeZero(SegmentFormat.BATCH_HEADER_BYTES).writeBytes(addHeader(body)),
                    SegmentFormat.toLocation(7, 0)));
    assertThatThrownBy(() -> SegmentFormat.readBatch(ByteBuffer.wrap(batch), 7, 0))
        .isInstanceOf(UnknownRecordException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static LogRecord createRecord(RandomValues values) {
    if (values.createBoolean()) {
      return new LogRecord.GroupEntry(
          values.createGroup(), values.createLong(), values.createEntry());
    }
    return new LogRecord.GroupState(
        values.createGroup(),
        values.createMember(),
        values.createMembers(),
        values.createInt(),
        values.createBoolean() ? values.createMember() : null,
        values.createLong(),
        values.createPosition(),
        values.createConfiguration(),
        values.createBoolean(),
        values.createBoolean());
  }

  private static void writeBatch(ByteBuf output, LogRecord content) {
    SegmentFormat.writeRecord(output.writeZero(SegmentFormat.BATCH_HEADER_BYTES), content);
    SegmentFormat.sealBatch(output, SegmentFormat.toLocation(7, 0));
  }

  private static byte[] encodeRecord(LogRecord content) {
    return Encoding.encode(output -> SegmentFormat.writeRecord(output, content));
  }

  private static byte[] addHeader(byte[] body) {
    return Encoding.encode(
        output ->
            output
                .writeInt(body.length)
                .writeInt(Checksums.computeCrc32c(body, 0, body.length))
                .writeBytes(body));
  }

  private static LogRecord readRecord(byte[] bytes) {
    return SegmentFormat.readRecord(ByteBuffer.wrap(bytes), 0, bytes.length).content();
  }
}
