package io.epochsync.storage;

import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies the failures of successive attempts of one call. Used by one thread. */
final class FullDiskDetector {
  private final BooleanSupplier hasSpaceForCompaction;
  private boolean hadSpaceAtLastRefusal;

  FullDiskDetector(BooleanSupplier hasSpaceForCompaction) {
    this.hasSpaceForCompaction = hasSpaceForCompaction;
  }

  boolean isCausedByFullDisk(RocksDBException error) {
    Status status = error.getStatus();
    if (status == null) {
      return false;
    }
    return switch (status.getCode()) {
      // These occur while RocksDB resumes.
      case Incomplete, TryAgain -> true;
      case Undefined -> mayLackCompactionSpace();
      default -> status.getSubCode() == Status.SubCode.NoSpace;
    };
  }

  /**
   * The Java API has no code for a compaction that is refused for lack of space, and reports it as
   * {@code Undefined} without a message. Space can be freed just after a refusal, so the cause is
   * another one only if there was space both before and after the attempt.
   */
  private boolean mayLackCompactionSpace() {
    boolean hadSpaceBeforeAttempt = hadSpaceAtLastRefusal;
    hadSpaceAtLastRefusal = hasSpaceForCompaction.getAsBoolean();
    return !hadSpaceBeforeAttempt || !hadSpaceAtLastRefusal;
  }
}
