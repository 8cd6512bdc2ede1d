package io.epochsync.filestore;

import java.io.IOException;

/** A call of a {@link FileStore} has failed, perhaps after its effect, and a repeat can succeed. */
final class TransientStoreException extends IOException {
  TransientStoreException(String message, Exception cause) {
    super(message, cause);
  }
}
