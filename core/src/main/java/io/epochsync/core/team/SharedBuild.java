package io.epochsync.core.team;

import io.epochsync.core.store.Store;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value that readers share, such as a filtered block or a patient's state. Its methods run on the
 * state thread. A value is cached under the key with the stamp of the job that built it, and serves
 * every later request whose required stamp is not higher.
 */
public interface SharedBuild<T> {
  /** How long a value is worth caching. */
  enum Retention {
    /** Only concurrent readers are likely to need it. */
    SHORT,
    /** Few readers need it, so it should not displace what a storm needs. */
    SPARE,
    LONG
  }

  /** A cached value. */
  record Stamped<T>(long stamp, T value) {}

  /** Work for any thread. It returns null if its data was deleted after the job was created. */
  record Job<T>(long stamp, Function<Store, @Nullable T> work) {}

  /** Returns an object that is equal for exactly the builds of the same data. */
  Object getKey();

  long getRequiredStamp();

  Retention getRetention();

  /**
   * Returns the work that builds the value, which may start from an {@code outdated} one. The cache
   * keeps that readable until the work ends.
   */
  Job<T> createJob(@Nullable Stamped<T> outdated);
}
