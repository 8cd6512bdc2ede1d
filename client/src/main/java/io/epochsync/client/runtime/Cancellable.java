package io.epochsync.client.runtime;

/** A request, a timer or a watched query. */
public interface Cancellable {
  /** Stops it without waiting for its end. Has no effect once it has finished. */
  void cancel();
}
