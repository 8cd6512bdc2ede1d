package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

/** Round-trip properties of the codecs, and comparisons of their fast paths with plain models. */
final class CodecPropertiesTest {
  @Property(seed = "1", tries = 5000)
  void primitivesRoundTrip(
      @ForAll long number, @ForAll int integer, @ForAll String text, @ForAll byte[] bytes) {
    ByteReader reader =
        new ByteReader(
            new ByteWriter(0)
                .writeVarint(number)
                .writeSignedVarint(number)
                .writeLong(number)
                .writeInt(integer)
                .writeString(text)
                .writeBytes(bytes)
                .toByteArray());
    assertThat(List.of(reader.readVarint(), reader.readSignedVarint(), reader.readLong()))
        .containsOnly(number);
    assertThat(reader.readInt()).isEqualTo(integer);
    assertThat(reader.readString()).isEqualTo(text);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Property(seed = "2")
  void operationsRoundTrip(@ForAll long seed) {
    List<Operation> operations = new Samples(seed).createOperations();
    ByteWriter writer = new ByteWriter();
    Operations.encode(operations).write(writer);
    Operations decoded = Operations.read(new ByteReader(writer.toByteArray()));
    assertThat(decoded.decode()).isEqualTo(operations);
    assertThat(decoded.isEmpty()).isEqualTo(operations.isEmpty());
  }

  @Property(seed = "3")
  void excludingRecordsKeepsTheOtherOperations(@ForAll long seed) {
    List<Operation> operations = new Samples(seed).createOperations();
    assertThat(Operations.encode(operations).excludeRecords(Set.of("r1")).decode())
        .isEqualTo(
            operations.stream().filter(operation -> !operation.record().equals("r1")).toList());
  }

  @Property(seed = "4")
  void blockDecodesFromAnyOffset(@ForAll long seed, @ForAll @IntRange(max = 150) int skipCount) {
    List<Event.Change> changes = new Samples(seed).createChanges(100);
    long fromOffset = changes.isEmpty() ? 0 : changes.get(0).offset() + skipCount;
    byte[] block = ChangeBlock.encode(changes);
    assertThat(ChangeBlock.decode(block, 0)).isEqualTo(changes);
    assertThat(ChangeBlock.decode(block, fromOffset))
        .isEqualTo(changes.stream().filter(change -> change.offset() >= fromOffset).toList());
  }

  /** Each value differs from another one only in its last byte, or only in its length. */
  @Property(seed = "11")
  void blockKeepsSimilarValuesOfAnyBytes(@ForAll @Size(max = 40) byte[] bytes, @ForAll byte last) {
    List<Field> fields = new ArrayList<>();
    for (int length = 0; length <= bytes.length; length++) {
      for (int suffix : new int[] {last, 0, '9', ' '}) {
        ByteWriter json = new ByteWriter().writeByte('"').writeRaw(bytes, 0, length);
        fields.add(
            new Field("f".repeat(length), json.writeByte(suffix).writeByte('"').toByteArray()));
      }
    }
    Operations operations = Operations.of(Operation.create("r", fields.toArray(new Field[0])));
    List<Event.Change> changes = List.of(new Event.Change("p", 1, "u", 0, operations, 0));
    assertThat(ChangeBlock.decode(ChangeBlock.encode(changes), 0)).isEqualTo(changes);
  }

  @Property(seed = "5")
  void filteringBlockEqualsFilteringItsChanges(@ForAll long seed) {
    List<Event.Change> changes = new Samples(seed).createChanges(100);
    ChangeBlock.Filter filter = new SampleFilter();
    byte[] filtered = ChangeBlock.filter(ChangeBlock.encode(changes), filter);
    assertThat(ChangeBlock.decode(filtered, 0))
        .isEqualTo(changes.stream().map(filter::filterChange).filter(Objects::nonNull).toList());
    assertThat(ChangeBlock.filter(filtered, filter)).isSameAs(filtered);
  }

  /** Equal bytes imply that no name, value or time of a dropped change remains. */
  @Property(seed = "8", tries = 200)
  void filteredBlockEqualsEncodingOfRemainingChanges(
      @ForAll long seed, @ForAll @IntRange(max = 3000) int maxCount) {
    List<Event.Change> changes = new Samples(seed).createChanges(maxCount);
    ChangeBlock.Filter filter = new SampleFilter();
    assertThat(ChangeBlock.filter(ChangeBlock.encode(changes), filter))
        .isEqualTo(ChangeBlock.encode(ChangeBlock.filterChanges(changes, filter)));
  }

  @Property(seed = "10", tries = 300)
  void mergedBlocksEqualEncodingOfRemainingChanges(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 200) int blockSize,
      @ForAll @IntRange(max = 300) int skipCount,
      @ForAll @IntRange(max = 1000) int offsetCount) {
    List<Event.Change> changes = new Samples(seed).createChanges(500);
    List<byte[]> blocks = new ArrayList<>();
    for (int start = 0; start < changes.size(); start += blockSize) {
      blocks.add(
          ChangeBlock.encode(changes.subList(start, Math.min(changes.size(), start + blockSize))));
    }
    long fromOffset = changes.isEmpty() ? 0 : changes.get(0).offset() + skipCount;
    long toOffset = fromOffset + offsetCount;
    ChangeBlock.Filter filter = new SampleFilter();
    List<Event.Change> expected =
        ChangeBlock.filterChanges(changes, filter).stream()
            .filter(change -> change.offset() >= fromOffset && change.offset() < toOffset)
            .toList();
    assertThat(ChangeBlock.merge(blocks, fromOffset, toOffset, filter))
        .isEqualTo(ChangeBlock.encode(expected));
  }

