package io.epochsync.client.runtime;

/** A request or a timer. */
public interface Cancellable {
  /** Stops it without blocking. Has no effect once it has finished. */
  void cancel();
}
