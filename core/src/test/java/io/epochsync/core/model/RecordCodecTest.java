package io.epochsync.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.LogEntry;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RecordCodecTest {
  private static final RecordCodec<Shape> CODEC = RecordCodec.of(Shape.class);

  enum Color {
    @Tag(0)
    RED,
    @Tag(1)
    GREEN
  }

  sealed interface Shape {}

  @Tag(1)
  record Empty() implements Shape {}

  @Tag(0x61CA)
  record Sample(
      long id,
      int count,
      boolean flag,
      String name,
      Color color,
      @Nullable Long limit,
      List<TeamRef> teams)
      implements Shape {}

  record Inner(long id, @Nullable Long addedLater) {}

  record Outer(String name, Inner inner) {}

  sealed interface Untagged {}

  record WithoutTag() implements Untagged {}

  sealed interface Ambiguous {}

  @Tag(7)
  record First() implements Ambiguous {}

  @Tag(7)
  record Second() implements Ambiguous {}

  enum Reordered {
    @Tag(1)
    SECOND,
    @Tag(0)
    FIRST
  }

  enum UntaggedEnum {
    ONLY
  }

  @Test
  void missingDuplicateOrReorderedTagsAreRefused() {
    assertThatThrownBy(() -> RecordCodec.of(Untagged.class))
        .hasMessageContaining("WithoutTag needs a @Tag");
    assertThatThrownBy(() -> RecordCodec.of(Ambiguous.class)).hasMessageContaining("not unique");
    assertThatThrownBy(() -> RecordCodec.of(Reordered.class))
        .hasMessageContaining("SECOND has the ordinal 0 and @Tag(1)");
    assertThatThrownBy(() -> RecordCodec.of(UntaggedEnum.class))
        .hasMessageContaining("ONLY has the ordinal 0 and no @Tag");
  }

  @Test
  void recordThatEndsARowCanGainANullableComponent() {
    assertThat(RecordCodec.of(Outer.class).decode(new byte[] {1, 'a', 7}))
        .isEqualTo(new Outer("a", new Inner(7, null)));
  }

  @Test
  void encodingOfEachTypeIsFixed() {
    Shape sample = new Sample(300, 5, true, "ab", Color.GREEN, null, List.of(new TeamRef("t", 7)));
    assertThat(HexFormat.ofDelimiter(" ").formatHex(CODEC.encode(sample)))
        .isEqualTo("61 ca ac 02 05 01 02 61 62 01 00 01 01 74 07");
  }

  @Property(seed = "1")
  void decodeReturnsTheEncodedRecord(
      @ForAll long id, @ForAll boolean flag, @ForAll String name, @ForAll Color color) {
    int count = (int) id & Integer.MAX_VALUE;
    Shape shape =
        id == 0
            ? new Empty()
            : new Sample(
                id,
                count,
                flag,
                name,
                color,
                flag ? id : null,
                Collections.nCopies(count % 3, new TeamRef(name, count)));
    assertThat(CODEC.decode(CODEC.encode(shape))).isEqualTo(shape);
  }

  @Test
  void corruptLogEntryIsDecodedOrReportedAsMalformed() {
    Mutation mutation =
        Mutation.of("key", "p1", Operations.of(Operation.create("a", Field.of("f", "1"))));
    byte[] payload =
        LogEntry.encode(
            FeatureLevel.LATEST,
            1000,
            Stream.of(
                    new Command.Push(
                        "north",
                        new Author("u", "d"),
                        new Authority.Denied(MutationResult.Reason.CONFLICT, 1),
                        List.of(mutation)),
                    new Command.Deliver(1, 2, List.of(new byte[5])),
                    new Command.Submit(
                        Target.ofPatient("p1"),
                        new AccessRequest(
                            1,
                            "admin",
                            new AccessOperation.AssignPatient(List.of(new TeamRef("t", 1)), 4L))))
                .map(Command.CODEC::encode)
                .toList());
    for (int length = 0; length < payload.length; length++) {
      assertThat(isDecodable(Arrays.copyOf(payload, length)))
          .as("a prefix of %d bytes", length)
          .isFalse();
    }
    SplittableRandom random = new SplittableRandom(1);
    Set<Boolean> outcomes = new HashSet<>();
    for (int attempt = 0; attempt < 20_000; attempt++) {
      byte[] corrupt = payload.clone();
      random
          .ints(random.nextInt(1, 4), 0, corrupt.length)
          .forEach(index -> corrupt[index] = (byte) random.nextInt());
      outcomes.add(isDecodable(corrupt));
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  private static boolean isDecodable(byte[] payload) {
    try {
      LogEntry.decode(payload);
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
