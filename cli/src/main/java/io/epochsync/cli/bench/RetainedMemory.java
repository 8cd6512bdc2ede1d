package io.epochsync.cli.bench;

import io.epochsync.cli.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;

/**
 * The memory of an idle node after a full collection.
 *
 * @param chargedBytes what the consumers of the memory pool report for the heap
 * @param poolBytes the grants on the heap
 * @param cacheBytes the grant outside the heap
 */
record RetainedMemory(
    long liveHeapBytes, long chargedBytes, long poolBytes, long residentBytes, long cacheBytes) {
  /** What docs/internals/resources.md allows for the store, the JVM and the network buffers. */
  private static final long OTHER_NATIVE_BYTES = 800L << 20;

  static RetainedMemory measure(LocalCluster cluster, int node)
      throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    int exitCode =
        new ProcessBuilder(jcmd, Long.toString(cluster.getProcess(node).pid()), "GC.run")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("jcmd GC.run for node " + node + " exited with code " + exitCode);
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getClientUrl(node) + "/metrics")).build();
    List<String> metrics =
        cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body().toList();
    long cacheBytes = sumMetric(metrics, "epochsync_memory_granted_bytes{grant=\"cache\"");
    return new RetainedMemory(
        sumMetric(metrics, "jvm_memory_used_bytes{area=\"heap\",id=\"G1 Old Gen\""),
        sumMetric(metrics, "epochsync_memory_used_bytes")
            - sumMetric(metrics, "epochsync_memory_used_bytes{grant=\"cache\""),
        sumMetric(metrics, "epochsync_memory_granted_bytes") - cacheBytes,
        sumMetric(metrics, "process_resident_memory_bytes"),
        cacheBytes);
  }

  /** Returns whether the live heap fits in the pool, and the process in its documented size. */
  boolean isWithinBounds(long heapBytes) {
    return liveHeapBytes <= poolBytes
        && residentBytes <= heapBytes + cacheBytes + OTHER_NATIVE_BYTES;
  }

  private static long sumMetric(List<String> metrics, String prefix) {
    return metrics.stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .reduce(Long::sum)
        .orElseThrow(() -> new IllegalStateException("the node has no metric " + prefix));
  }
}
