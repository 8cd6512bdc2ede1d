package io.epochsync.bench.plan;

import java.util.SplittableRandom;

/** Derives independent random streams from the workload's seed. */
public final class Seeds {
  /** The purpose of a stream. The order of the constants determines every generated workload. */
  public enum Purpose {
    FLEET,
    VOCABULARY,
    RECORDS,
    WRITE,
    VALUE,
    KEY,
    ACCESS,
    BACKLOG,
    QUEUE,
    LIVE,
    TABLET,
    DUPLICATE,
    LINK,
    PRIORITY
  }

  private Seeds() {}

  public static SplittableRandom createRandom(long seed, Purpose purpose, long index) {
    return new SplittableRandom(mixBits(mixBits(seed * 31 + purpose.ordinal()) + index));
  }

  /** Returns a bijective hash of {@code value}: the finalizer of MurmurHash3. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 33)) * 0xFF51AFD7ED558CCDL;
    mixed = (mixed ^ (mixed >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return mixed ^ (mixed >>> 33);
  }
}
