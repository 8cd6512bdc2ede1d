package io.epochsync.bench.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(150)
final class ArrivalTrackerTest {
  private record Part(String text, long earliestArrivalMicros) {}

  @Test
  void stalledReaderSeparatesTheBytesBeforeASampleFromThoseAfterIt() throws Exception {
    RunClock clock = new RunClock();
    BlockingQueue<Part> parts = new LinkedBlockingQueue<>();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
        Connector connector = new Connector("test", 1, null, clock)) {
      connector.trackArrivals(_ -> true);
      URI url = URI.create("http://127.0.0.1:" + listener.getLocalPort());
      Channel channel =
          connector.connect(url, Link.createUnconstrained(), () -> {}).sync().channel();
      ArrivalTracker tracker = channel.pipeline().get(ArrivalTracker.class);
      channel
          .pipeline()
          .addAfter(
              channel.pipeline().context(tracker).name(),
              "reader",
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                  parts.add(new Part(bytes.toString(US_ASCII), tracker.getEarliestArrivalMicros()));
                }
              });
      CompletableFuture<Boolean> stalled = new CompletableFuture<>();
      CompletableFuture<Boolean> resumed = new CompletableFuture<>();
      channel
          .eventLoop()
          .execute(
              () -> {
                stalled.complete(true);
                resumed.join();
              });
      stalled.join();
      try (Socket server = listener.accept()) {
        sendText(server, "early", 5);
        long sampleMicros = clock.getMicros();
        tracker.takeSample();
        sendText(server, "late", 9);
        resumed.complete(true);
        assertThat(parts.take()).isEqualTo(new Part("early", 0));
        Part late = parts.take();
        assertThat(late.text).isEqualTo("late");
        assertThat(late.earliestArrivalMicros).isGreaterThanOrEqualTo(sampleMicros);
      } finally {
        resumed.complete(true);
      }
    }
  }

  /** Waits until the reader's receive queue has {@code queuedBytes}. */
  private static void sendText(Socket server, String text, int queuedBytes) throws Exception {
    server.getOutputStream().write(text.getBytes(US_ASCII));
    Pattern line =
        Pattern.compile(
            ":%04X \\w+:%04X 01 \\w+:%08X "
                .formatted(server.getPort(), server.getLocalPort(), queuedBytes));
    while (!line.matcher(
            Files.readString(Path.of("/proc/net/tcp"))
                + Files.readString(Path.of("/proc/net/tcp6")))
        .find()) {
      Thread.sleep(10);
    }
  }
}
