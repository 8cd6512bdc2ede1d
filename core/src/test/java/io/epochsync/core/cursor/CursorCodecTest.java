package io.epochsync.core.cursor;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Limits;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

final class CursorCodecTest {
  private static final CursorKey OLD_KEY = new CursorKey(1, new byte[] {1, 2, 3});
  private static final CursorKey NEW_KEY = new CursorKey(2, new byte[] {4, 5, 6});
  private static final Cursor CURSOR = createCursor(7, "p1");

  private final CursorCodec codec = new CursorCodec(42, () -> List.of(OLD_KEY));
  private final String text = codec.encode(CURSOR, "north", "nurse");

  @Property(seed = "1")
  void decodeReturnsTheEncodedCursor(
      @ForAll long stamp,
      @ForAll @AlphaChars @StringLength(max = Limits.MAX_IDENTIFIER_LENGTH) String id) {
    Cursor cursor = createCursor(stamp, id);
    assertThat(codec.decode(codec.encode(cursor, id, id), id, id)).isEqualTo(cursor);
  }

  @Property(seed = "1")
  void arbitraryTextIsInvalid(@ForAll String arbitraryText, @ForAll byte[] bytes) {
    assertThat(codec.decode(arbitraryText, "north", "nurse")).isNull();
    String validPrefix = text.substring(0, 4);
    assertThat(
            codec.decode(
                validPrefix + Base64.getUrlEncoder().encodeToString(bytes), "north", "nurse"))
        .isNull();
  }

  @Test
  void everyChangedCharacterAndEveryTruncationIsInvalid() {
    for (int index = 0; index < text.length(); index++) {
      assertThat(codec.decode(text.substring(0, index), "north", "nurse")).isNull();
      for (char character = 0; character < 128; character++) {
        String changed = text.substring(0, index) + character + text.substring(index + 1);
        assertThat(codec.decode(changed, "north", "nurse"))
            .isEqualTo(changed.equals(text) ? CURSOR : null);
      }
    }
  }

  @Test
  void cursorIsBoundToItsClusterTeamAndUser() {
    assertThat(new CursorCodec(43, () -> List.of(OLD_KEY)).decode(text, "north", "nurse")).isNull();
    assertThat(codec.decode(text, "south", "nurse")).isNull();
    assertThat(codec.decode(text, "north", "other")).isNull();
    assertThat(codec.decode(text, "northn", "urse")).isNull();
  }

  @Test
  void rotatedKeyVerifiesUntilItIsRemoved() {
    assertThat(new CursorCodec(42, () -> List.of(NEW_KEY, OLD_KEY)).decode(text, "north", "nurse"))
        .isEqualTo(CURSOR);
    assertThat(new CursorCodec(42, () -> List.of(NEW_KEY)).decode(text, "north", "nurse")).isNull();
  }

  @Test
  void onlyWellFormedCursorOfNearbyKeyCanHaveLostKey() {
    String newerText = encodeWithKeyId(2);
    assertThat(codec.decodeWithLostKey(newerText)).isEqualTo(CURSOR);
    assertThat(codec.decodeWithLostKey(encodeWithKeyId(5))).isEqualTo(CURSOR);

    byte[] bytes = Base64.getUrlDecoder().decode(newerText);
    String extendedText =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(Arrays.copyOf(bytes, bytes.length + 1));
    assertThat(List.of(text, encodeWithKeyId(6), extendedText, newerText.substring(0, 28)))
        .allSatisfy(invalid -> assertThat(codec.decodeWithLostKey(invalid)).isNull());
  }

  private static String encodeWithKeyId(int keyId) {
    return new CursorCodec(42, () -> List.of(new CursorKey(keyId, NEW_KEY.secret())))
        .encode(CURSOR, "north", "nurse");
  }

  private static Cursor createCursor(long stamp, String id) {
    return new Cursor(
        new Timeline.Position(stamp, stamp + 1),
        stamp + 2,
        stamp + 3,
        stamp + 4,
        stamp + 5,
        stamp + 6,
        stamp % 3 == 0 ? null : new Cursor.Scan(stamp % 2 == 0 ? null : stamp, id),
        stamp % 5 == 0 ? null : new Cursor.PartialState(id, stamp + 7, stamp + 8, id, stamp + 9),
        stamp % 7 == 0 ? null : stamp + 10,
        stamp % 7 == 0 ? null : List.of(new Timeline.Ancestor(stamp + 11, stamp + 12)),
        stamp % 7 == 0 ? null : id,
        stamp % 7 == 0 ? null : stamp + 13,
        stamp % 7 == 0 ? null : stamp + 14,
        stamp % 7 == 0 ? null : stamp & 0xFFFF_FFFFL);
  }
}
