package io.epochsync.simulation.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.DiskFullException;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedDisk;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes log messages to the simulation that runs on the current thread. An exception that
 * production code catches and logs fails the simulation, unless an injected fault explains it.
 */
public final class SimulationLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final ThreadLocal<Scheduler> CURRENT_SCHEDULER = new ThreadLocal<>();
  private static final LoggerContext CONTEXT = (LoggerContext) LoggerFactory.getILoggerFactory();
  private static final String PROJECT_LOGGER = "io.epochsync";

  static {
    SimulationLog appender = new SimulationLog();
    CONTEXT.reset();
    appender.setContext(CONTEXT);
    appender.start();
    CONTEXT.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    CONTEXT.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.ERROR);
    CONTEXT.getLogger(PROJECT_LOGGER).setLevel(Level.WARN);
  }

  private SimulationLog() {}

  /** Prints every later message with its virtual time. */
  public static void enablePrinting() {
    CONTEXT.getLogger(PROJECT_LOGGER).setLevel(Level.DEBUG);
  }

  static void attachScheduler(Scheduler scheduler) {
    CURRENT_SCHEDULER.set(scheduler);
  }

  static boolean isInjectedFailure(Throwable failure) {
    return failure != null
        && (failure instanceof SimulatedDisk.SyncException
            || isInjectedFailure(failure.getCause()));
  }

  @Override
  protected void append(ILoggingEvent event) {
    Scheduler scheduler = CURRENT_SCHEDULER.get();
    if (scheduler == null) {
      return;
    }
    if (CONTEXT.getLogger(PROJECT_LOGGER).isDebugEnabled()) {
      System.out.printf(
          Locale.ROOT,
          "%10.6f %-5s %s%n",
          scheduler.getTimeMicros() / 1e6,
          event.getLevel(),
          event.getFormattedMessage());
    }
    if (event.getThrowableProxy() instanceof ThrowableProxy proxy) {
      Throwable cause = Failures.unwrap(proxy.getThrowable());
      if (!(cause instanceof UnavailableException
          || cause instanceof DiskFullException
          || isInjectedFailure(cause))) {
        scheduler.reportFailure(
            new AssertionError("an exception was logged: " + event.getFormattedMessage(), cause));
      }
    }
  }
}
