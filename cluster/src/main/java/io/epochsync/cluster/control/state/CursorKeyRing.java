package io.epochsync.cluster.control.state;

import io.epochsync.core.cursor.CursorKey;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The keys that verify cursors. A rotation first adds a key, and makes it the signing key only when
 * every node has stored it, so that no node sees a cursor whose key it lacks.
 *
 * @param keys the signing key, followed by the others from newest to oldest
 */
public record CursorKeyRing(List<CursorKey> keys) implements StateRecord {
  /** A cursor stays valid for this many rotations, less one. */
  public static final int MAX_KEY_COUNT = 32;

  private static final int SECRET_BYTES = 32;

  public static CursorKeyRing createInitial(RandomGenerator secureRandom) {
    return new CursorKeyRing(List.of(generateKey(1, secureRandom)));
  }

  static CursorKeyRing readContent(ByteReader reader) {
    return new CursorKeyRing(
        List.copyOf(
            reader.readList(input -> new CursorKey(input.readVarintAsInt(), input.readBytes()))));
  }

  public int getSigningKeyId() {
    return keys.getFirst().id();
  }

  public int getNewestKeyId() {
    return keys.stream().mapToInt(CursorKey::id).max().orElseThrow();
  }

  /** Returns a ring with one more key, which verifies but does not sign. */
  public CursorKeyRing withNewKey(RandomGenerator secureRandom) {
    List<CursorKey> newKeys = new ArrayList<>(keys);
    newKeys.add(1, generateKey(getNewestKeyId() + 1, secureRandom));
    return new CursorKeyRing(newKeys.stream().limit(MAX_KEY_COUNT).toList());
  }

  /** Returns a ring in which the newest key signs. */
  public CursorKeyRing withNewestKeySigning() {
    return new CursorKeyRing(
        keys.stream().sorted(Comparator.comparingInt(CursorKey::id).reversed()).toList());
  }

  private static CursorKey generateKey(int id, RandomGenerator secureRandom) {
    byte[] secret = new byte[SECRET_BYTES];
    secureRandom.nextBytes(secret);
    return new CursorKey(id, secret);
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeList(keys, (key, output) -> output.writeVarint(key.id()).writeBytes(key.secret()));
  }

  @Override
  public Type getType() {
    return Type.CURSOR_KEYS;
  }

  @Override
  public String getKey() {
    return "";
  }
}
