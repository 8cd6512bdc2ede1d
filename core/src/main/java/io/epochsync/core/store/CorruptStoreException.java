package io.epochsync.core.store;

import org.jspecify.annotations.Nullable;

/** Stored data failed a checksum. The replica must be rebuilt from its peers. */
public sealed class CorruptStoreException extends RuntimeException permits MissingRowException {
  private static final long serialVersionUID = 1L;

  public CorruptStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
