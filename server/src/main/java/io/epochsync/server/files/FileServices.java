package io.epochsync.server.files;

import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.data.admission.DeviceQuota;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.filestore.FileStore;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.AttachmentDescriptor;
import io.epochsync.server.config.NodeConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's use of its file store: the calls of requests, and the polls. Thread-safe. */
public final class FileServices implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileServices.class);

  /** Below the clients' default request timeout. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  /** A call has a chunk, its ciphertext and the store's copy, and all get a part of one grant. */
  private static final long GRANT_BYTES_PER_CALL = 4L * AttachmentDescriptor.CHUNK_BYTES;

  private static final int MIN_CALL_COUNT = 8;
  private static final int MAX_CALL_COUNT = 256;
  private static final int MAX_REFERENCE_CALL_COUNT = 2;

  public final StoreCalls attachmentCalls;
  public final StoreCalls referenceCalls;
  public final ReferenceCache reference;
  public final AttachmentStore attachments;
  public final DeviceQuota uploadQuota;

  private final FileStore store;
  private final ScheduledExecutorService poller =
      Executors.newScheduledThreadPool(2, new DefaultThreadFactory("files-poll", true));

  /** Starts the polls. It owns {@code store}. */
  public FileServices(
      FileStore store,
      NodeConfig.FileSettings config,
      MemoryPool memory,
      Supplier<AttachmentService> service,
      MeterRegistry registry) {
    this.store = store;
    long callCount = memory.getGrantedBytes(MemoryGrant.REQUESTS) / GRANT_BYTES_PER_CALL;
    attachmentCalls =
        new StoreCalls(
            Math.clamp(callCount, MIN_CALL_COUNT, MAX_CALL_COUNT), CALL_TIMEOUT, registry);
    referenceCalls = new StoreCalls(MAX_REFERENCE_CALL_COUNT, CALL_TIMEOUT, registry);
    reference = new ReferenceCache(store);
    attachments = new AttachmentStore(store);
    uploadQuota =
        new DeviceQuota(
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            (long) config.uploadMegabytesPerDevicePerDay() << 20);
    var eraser =
        new AttachmentEraser(
            service, attachments, Duration.ofSeconds(config.deletionDelaySeconds()));
    Gauge.builder(
            "epochsync.attachment.deletion.overdue.seconds", () -> eraser.getOverdueMillis() / 1e3)
        .register(registry);
    schedulePoll(reference::refresh, config.pollSeconds());
    schedulePoll(
        () -> {
          eraser.runRound();
          return true;
        },
        config.pollSeconds());
  }

  @Override
  public void close() {
    poller.shutdownNow();
    attachmentCalls.close();
    referenceCalls.close();
    store.close();
  }

  private void schedulePoll(StoreCalls.Call<?> poll, int intervalSeconds) {
    poller.scheduleWithFixedDelay(
        () -> {
          try {
            poll.run();
          } catch (IOException e) {
            if (!poller.isShutdown()) {
              attachmentCalls.recordFailure(e);
            }
          } catch (ApiException e) {
            LOGGER.debug(
                "the next poll of the file store waits for the cluster: {}", e.getMessage());
          } catch (RuntimeException e) {
            LOGGER.error("a poll of the file store failed", e);
          }
        },
        0,
        intervalSeconds,
        TimeUnit.SECONDS);
  }
}
