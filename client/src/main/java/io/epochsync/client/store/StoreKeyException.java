package io.epochsync.client.store;

import org.jspecify.annotations.Nullable;

/** Thrown when a store is opened with a wrong or missing key. The store is unchanged. */
public final class StoreKeyException extends StorageException {
  private static final long serialVersionUID = 1L;

  public StoreKeyException(String detail, @Nullable Throwable cause) {
    super("invalid_key: " + detail, cause);
  }
}
