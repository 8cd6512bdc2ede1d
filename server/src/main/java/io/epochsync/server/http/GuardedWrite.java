package io.epochsync.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/** Makes one system call with record data, under the lease of its transmission. */
interface GuardedWrite {
  /** Returns how many of {@code bytes} the kernel accepted. Throws if the lease has ended. */
  int writeBytes(WritableByteChannel socket, ByteBuffer bytes) throws IOException;
}
