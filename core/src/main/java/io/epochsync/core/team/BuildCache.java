package io.epochsync.core.team;

import io.epochsync.core.memory.Payload;
import org.jspecify.annotations.Nullable;

/** Lets checkpoints and readers share compressed blocks. Called on the state thread. */
public interface BuildCache {
  /**
   * Returns the cached value of {@code build}, however outdated, or null. It is valid until the
   * cache changes.
   */
  SharedBuild.@Nullable Stamped<Payload> findValue(SharedBuild<Payload> build);

  /** Offers a value of {@code build} that a checkpoint has produced. */
  void offerValue(SharedBuild<Payload> build, SharedBuild.Stamped<Payload> value);

  /** Drops the value of {@code build}, whose data no reader can request any more. */
  void discardValue(SharedBuild<Payload> build);
}
