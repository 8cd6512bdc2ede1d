package io.epochsync.core.cursor;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Turns cursors into opaque text and back. The text is a format version, a key ID, the cursor and
 * an HMAC that also covers the cluster, the team and the user. Not thread-safe.
 */
public final class CursorCodec {
  private static final int FORMAT_VERSION = 1;
  private static final int MAC_BYTES = 16;
  private static final int MAX_TEXT_LENGTH = 1024;
  private static final int MAX_LOST_KEY_COUNT = 4;
  private static final String ALGORITHM = "HmacSHA256";
  private static final RecordCodec<Cursor> CODEC = RecordCodec.of(Cursor.class);
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  private final long clusterId;
  private final Supplier<List<CursorKey>> keys;
  private final Map<Integer, Mac> macsByKeyId = new HashMap<>();

  /** The first of {@code keys} signs, and all of them verify. */
  public CursorCodec(long clusterId, Supplier<List<CursorKey>> keys) {
    this.clusterId = clusterId;
    this.keys = keys;
  }

  public String encode(Cursor cursor, String team, String user) {
    CursorKey key = keys.get().getFirst();
    ByteWriter writer = new ByteWriter(96).writeByte(FORMAT_VERSION).writeVarint(key.id());
    CODEC.write(cursor, writer);
    return BASE64.encodeToString(
        writer
            .writeRaw(computeMac(key, team, user, writer.getArray(), writer.size()))
            .toByteArray());
  }

  /** Returns the cursor, or null unless this cluster issued {@code text} for the team and user. */
  public @Nullable Cursor decode(String text, String team, String user) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      int bodyLength = Math.max(0, bytes.length - MAC_BYTES);
      ByteReader reader = new ByteReader(bytes, 0, bodyLength);
      int keyId = readKeyId(reader);
      for (CursorKey key : keys.get()) {
        if (key.id() == keyId
            && MessageDigest.isEqual(
                computeMac(key, team, user, bytes, bodyLength),
                Arrays.copyOfRange(bytes, bodyLength, bytes.length))) {
          // Base64 ignores the unused bits of the last character, which no issued cursor sets.
          return BASE64.encodeToString(bytes).equals(text) ? CODEC.read(reader) : null;
        }
      }
      return null;
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  /**
   * Returns whether {@code text} names a key that is newer than all keys of this codec. Such a
   * cursor can be valid if the keys come from an old disk.
   */
  public boolean namesNewerKey(String text) {
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
      int keyId = readKeyId(reader);
      return keys.get().stream().allMatch(key -> key.id() < keyId);
    } catch (IllegalArgumentException | MalformedDataException e) {
      return false;
    }
  }

  /**
   * Returns the cursor in {@code text} without checking who issued it, if a restore may have lost
   * its key: the text is well formed, and its key ID is at most {@link #MAX_LOST_KEY_COUNT} above
   * the newest. Otherwise returns null.
   */
  public @Nullable Cursor decodeWithLostKey(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      ByteReader reader = new ByteReader(bytes, 0, Math.max(0, bytes.length - MAC_BYTES));
      int lostKeyCount =
          readKeyId(reader) - keys.get().stream().mapToInt(CursorKey::id).max().orElse(0);
      if (lostKeyCount < 1 || lostKeyCount > MAX_LOST_KEY_COUNT) {
        return null;
      }
      Cursor cursor = CODEC.read(reader);
      return !reader.hasRemaining() && BASE64.encodeToString(bytes).equals(text) ? cursor : null;
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  /** Returns the cursor in {@code text} without checking who issued it, or null if it has none. */
  public static @Nullable Cursor decodeUnverified(String text) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      ByteReader reader = new ByteReader(bytes, 0, Math.max(0, bytes.length - MAC_BYTES));
      readKeyId(reader);
      return CODEC.read(reader);
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  private static int readKeyId(ByteReader reader) {
    reader.readFormatVersion("cursor", FORMAT_VERSION);
    return reader.readVarintAsInt();
  }

  private byte[] computeMac(CursorKey key, String team, String user, byte[] body, int bodyLength) {
    Mac mac = macsByKeyId.computeIfAbsent(key.id(), id -> createMac(key));
    mac.update(
        new ByteWriter().writeLong(clusterId).writeString(team).writeString(user).toByteArray());
    mac.update(body, 0, bodyLength);
    return Arrays.copyOf(mac.doFinal(), MAC_BYTES);
  }

  private static Mac createMac(CursorKey key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.secret(), ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is not available", e);
    }
  }
}
