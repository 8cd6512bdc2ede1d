package io.epochsync.consensus.raft;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaListener;
import io.epochsync.consensus.netty.NettyEventLoop;
import io.epochsync.consensus.netty.NettyNetwork;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.FileDisk;
import io.epochsync.consensus.runtime.MetadataFile;
import io.epochsync.consensus.runtime.Network;
import io.epochsync.consensus.runtime.Shard;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.slf4j.LoggerFactory;

/**
 * One of three processes that replicate an open-loop load over loopback sockets, with real syncs.
 * Arguments: node (0 to 2), first port, data directory, groups, proposals per second of all nodes,
 * payload bytes, seconds. It prints this process's CPU use and its proposals' latency.
 */
public final class ReplicationBenchmark {
  private static final int NODE_COUNT = 3;
  private static final int WARMUP_SECONDS = 25;

  private final NettyEventLoop loop =
      new NettyEventLoop(
          1,
          failure -> {
            LoggerFactory.getLogger(ReplicationBenchmark.class).error("The node halted.", failure);
            Runtime.getRuntime().halt(1);
          });
  private final List<RaftReplica> ledReplicas = new ArrayList<>();
  private final Recorder latencyMicros = new Recorder(3);
  private final AtomicLong failureCount = new AtomicLong();
  private final RaftHost host;

  private ReplicationBenchmark(int node, int firstPort, Path directory, int groupCount)
      throws IOException {
    Disk disk = new FileDisk(directory.resolve("node" + node));
    Network network =
        NettyNetwork.bind(
            loop, new InetSocketAddress("127.0.0.1", firstPort + node), null, new LevelRange(2, 2));
    host =
        callOnLoop(
                () ->
                    RaftHosts.open(
                        Shard.createMain(List.of(loop), List.of()),
                        disk,
                        network,
                        ConsensusConfig.DEFAULT,
                        1,
                        node,
                        /* hasCopiedFiles= */ false))
            .join()
            .getFirst();
    loop.execute(
        () -> {
          IntStream.range(0, NODE_COUNT)
              .forEach(peer -> network.setAddress(peer, "127.0.0.1:" + (firstPort + peer)));
          IntStream.range(0, groupCount).forEach(group -> bootstrapGroup(node, group, disk));
        });
    while (!callOnLoop(() -> ledReplicas.stream().allMatch(RaftReplica::isLeader))) {
      LockSupport.parkNanos(100_000_000);
    }
  }

  public static void main(String[] arguments) throws IOException {
    int node = Integer.parseInt(arguments[0]);
    ReplicationBenchmark benchmark =
        new ReplicationBenchmark(
            node,
            Integer.parseInt(arguments[1]),
            Path.of(arguments[2]),
            Integer.parseInt(arguments[3]));
    double rate = Double.parseDouble(arguments[4]) / NODE_COUNT;
    int payloadBytes = Integer.parseInt(arguments[5]);
    Thread generator =
        Thread.ofPlatform()
            .name("generator")
            .start(() -> benchmark.generateLoad(rate, payloadBytes));
    sleepSeconds(WARMUP_SECONDS);
    benchmark.measure(generator, Integer.parseInt(arguments[6]));
    sleepSeconds(2);
    System.exit(0);
  }

  private void bootstrapGroup(int node, int group, Disk disk) {
    List<Member> voters =
        IntStream.range(group, group + NODE_COUNT)
            .mapToObj(id -> new Member(id % NODE_COUNT, 0))
            .toList();
    RaftReplica replica =
        host.bootstrapGroup(
            group,
            voters,
            new HashChainStateMachine(loop, new MetadataFile(disk, "state-" + group), _ -> {}),
            new ReplicaListener() {
              @Override
              public void onRebuildRequired(String reason) {
                throw new IllegalStateException(reason);
              }

              @Override
              public void onDiverged(String reason) {
                throw new IllegalStateException(reason);
              }

              @Override
              public void onRemoved() {
                throw new IllegalStateException("group " + group + " removed its replica");
              }
            });
    if (group % NODE_COUNT == node) {
      ledReplicas.add(replica);
    } else {
      returnLeadership(replica, group % NODE_COUNT);
    }
  }

  private void returnLeadership(RaftReplica replica, int preferredNode) {
    if (replica.isLeader()) {
      replica.transferLeadership(preferredNode);
    }
    loop.schedule(1_000, () -> returnLeadership(replica, preferredNode));
  }

  /** Sends Poisson arrivals from another thread, as the HTTP threads do. */
  private void generateLoad(double rate, int payloadBytes) {
    SplittableRandom random = new SplittableRandom();
    long nextNanos = System.nanoTime();
    while (rate > 0) {
      nextNanos += (long) (random.nextExponential() * 1e9 / rate);
      long arrivalNanos = nextNanos;
      sleepUntil(arrivalNanos);
      RaftReplica replica = ledReplicas.get(random.nextInt(ledReplicas.size()));
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      loop.execute(
          () ->
              replica
                  .propose(payload)
                  .whenComplete(
                      (_, failure) -> {
                        if (failure == null) {
                          latencyMicros.recordValue((System.nanoTime() - arrivalNanos) / 1_000);
                        } else {
                          failureCount.incrementAndGet();
                        }
                      }));
    }
  }

  private void measure(Thread generator, int seconds) {
    latencyMicros.reset();
    failureCount.set(0);
    long startCpuNanos = getCpuNanosWithout(generator);
    long startSyncCount = callOnLoop(host::getLogStatus).syncCount();
    sleepSeconds(seconds);
    Histogram latency = latencyMicros.getIntervalHistogram();
    System.out.printf(
        Locale.ROOT,
        "%d commits/s, %d failures, %.3f cores, %d syncs/s, p50 %.2f ms, p99 %.2f ms%n",
        latency.getTotalCount() / seconds,
        failureCount.get(),
        (getCpuNanosWithout(generator) - startCpuNanos) / 1e9 / seconds,
        (callOnLoop(host::getLogStatus).syncCount() - startSyncCount) / seconds,
        latency.getValueAtPercentile(50) / 1e3,
        latency.getValueAtPercentile(99) / 1e3);
  }

  private static long getCpuNanosWithout(Thread thread) {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  private static void sleepSeconds(int seconds) {
    sleepUntil(System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds));
  }

  private static void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::execute).join();
  }
}
