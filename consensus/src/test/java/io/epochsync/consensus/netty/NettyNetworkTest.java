package io.epochsync.consensus.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.log.RandomValues;
import io.epochsync.consensus.runtime.FileDisk;
import io.epochsync.consensus.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class NettyNetworkTest {
  private static final long CLUSTER_ID = 7;
  private static final LevelRange LEVELS = new LevelRange(2, 3);
  private static final byte[] FRAME = {1, 2, 3};
  private static final byte[] HANDSHAKE = encodeHandshake(1, 1, 0);

  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void closeNodes() {
    nodes.forEach(node -> node.loop.close());
  }

  @Test
  void deliversFramesInOrderAndRepliesOnTheSameConnection() throws Exception {
    Node sender = new Node(CLUSTER_ID, 0, null);
    Node receiver = new Node(CLUSTER_ID, 1, null);
    byte[] large = new byte[Network.MAX_FRAME_BYTES];
    new SplittableRandom(1).nextBytes(large);
    sender.sendFrame(receiver, large);
    sender.sendFrame(receiver, FRAME);
    assertThat(Arrays.equals(receiver.frames.take(), large)).isTrue();
    assertThat(receiver.frames.take()).isEqualTo(FRAME);

    receiver.loop.execute(() -> receiver.network.send(0, FRAME, 2));
    assertThat(sender.frames.take()).containsExactly(1, 2);
    sender.loop.execute(() -> sender.network.sendBulk(1, FRAME, 1));
    assertThat(receiver.frames.take()).containsExactly(1);
  }

  @Test
  void reportsRefusalAfterPeerExitsWithoutFurtherSends() throws Exception {
    Node sender = new Node(CLUSTER_ID, 0, null);
    Node receiver = new Node(CLUSTER_ID, 1, null);
    sender.sendFrame(receiver, FRAME);
    receiver.frames.take();
    receiver.network.close();
    assertThat(sender.refusingNode.join()).isEqualTo(1);
  }

  @Test
  void refusesNodeOfAnotherCluster() throws Exception {
    assertUndeliverable(new Node(CLUSTER_ID + 1, 0, null), new Node(CLUSTER_ID, 1, null));
  }

  @Test
  void sendsNothingToAnotherNodeAtTheExpectedAddress() throws Exception {
    Node sender = new Node(CLUSTER_ID, 0, null);
    Node receiver = new Node(CLUSTER_ID, 1, null);
    sender.loop.execute(
        () -> {
          sender.network.setAddress(2, receiver.getAddress());
          sender.network.send(2, FRAME, FRAME.length);
        });
    assertThat(sender.failedNode.join()).isEqualTo(2);
    assertThat(receiver.frames).isEmpty();
  }

  @Test
  void requiresTrustedCertificateAndReloadsIt() throws Exception {
    X509Bundle authority = createAuthority();
    PeerTls trusted = createTls(authority, authority);
    PeerTls anonymous =
        new PeerTls(
            trusted.serverContext(),
            SslContextBuilder.forClient().trustManager(authority.getCertificate()).build());
    Node receiver = new Node(CLUSTER_ID, 0, () -> trusted);
    assertUndeliverable(new Node(CLUSTER_ID, 1, null), receiver);
    assertUndeliverable(new Node(CLUSTER_ID, 2, () -> anonymous), receiver);
    AtomicReference<PeerTls> current =
        new AtomicReference<>(createTls(createAuthority(), authority));
    Node sender = new Node(CLUSTER_ID, 3, current::get);
    assertUndeliverable(sender, receiver);

    current.set(trusted);
    sender.sendFrame(receiver, FRAME);
    assertThat(receiver.frames.take()).isEqualTo(FRAME);
  }

  @Test
  void closesConnectionOnInvalidFrame() throws Exception {
    Node receiver = new Node(CLUSTER_ID, 0, null);
    for (int damagedOffset : new int[] {0, 4, 9}) {
      try (Socket socket = connectAsPeer(receiver, HANDSHAKE)) {
        byte[] encoded = encodeFrame(FRAME);
        encoded[damagedOffset] ^= 0x40;
        socket.getOutputStream().write(encoded);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    assertThat(receiver.frames).isEmpty();
  }

  @Test
  void newProcessOfPeerClosesConnectionOfItsEarlierOne() throws Exception {
    Node receiver = new Node(CLUSTER_ID, 0, null);
    try (Socket earlier = connectAsPeer(receiver, HANDSHAKE);
        Socket later = connectAsPeer(receiver, encodeHandshake(1, 2, 0))) {
      assertThat(earlier.getInputStream().read()).isEqualTo(-1);
      later.getOutputStream().write(encodeFrame(FRAME));
      assertThat(receiver.frames.take()).isEqualTo(FRAME);
    }
  }

  @Test
  void connectsOnlyNodesThatKnowEachOthersRestoreName() throws Exception {
    Node original = new Node(CLUSTER_ID, 0, null).setRestoreNames("first", "first");
    Node copy = new Node(CLUSTER_ID, 1, null).setRestoreNames("drill", "first");
    assertUndeliverable(copy, original);
    assertUndeliverable(original, copy);

    new Node(CLUSTER_ID, 2, null).setRestoreNames(null, "first", "drill").sendFrame(copy, FRAME);
    assertThat(copy.frames.take()).isEqualTo(FRAME);
  }

  @Test
  void secondProcessHaltsWhileTheFirstRespondsAtTheNodesAddress() throws Exception {
    Node receiver = new Node(CLUSTER_ID, 0, null);
    Node first = new Node(CLUSTER_ID, 1, null);
    receiver.sendFrame(first, FRAME);
    first.frames.take();

    assertFenced(new Node(CLUSTER_ID, 1, null), receiver);
    first.sendFrame(receiver, FRAME);
    assertThat(receiver.frames.take()).isEqualTo(FRAME);
  }

  @Test
  void replacedProcessIsRefusedByNodeThatHasNotSeenItsReplacement() throws Exception {
    Node witness = new Node(CLUSTER_ID, 0, null);
    Node other = new Node(CLUSTER_ID, 2, null);
    witness.sendFrame(other, FRAME);
    other.frames.take();
    Node replaced = new Node(CLUSTER_ID, 1, null);
    connectAsPeer(witness, replaced.requestHandshake()).close();
    new Node(CLUSTER_ID, 1, null).sendFrame(witness, FRAME);
    witness.frames.take();
    witness.sendFrame(other, FRAME);
    other.frames.take();

    assertFenced(replaced, other);
  }

  @Test
  void fenceIsSentOnlyWithTheNextFrame() throws Exception {
    Node witness = new Node(CLUSTER_ID, 0, null);
    try (Socket peer = connectAsPeer(witness, encodeHandshake(2, 9, 0))) {
      connectAsPeer(witness, encodeHandshake(1, 1, 0)).close();
      connectAsPeer(witness, encodeHandshake(1, 2, 0)).close();
      witness.runOnLoop(() -> {});
      assertThat(peer.getInputStream().available()).isZero();

      witness.runOnLoop(() -> witness.network.send(2, FRAME, FRAME.length));
      witness.runOnLoop(() -> witness.network.send(2, FRAME, FRAME.length));
      assertThat(ProcessRegistry.decodeFences(readFrame(peer)))
          .containsExactly(new ProcessRegistry.Fence(0, 1));
      assertThat(readFrame(peer)).isEqualTo(FRAME);
      assertThat(readFrame(peer)).isEqualTo(FRAME);
    }
  }

  @Test
  void newConnectionCarriesTheFencesOnlyIfThePeerHasOthers() throws Exception {
    Node witness = new Node(CLUSTER_ID, 0, null);
    connectAsPeer(witness, encodeHandshake(1, 5, 0)).close();
    connectAsPeer(witness, encodeHandshake(1, 6, 0)).close();
    try (Socket informed = connectAsPeer(witness, encodeHandshake(2, 8, 5));
        Socket uninformed = connectAsPeer(witness, encodeHandshake(3, 9, 0))) {
      witness.runOnLoop(() -> witness.network.send(2, FRAME, FRAME.length));

      assertThat(readFrame(informed)).isEqualTo(FRAME);
      assertThat(ProcessRegistry.decodeFences(readFrame(uninformed)))
          .containsExactly(new ProcessRegistry.Fence(0, 5));
    }
  }

  @Test
  void registriesEvictTheSameFencesWhateverTheirOrder() {
    List<ProcessRegistry.Fence> fences =
        new ArrayList<>(
            LongStream.rangeClosed(1, ProcessRegistry.MAX_FENCE_COUNT + 1)
                .mapToObj(id -> new ProcessRegistry.Fence(id, id))
                .toList());
    fences.add(new ProcessRegistry.Fence(Long.MAX_VALUE, 1));
    ProcessRegistry first = new ProcessRegistry();
    ProcessRegistry second = new ProcessRegistry();
    first.addFences(fences);
    second.addFences(fences.reversed());

    assertThat(first.getDigest()).isEqualTo(second.getDigest());
    assertThat(first.isFenced(1)).isTrue();
    assertThat(first.isFenced(2)).isFalse();
    assertThat(first.addFences(fences)).isFalse();
  }

  @Test
  void idleConnectionClosesAfterTheFramesInFlight() throws Exception {
    Node node = new Node(CLUSTER_ID, 0, null);
    try (Socket peer = connectAsPeer(node, HANDSHAKE)) {
      node.runOnLoop(node.network::endIdleConnections);
      node.runOnLoop(() -> node.network.send(1, FRAME, FRAME.length));
      node.runOnLoop(node.network::endIdleConnections);
      assertThat(readFrame(peer)).isEqualTo(FRAME);
      assertThat(peer.getInputStream().available()).isZero();

      node.runOnLoop(node.network::endIdleConnections);
      assertThat(readFrame(peer)).as("the notice of the end").isEmpty();
      node.runOnLoop(node.network::endIdleConnections);
      peer.getOutputStream().write(encodeFrame(FRAME));
      peer.shutdownOutput();

      assertThat(node.frames.take()).isEqualTo(FRAME);
      assertThat(peer.getInputStream().read()).isEqualTo(-1);
    }
    node.runOnLoop(() -> {});
    assertThat(node.failedNode).isNotDone();
  }

  @Test
  void resetClosesAConnectionWhosePeerIsSilent() throws Exception {
    Node node = new Node(CLUSTER_ID, 0, null);
    try (Socket peer = connectAsPeer(node, HANDSHAKE)) {
      node.runOnLoop(() -> node.network.resetConnection(1));

      assertThat(peer.getInputStream().read()).isEqualTo(-1);
    }
    try (Socket peer = connectAsPeer(node, HANDSHAKE)) {
      node.runOnLoop(() -> node.network.send(1, FRAME, FRAME.length));
      assertThat(readFrame(peer)).isEqualTo(FRAME);
    }
  }

  @Test
  void closingIdleConnectionsLosesNoFrameAndReportsNoFailure() throws Exception {
    X509Bundle authority = createAuthority();
    PeerTls tls = createTls(authority, authority);
    List<Node> pair =
        List.of(new Node(CLUSTER_ID, 0, () -> tls), new Node(CLUSTER_ID, 1, () -> tls));
    for (int round = 0; round < 40; round++) {
      for (Node node : pair.subList(0, 1 + round % 2)) {
        node.loop.execute(node.network::endIdleConnections);
        node.loop.execute(node.network::endIdleConnections);
      }
      pair.getLast().sendFrame(pair.getFirst(), FRAME);
      pair.getFirst().sendFrame(pair.getLast(), FRAME);
      for (Node node : pair) {
        assertThat(node.frames.take()).isEqualTo(FRAME);
      }
    }
    assertThat(pair).noneMatch(node -> node.failedNode.isDone());
  }

  @Test
  void nodeRemembersTheProcessOfAPeerAcrossItsRestart(@TempDir Path directory) throws Exception {
    Node replaced = new Node(CLUSTER_ID, 1, null);
    Node beforeRestart = new Node(CLUSTER_ID, 0, null).loadProcesses(directory);
    connectAsPeer(beforeRestart, replaced.requestHandshake()).close();
    while (Files.notExists(directory.resolve("peer-processes"))) {
      Thread.sleep(10);
    }
    beforeRestart.loop.close();
    Node restarted = new Node(CLUSTER_ID, 0, null).loadProcesses(directory);
    new Node(CLUSTER_ID, 1, null).sendFrame(restarted, FRAME);
    restarted.frames.take();

    assertFenced(replaced, restarted);
    restarted.loop.close();
  }

  @Test
  void probeFindsOnlyTheNodeOfTheSameHistory() throws Exception {
    String address = new Node(CLUSTER_ID, 1, null).getAddress();
    assertThat(PeerProbe.isNodeRunning(address, CLUSTER_ID, 1, RestoreNames.NONE, null)).isTrue();
    assertThat(PeerProbe.isNodeRunning(address, CLUSTER_ID, 2, RestoreNames.NONE, null)).isFalse();
    assertThat(
            PeerProbe.isNodeRunning(
                address, CLUSTER_ID, 1, new RestoreNames("drill", List.of()), null))
        .isFalse();
  }

  @Test
  void dropsFramesPastTheQueueLimit() throws Exception {
    Node sender = new Node(CLUSTER_ID, 0, null);
    Node receiver = new Node(CLUSTER_ID, 1, null);
    byte[] large = new byte[Sockets.MAX_QUEUED_BYTES / 4];
    sender.loop.execute(
        () -> {
          sender.network.setAddress(1, receiver.getAddress());
          IntStream.range(0, 8).forEach(_ -> sender.network.send(1, large, large.length));
        });
    assertThat(sender.failedNode.join()).isEqualTo(1);
    for (int count = 0; count < 4; count++) {
      assertThat(receiver.frames.take().length).isEqualTo(large.length);
    }
    sender.sendFrame(receiver, FRAME);
    assertThat(receiver.frames.take().length).isEqualTo(FRAME.length);
  }

  @Test
  void discoveryCrossesClustersAndReportsFailures() throws Exception {
    Node client = new Node(CLUSTER_ID + 1, 0, null);
    Node server = new Node(CLUSTER_ID, 1, null);
    assertThatThrownBy(() -> client.discoverNode(server.getAddress()))
        .hasMessageContaining("the node is starting");
    assertThatThrownBy(() -> client.discoverNode("127.0.0.1"))
        .hasMessageContaining("not of the form host:port");
    CompletableFuture.runAsync(
            () -> server.network.setDiscoveryHandler(CompletableFuture::completedFuture),
            server.loop::execute)
        .join();
    assertThat(client.discoverNode(server.getAddress())).isEqualTo(FRAME);
  }

  @Test
  void connectsOnlyNodesWithACommonFeatureLevel() throws Exception {
    Node receiver = new Node(CLUSTER_ID, 0, null);
    assertUndeliverable(new Node(CLUSTER_ID, 1, null, new LevelRange(1, 1)), receiver);
    assertUndeliverable(new Node(CLUSTER_ID, 2, null, new LevelRange(4, 5)), receiver);

    new Node(CLUSTER_ID, 3, null, new LevelRange(3, 4)).sendFrame(receiver, FRAME);
    assertThat(receiver.frames.take()).isEqualTo(FRAME);
  }

  @Test
  void probeReturnsTheLevelsOfTheNodesThatRespond() throws Exception {
    X509Bundle authority = createAuthority();
    PeerTls tls = createTls(authority, authority);
    String initial = new Node(CLUSTER_ID, 0, () -> tls, new LevelRange(1, 1)).getAddress();
    String current = new Node(CLUSTER_ID, 1, () -> tls).getAddress();
    String plaintext = new Node(CLUSTER_ID, 2, null).getAddress();

    assertThat(PeerProbe.readLevels(List.of(initial, current, plaintext), () -> tls))
        .isEqualTo(Map.of(initial, new LevelRange(1, 1), current, LEVELS));
  }

  @Test
  void handshakeParserAcceptsLaterVersionAndSurvivesMutations() {
    byte[] newer = Arrays.copyOf(HANDSHAKE, HANDSHAKE.length + 4);
    newer[5] = 5;
    assertThat(Handshake.decode(newer).levels()).isEqualTo(LEVELS);
    LongStream.range(0, 50)
        .forEach(seed -> new RandomValues(seed).fuzzParser(HANDSHAKE, Handshake::decode));
  }

  private static void assertUndeliverable(Node sender, Node receiver) {
    sender.sendFrame(receiver, FRAME);
    assertThat(sender.failedNode.join()).isEqualTo(receiver.id);
    assertThat(receiver.frames).isEmpty();
  }

  private static void assertFenced(Node sender, Node receiver) {
    sender.sendFrame(receiver, FRAME);
    assertThatThrownBy(sender.failedNode::join)
        .hasMessageContaining("another process runs or has run as node " + sender.id);
    assertThat(receiver.frames).isEmpty();
  }

  private static Socket connectAsPeer(Node node, byte[] handshake) throws IOException {
    Socket socket = new Socket("127.0.0.1", node.network.getLocalAddress().getPort());
    byte[] encoded = encodeFrame(handshake);
    socket.getOutputStream().write(encoded);
    assertThat(socket.getInputStream().readNBytes(encoded.length)).hasSameSizeAs(encoded);
    return socket;
  }

  private static byte[] encodeHandshake(int node, long processId, long fenceDigest) {
    return new Handshake(
            Handshake.Purpose.MESSAGES,
            CLUSTER_ID,
            node,
            processId,
            LEVELS,
            RestoreNames.NONE,
            fenceDigest)
        .encode();
  }

  /** Returns the content of the next frame or control frame. */
  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int length = input.readInt() & Integer.MAX_VALUE;
    input.skipNBytes(Integer.BYTES);
    return input.readNBytes(length);
  }

  private static byte[] encodeFrame(byte[] content) {
    ByteBuf frame = Connection.encodeFrame(content, content.length);
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  private static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static PeerTls createTls(X509Bundle issuer, X509Bundle trusted) throws Exception {
    X509Bundle leaf =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(issuer);
    return new PeerTls(
        SslContextBuilder.forServer(leaf.toKeyManagerFactory())
            .trustManager(trusted.getCertificate())
            .build(),
        SslContextBuilder.forClient()
            .keyManager(leaf.toKeyManagerFactory())
            .trustManager(trusted.getCertificate())
            .build());
  }

  private final class Node implements Network.Receiver {
    final int id;
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Integer> failedNode = new CompletableFuture<>();
    final CompletableFuture<Integer> refusingNode = new CompletableFuture<>();
    final NettyEventLoop loop = new NettyEventLoop(1, failedNode::completeExceptionally);
    final NettyNetwork network;

    Node(long clusterId, int id, Supplier<PeerTls> tls) throws IOException {
      this(clusterId, id, tls, LEVELS);
    }

    Node(long clusterId, int id, Supplier<PeerTls> tls, LevelRange levels) throws IOException {
      this.id = id;
      nodes.add(this);
      network = NettyNetwork.bind(loop, new InetSocketAddress("127.0.0.1", 0), tls, levels);
      CompletableFuture.runAsync(() -> network.start(clusterId, id, this), loop::execute).join();
    }

    void runOnLoop(Runnable task) {
      CompletableFuture.runAsync(task, loop::execute).join();
    }

    String getAddress() {
      return "127.0.0.1:" + network.getLocalAddress().getPort();
    }

    Node setRestoreNames(String configured, String... declared) {
      CompletableFuture.runAsync(
              () -> network.setRestoreNames(() -> new RestoreNames(configured, List.of(declared))),
              loop::execute)
          .join();
      return this;
    }

    Node loadProcesses(Path directory) throws IOException {
      FileDisk disk = new FileDisk(directory);
      CompletableFuture.runAsync(() -> network.loadProcesses(disk), loop::execute).join();
      return this;
    }

    /** Returns the handshake with which this process would open a connection. */
    byte[] requestHandshake() {
      return CompletableFuture.supplyAsync(
              () -> PeerProbe.requestHandshake(loop, new Sockets(loop, null), getAddress()),
              loop::execute)
          .join()
          .join()
          .orElseThrow()
          .encode();
    }

    void sendFrame(Node target, byte[] frame) {
      loop.execute(
          () -> {
            network.setAddress(target.id, target.getAddress());
            network.send(target.id, frame, frame.length);
          });
    }

    byte[] discoverNode(String address) {
      return CompletableFuture.supplyAsync(
              () -> network.discover(address, FRAME, 30_000), loop::execute)
          .join()
          .join();
    }

    @Override
    public void onFrame(int sourceNode, byte[] frame) {
      frames.add(frame);
    }

    @Override
    public void onConnectionFailure(int node, boolean isRefused) {
      failedNode.complete(node);
      if (isRefused) {
        refusingNode.complete(node);
      }
    }
  }
}
