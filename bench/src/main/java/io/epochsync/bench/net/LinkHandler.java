package io.epochsync.bench.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Applies a {@link Link} to the bytes of one socket. A limited download holds each buffer for its
 * transfer time and reads nothing meanwhile, so the server sees backpressure.
 */
final class LinkHandler extends ChannelDuplexHandler {
  private final Link link;
  private final RunClock clock;
  private final Runnable dropConnections;
  private final Queue<Runnable> delayedReads = new ArrayDeque<>(1);
  private final Queue<Runnable> delayedWrites = new ArrayDeque<>(1);

  LinkHandler(Link link, RunClock clock, Runnable dropConnections) {
    this.link = link;
    this.clock = clock;
    this.dropConnections = dropConnections;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf buffer = (ByteBuf) message;
    if (link.countDownload(buffer.readableBytes(), clock)) {
      buffer.release();
      context.close();
      dropConnections.run();
    } else if (link.getProfile().downloadMbitPerSecond() == null) {
      context.fireChannelRead(buffer);
    } else {
      context.channel().config().setAutoRead(false);
      runInOrder(
          context,
          delayedReads,
          link.reserveDownload(buffer.readableBytes(), clock.getMicros()),
          () -> {
            context.fireChannelRead(buffer).fireChannelReadComplete();
            context.channel().config().setAutoRead(delayedReads.isEmpty());
          });
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    // Decoders request more input by themselves while automatic reading is off.
    if (delayedReads.isEmpty()) {
      context.read();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    int byteCount = ((ByteBuf) message).readableBytes();
    link.countUpload(byteCount);
    if (link.getProfile().uploadMbitPerSecond() == null) {
      context.write(message, promise);
    } else {
      runInOrder(
          context,
          delayedWrites,
          link.reserveUpload(byteCount, clock.getMicros()),
          () -> context.writeAndFlush(message, promise));
    }
  }

  /**
   * Each timer runs the oldest action, because timers with close deadlines can fire out of order.
   */
  private void runInOrder(
      ChannelHandlerContext context, Queue<Runnable> actions, long atMicros, Runnable action) {
    actions.add(action);
    context
        .executor()
        .schedule(
            () -> actions.remove().run(), atMicros - clock.getMicros(), TimeUnit.MICROSECONDS);
  }
}
