package io.epochsync.client.store;

import org.jspecify.annotations.Nullable;

/** Thrown when local storage fails, for example on a full disk. The transaction is rolled back. */
public class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public StorageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