  @Property(seed = "9")
  void encodingRowsEqualsEncodingTheirChanges(@ForAll long seed) {
    ByteWriter writer = new ByteWriter().writeByte(0);
    new Samples(seed).createChanges(50).forEach(change -> ChangeRows.writeChange(change, writer));
    ChangeRows rows = new ChangeRows(7, writer.getArray(), 1, writer.size());
    ChangeBlock.Filter filter = new SampleFilter();
    assertThat(rows.encodeBlock(filter))
        .isEqualTo(ChangeBlock.encode(ChangeBlock.filterChanges(rows.decode(), filter)));
  }

  @Property(seed = "12")
  void uncompressedRowsAreReadLikeTheirBlock(
      @ForAll long seed, @ForAll @IntRange(max = 60) int fromOffset) {
    ByteWriter writer = new ByteWriter().writeByte(0);
    new Samples(seed).createChanges(50).forEach(change -> ChangeRows.writeChange(change, writer));
    ChangeRows rows = new ChangeRows(7, writer.getArray(), 1, writer.size());
    byte[] payload = rows.encodePayload();
    byte[] block = ChangeBlock.encode(rows.decode());
    assertThat(ChangeBlock.decode(payload, fromOffset))
        .isEqualTo(ChangeBlock.decode(block, fromOffset));
    assertThat(ChangeBlock.merge(List.of(payload), fromOffset, 40, new SampleFilter()))
        .isEqualTo(
            ChangeBlock.merge(
                List.of(block), fromOffset, Math.max(fromOffset, 40), new SampleFilter()));
  }

  @Property(seed = "6")
  void pageRoundTripsInChunksOfAnySize(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 300) int chunkBytes,
      @ForAll boolean hasMore,
      @ForAll boolean hasCursor) {
    Samples samples = new Samples(seed);
    List<Event> notices = samples.createNotices();
    Event.State state = samples.createState();
    List<Event.Change> changes = samples.createChanges(20);
    String cursor = hasCursor ? "cursor" : null;
    ByteWriter stream = new ByteWriter();
    for (Frame frame :
        List.of(
            FrameCodec.encodeNotices(notices),
            FrameCodec.encodeState(state),
            new Frame(Frame.Type.CHANGES, 0, ChangeBlock.encode(changes)),
            FrameCodec.encodePageEnd(cursor, hasMore))) {
      stream.writeRaw(frame.encodeHeader()).writeRaw(frame.payload());
    }
    List<Event> events = new ArrayList<>(notices);
    events.add(state);
    events.addAll(changes);
    assertThat(FrameCodec.decodePage(readFrames(stream, chunkBytes)))
        .isEqualTo(new Page(events, cursor, hasMore));
  }

  @Property(seed = "7")
  void identifierCheckMatchesItsPattern(
      @ForAll @StringLength(max = 3) @CharRange(from = ' ', to = '~') String prefix,
      @ForAll @IntRange(max = 129) int suffixLength) {
    String text = prefix + "a".repeat(suffixLength);
    assertThat(Identifiers.isValid(text)).isEqualTo(text.matches(Identifiers.PATTERN));
  }

  private static List<Frame> readFrames(ByteWriter stream, int chunkBytes) {
    FrameReader reader = new FrameReader();
    List<Frame> frames = new ArrayList<>();
    for (int start = 0; start < stream.size(); start += chunkBytes) {
      ByteBuffer chunk =
          ByteBuffer.wrap(stream.getArray(), start, Math.min(chunkBytes, stream.size() - start));
      for (Frame frame = reader.readFrame(chunk); frame != null; frame = reader.readFrame(chunk)) {
        frames.add(frame);
      }
    }
    return frames;
  }
}
