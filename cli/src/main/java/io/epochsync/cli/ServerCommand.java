package io.epochsync.cli;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import io.epochsync.cli.warmup.JitWarmUp;
import io.epochsync.server.Node;
import io.epochsync.server.config.ConfigLoader;
import io.epochsync.server.config.NodeConfig;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until a signal ends this process. */
@Command(name = "server", description = "Run one node.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ServerCommand implements Callable<Integer> {
  /** Closing the store blocks on a hung disk. A restart recovers as it does after a crash. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's YAML configuration.")
  private Path configFile;

  @Option(
      names = "--create-cluster",
      description = "Create a new cluster of the seed nodes. Use it only for their first start.")
  private boolean createsCluster;

  @Option(names = "--json-logs", description = "Write each log event as one line of JSON.")
  private boolean hasJsonLogs;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (hasJsonLogs) {
      selectJsonLogs();
    }
    NodeConfig config = ConfigLoader.load(configFile, System.getenv());
    MallocSettings.limitRetainedMemory();
    Node node = Node.start(config, createsCluster);
    JitWarmUp warmUp = new JitWarmUp(node, config);
    Runnable closer =
        () -> {
          warmUp.requestStop();
          node.close();
          warmUp.close();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeNode(closer), "node-shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  private static void closeNode(Runnable closer) {
    try {
      if (!Thread.ofPlatform().name("node-close").daemon().start(closer).join(CLOSE_TIMEOUT)) {
        LoggerFactory.getLogger(ServerCommand.class)
            .warn(
                "the node has not closed within {} s, so the process exits",
                CLOSE_TIMEOUT.toSeconds());
        exitImmediately();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * {@link Runtime#halt} runs native exit handlers, and RocksDB's waits for its blocked threads.
   */
  @SuppressWarnings("restricted")
  private static void exitImmediately() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("_exit"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(1);
    } catch (Throwable failure) {
      throw new IllegalStateException("the call of _exit failed", failure);
    }
  }

  private static void selectJsonLogs() {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    JsonEncoder encoder = new JsonEncoder();
    encoder.setContext(context);
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithSequenceNumber(false);
    encoder.start();
    ((ConsoleAppender<ILoggingEvent>)
            context.getLogger(Logger.ROOT_LOGGER_NAME).getAppender("console"))
        .setEncoder(encoder);
  }
}
