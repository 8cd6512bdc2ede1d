package io.epochsync.core.team;

import org.jspecify.annotations.Nullable;

/** Lets checkpoints and readers share compressed blocks. Called on the state thread. */
public interface BuildCache {
  /** Returns the cached value of {@code build}, however outdated, or null. */
  SharedBuild.@Nullable Stamped<byte[]> findValue(SharedBuild<byte[]> build);

  /** Offers a value of {@code build} that a checkpoint has produced. */
  void offerValue(SharedBuild<byte[]> build, SharedBuild.Stamped<byte[]> value);

  /** Drops the value of {@code build}, whose data no reader can request any more. */
  void discardValue(SharedBuild<byte[]> build);
}
