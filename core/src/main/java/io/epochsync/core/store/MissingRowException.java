package io.epochsync.core.store;

import java.util.function.BooleanSupplier;

/**
 * The store lacks a row that a captured state refers to. A worker cannot tell whether a checkpoint
 * or a snapshot has removed the row since the capture, so this is corruption only if the state
 * thread finds that {@link #isStateCurrent}.
 */
public final class MissingRowException extends CorruptStoreException {
  private static final long serialVersionUID = 1L;

  private final transient BooleanSupplier isStateCurrent;

  public MissingRowException(String message, BooleanSupplier isStateCurrent) {
    super(message, null);
    this.isStateCurrent = isStateCurrent;
  }

  /** Returns whether the current state still refers to the row. Call it on the state thread. */
  public boolean isStateCurrent() {
    return isStateCurrent.getAsBoolean();
  }
}
