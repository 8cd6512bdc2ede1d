package io.epochsync.filestore;

import java.io.Closeable;
import java.io.IOException;

/** Excludes other writers from a {@link FileStore} until it is closed. */
public interface WriterLock extends Closeable {
  /** Throws if another writer has taken over, which only a lock with a timeout permits. */
  default void requireHeld() throws IOException {}
}
