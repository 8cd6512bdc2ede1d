package io.epochsync.consensus.netty;

import io.epochsync.consensus.runtime.Network;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/**
 * A connection whose handshake is complete. Each frame follows the fences that its sender knew, and
 * they share its packet. Owned by the event loop.
 *
 * <p>Either side ends an idle session with an empty control frame, and then only receives. The
 * other side closes the socket after its queued frames, so no frame is lost. If it has vanished,
 * TCP's timeout for the notice closes the socket.
 */
final class PeerSession {
  private static final byte[] END_NOTICE = new byte[0];

  private final Connection connection;
  private final ProcessRegistry processes;

  /** The version of {@code processes} up to which the peer has the fences. */
  private long sentVersion;

  private boolean isUsed = true;
  private boolean isEnding;

  PeerSession(
      Connection connection,
      ProcessRegistry processes,
      long remoteFenceDigest,
      Consumer<byte[]> frameHandler,
      Consumer<List<ProcessRegistry.Fence>> fenceHandler) {
    this.connection = connection;
    this.processes = processes;
    sentVersion = remoteFenceDigest == processes.getDigest() ? processes.getVersion() : 0;
    connection.setFrameHandler(
        Network.MAX_FRAME_BYTES,
        frame -> {
          isUsed = true;
          frameHandler.accept(frame);
        });
    connection.setControlHandler(
        frame -> {
          if (frame.length == END_NOTICE.length) {
            isEnding = true;
            connection.closeAfterFlush();
          } else {
            fenceHandler.accept(ProcessRegistry.decodeFences(frame));
          }
        });
    queueNewFences();
    connection.flush();
  }

  Connection getConnection() {
    return connection;
  }

  /** Returns whether a side has ended the session. It then takes no further frame. */
  boolean isEnding() {
    return isEnding;
  }

  void send(ByteBuf frame) {
    isUsed = true;
    queueNewFences();
    connection.send(frame);
  }

  /** Ends the session if it has carried no frame since the previous call. */
  void endIfIdle() {
    if (isUsed) {
      isUsed = false;
    } else if (!isEnding) {
      isEnding = true;
      connection.queueControlFrame(END_NOTICE);
      connection.flush();
    }
  }

  private void queueNewFences() {
    if (sentVersion < processes.getVersion()) {
      connection.queueControlFrame(
          ProcessRegistry.encodeFences(processes.listFencesAfter(sentVersion)));
      sentVersion = processes.getVersion();
    }
  }
}
