package io.epochsync.filestore;

import java.io.IOException;

/** A store with versioning has refused to list or delete the old versions of deleted files. */
public final class RetainedVersionsException extends IOException {
  public RetainedVersionsException(String location, Exception cause) {
    super(
        "cannot delete the old object versions in "
            + location
            + ", which needs s3:ListBucketVersions, s3:DeleteObjectVersion and no object lock: "
            + cause.getMessage(),
        cause);
  }
}
