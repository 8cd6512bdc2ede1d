package io.epochsync.bench.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.bench.load.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeneratorMeshTest {
  private static final int MESSAGE_BYTES = 8 << 20;

  @Test
  void exchangesLargeMessagesAndMeasuresClockOffsets() throws IOException {
    List<InetSocketAddress> addresses = findFreeAddresses(3);
    RunClock reference = new RunClock();
    Tasks.runAll(
        List.of(0, 1, 2),
        index -> {
          try (GeneratorMesh mesh = GeneratorMesh.connect(addresses, index, 7)) {
            assertThat(mesh.findMaximum(10L * index)).isEqualTo(20);
            assertThat(
                    mesh
                        .exchangeMessages(other -> new byte[MESSAGE_BYTES + 10 * index + other])
                        .stream()
                        .map(message -> message.length - MESSAGE_BYTES))
                .isEqualTo(
                    IntStream.range(0, 3)
                        .filter(other -> other != index)
                        .mapToObj(other -> 10 * other + index)
                        .toList());
            RunClock clock = new RunClock();
            clock.addOffset(-60_000_000L * index);
            GeneratorMesh.ClockOffset offset =
                mesh.measureClockOffset(index == 0 ? reference : clock);
            assertThat(Math.round(offset.offsetMicros() / 60e6)).isEqualTo((long) index);
          } catch (IOException | InterruptedException error) {
            throw new IllegalStateException(error);
          }
        });
  }

  @Test
  void refusesProcessWithAnotherWorkload() throws IOException {
    List<InetSocketAddress> addresses = findFreeAddresses(2);
    Tasks.runAll(
        List.of(0, 1),
        index ->
            assertThatThrownBy(() -> GeneratorMesh.connect(addresses, index, index))
                .hasMessageContaining("another workload"));
  }

  private static List<InetSocketAddress> findFreeAddresses(int count) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<InetSocketAddress> addresses =
          count == 1 ? new ArrayList<>() : findFreeAddresses(count - 1);
      addresses.add((InetSocketAddress) socket.getLocalSocketAddress());
      return addresses;
    }
  }
}
