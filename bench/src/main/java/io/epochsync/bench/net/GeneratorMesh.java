package io.epochsync.bench.net;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.plan.Shard;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The TCP connections between the generator processes of one run. They carry barriers, clock
 * readings, evidence and results, never commands. All processes make the same sequence of calls,
 * each from one thread at a time. A process that exits fails the others' next call.
 */
public final class GeneratorMesh implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 180_000;
  private static final int CONNECT_RETRY_MILLIS = 100;
  private static final int CLOCK_SAMPLE_COUNT = 20;
  private static final int MAX_MESSAGE_BYTES = 1 << 30;

  private final Shard shard;
  private final SortedMap<Integer, Peer> peers = new TreeMap<>();

  /** How far process 0's clock is ahead of this one's, give or take {@code errorMicros}. */
  public record ClockOffset(long offsetMicros, long errorMicros) {}

  private record Peer(Socket socket, DataInputStream input, DataOutputStream output) {
    static Peer of(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      return new Peer(
          socket,
          new DataInputStream(new BufferedInputStream(socket.getInputStream())),
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
    }

    void sendMessage(byte[] message) {
      try {
        output.writeInt(message.length);
        output.write(message);
        output.flush();
      } catch (IOException error) {
        throw createFailure(error);
      }
    }

    byte[] receiveMessage() {
      try {
        int length = input.readInt();
        if (length < 0 || length > MAX_MESSAGE_BYTES) {
          throw new IOException(
              "message length is " + length + ", expected 0 to " + MAX_MESSAGE_BYTES);
        }
        byte[] message = new byte[length];
        input.readFully(message);
        return message;
      } catch (IOException error) {
        throw createFailure(error);
      }
    }

    private UncheckedIOException createFailure(IOException cause) {
      return new UncheckedIOException(
          new IOException(
              "lost the generator at " + socket.getRemoteSocketAddress() + ": " + cause, cause));
    }
  }

  private GeneratorMesh(Shard shard) {
    this.shard = shard;
  }

  public static GeneratorMesh createSingle() {
    return new GeneratorMesh(Shard.WHOLE);
  }

  /**
   * Connects the process that listens at element {@code index} of {@code addresses} to all others.
   *
   * @param fingerprint a hash of the run's settings, which must be equal in all processes
   */
  public static GeneratorMesh connect(List<InetSocketAddress> addresses, int index, int fingerprint)
      throws IOException, InterruptedException {
    GeneratorMesh mesh = new GeneratorMesh(new Shard(index, addresses.size()));
    boolean isLocal =
        addresses.stream()
            .allMatch(
                address -> !address.isUnresolved() && address.getAddress().isLoopbackAddress());
    InetSocketAddress own = addresses.get(index);
    try (ServerSocket listener =
        new ServerSocket(own.getPort(), addresses.size(), isLocal ? own.getAddress() : null)) {
      listener.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
      for (int other = 0; other < addresses.size() - 1; other++) {
        mesh.addPeer(
            other < index ? connectSocket(addresses.get(other)) : listener.accept(), fingerprint);
      }
    } catch (IOException error) {
      mesh.close();
      throw new IOException(
          "generator "
              + index
              + " reached only the generators "
              + mesh.peers.keySet()
              + " of "
              + addresses.size()
              + ": "
              + error.getMessage(),
          error);
    }
    return mesh;
  }

  public Shard getShard() {
    return shard;
  }

  /**
   * Sends every other process the message for its index, and returns their messages in index order.
   */
  public List<byte[]> exchangeMessages(IntFunction<byte[]> messages) {
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    peers.forEach(
        (index, peer) -> {
          byte[] message = messages.apply(index);
          sends.add(
              CompletableFuture.runAsync(
                  () -> peer.sendMessage(message), Thread::startVirtualThread));
        });
    List<byte[]> received = peers.values().stream().map(Peer::receiveMessage).toList();
    sends.forEach(CompletableFuture::join);
    return received;
  }

  /** Returns when every process has made this call. */
  public void awaitBarrier() {
    exchangeMessages(_ -> new byte[0]);
  }

  /** Returns the largest {@code value} of all processes. */
  public long findMaximum(long value) {
    return exchangeMessages(_ -> encodeLong(value)).stream()
        .mapToLong(message -> new ByteReader(message).readLong())
        .reduce(value, Math::max);
  }

  /** Compares {@code clock} with process 0's, using the shortest of several round trips. */
  public ClockOffset measureClockOffset(RunClock clock) {
    if (shard.index() == 0) {
      for (Peer peer : peers.values()) {
        for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
          peer.receiveMessage();
          peer.sendMessage(encodeLong(clock.getMicros()));
        }
      }
      return new ClockOffset(0, 0);
    }
    Peer reference = requireNonNull(peers.get(0));
    ClockOffset best = new ClockOffset(0, Long.MAX_VALUE);
    for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
      long sentMicros = clock.getMicros();
      reference.sendMessage(new byte[0]);
      long referenceMicros = new ByteReader(reference.receiveMessage()).readLong();
      long errorMicros = (clock.getMicros() - sentMicros) / 2 + 1;
      if (errorMicros < best.errorMicros) {
        best = new ClockOffset(referenceMicros - sentMicros - errorMicros, errorMicros);
      }
    }
    return best;
  }

  @Override
  public void close() throws IOException {
    for (Peer peer : peers.values()) {
      peer.socket.close();
    }
  }

  private static byte[] encodeLong(long value) {
    return new ByteWriter().writeLong(value).toByteArray();
  }

  private static Socket connectSocket(InetSocketAddress address)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plusMillis(CONNECT_TIMEOUT_MILLIS);
    while (true) {
      try {
        return new Socket(address.getHostString(), address.getPort());
      } catch (SocketException error) {
        if (Instant.now().isAfter(deadline)) {
          throw error;
        }
        Thread.sleep(CONNECT_RETRY_MILLIS);
      }
    }
  }

  private void addPeer(Socket socket, int fingerprint) throws IOException {
    try {
      Peer peer = Peer.of(socket);
      peer.output.writeInt(fingerprint);
      peer.output.writeInt(shard.index());
      peer.output.flush();
      socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
      if (peer.input.readInt() != fingerprint) {
        throw new IOException(
            "the generator at "
                + socket.getRemoteSocketAddress()
                + " has another workload or other options");
      }
      int index = peer.input.readInt();
      if (index < 0
          || index >= shard.count()
          || index == shard.index()
          || peers.putIfAbsent(index, peer) != null) {
        throw new IOException(
            "the generator at "
                + socket.getRemoteSocketAddress()
                + " has the duplicate or invalid index "
                + index);
      }
      socket.setSoTimeout(0);
    } catch (IOException error) {
      socket.close();
      throw error;
    }
  }
}
