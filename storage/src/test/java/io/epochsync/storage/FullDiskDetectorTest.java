package io.epochsync.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class FullDiskDetectorTest {
  private boolean hasSpace;
  private final FullDiskDetector detector = new FullDiskDetector(() -> hasSpace);

  @Test
  void undefinedStatusIsFatalOnlyIfThereWasSpaceBeforeAndAfterTheAttempt() {
    RocksDBException error = createError(Status.Code.Undefined, Status.SubCode.None);
    assertThat(detector.isCausedByFullDisk(error)).isTrue();
    assertThat(detector.isCausedByFullDisk(error)).isTrue();
    hasSpace = true;
    assertThat(detector.isCausedByFullDisk(error))
        .as("space was freed during the attempt")
        .isTrue();
    assertThat(detector.isCausedByFullDisk(error)).isFalse();
  }

  @Test
  void ioErrorIsClassifiedByItsSubcode() {
    assertThat(
            detector.isCausedByFullDisk(createError(Status.Code.IOError, Status.SubCode.NoSpace)))
        .isTrue();
    assertThat(detector.isCausedByFullDisk(createError(Status.Code.IOError, Status.SubCode.None)))
        .isFalse();
  }

  private static RocksDBException createError(Status.Code code, Status.SubCode subCode) {
    return new RocksDBException(new Status(code, subCode, ""));
  }
}
