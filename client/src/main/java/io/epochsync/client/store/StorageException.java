package io.epochsync.client.store;

/** Thrown when local storage fails, for example on a full disk. The transaction is rolled back. */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public StorageException(String message, Throwable cause) {
    super(message, cause);
  }
}
