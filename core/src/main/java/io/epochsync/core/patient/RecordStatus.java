package io.epochsync.core.patient;

import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Tag;

/** What a patient's home knows of a record ID. The order is part of the storage format. */
public enum RecordStatus {
  @Tag(0)
  MISSING,
  @Tag(1)
  LIVE,
  @Tag(2)
  DELETED,
  @Tag(3)
  PURGED;

  /** Returns the status after an applied operation of {@code kind}. */
  public RecordStatus apply(Operation.Kind kind) {
    return switch (kind) {
      case CREATE -> LIVE;
      case UPDATE -> this;
      case DELETE -> this == LIVE ? DELETED : this;
    };
  }
}
