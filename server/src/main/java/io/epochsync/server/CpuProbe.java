package io.epochsync.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Measures the CPU time of a fixed piece of work, which is longer on a slower processor and on a
 * core that another virtual machine shares. The work is native, so the JIT compiler has no effect.
 * Not thread-safe.
 */
final class CpuProbe {
  /** Inflating their digits takes about 50 µs. */
  private static final int NUMBER_COUNT = 1_500;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Inflater inflater = new Inflater();
  private final byte[] text =
      new SplittableRandom(1)
          .ints(NUMBER_COUNT, 0, 10_000)
          .mapToObj(Integer::toString)
          .collect(Collectors.joining(" "))
          .getBytes(StandardCharsets.US_ASCII);
  private final byte[] compressed = compress(text);

  private static byte[] compress(byte[] input) {
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(input);
      deflater.finish();
      byte[] output = new byte[input.length];
      return Arrays.copyOf(output, deflater.deflate(output));
    }
  }

  long measureNanos() {
    // The first pass fills the processor's caches, which a busy node would otherwise lack.
    inflateText();
    long startNanos = threads.getCurrentThreadCpuTime();
    inflateText();
    return threads.getCurrentThreadCpuTime() - startNanos;
  }

  private void inflateText() {
    inflater.reset();
    inflater.setInput(compressed);
    try {
      inflater.inflate(text);
    } catch (DataFormatException error) {
      throw new IllegalStateException("the probe cannot inflate its own data", error);
    }
  }
}
