package io.epochsync.core.model;

/** Checks that run in production. A violation stops the replica. */
public final class Invariants {
  private Invariants() {}

  /** Requires that {@code actual}, the value of {@code name} for {@code subject}, is expected. */
  public static void checkEqual(long expected, long actual, String name, Object subject) {
    if (expected != actual) {
      throw new IllegalStateException(
          name + " of " + subject + " is " + actual + ", expected " + expected);
    }
  }
}
