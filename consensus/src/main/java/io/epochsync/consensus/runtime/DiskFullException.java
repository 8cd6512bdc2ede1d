package io.epochsync.consensus.runtime;

import java.io.IOException;

/** A write failed for lack of space, and can be repeated when space is available. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  public DiskFullException(String fileName) {
    super("the disk has no space for a write to " + fileName);
  }
}
