package io.epochsync.bench.load;

import io.epochsync.bench.report.Violation;

/** Ends a task because the cluster gave no usable answer. It fails the run. */
public final class ViolationException extends RuntimeException {
  private final Violation kind;

  ViolationException(Violation kind, String detail) {
    super(detail);
    this.kind = kind;
  }

  Violation getKind() {
    return kind;
  }
}
