package io.epochsync.cli.warmup;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import io.epochsync.consensus.runtime.WarmUpThreads;
import org.slf4j.LoggerFactory;

/** Keeps the events of the private nodes out of the real node's log, except at the debug level. */
public final class WarmUpLogFilter extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    return WarmUpThreads.containsCurrentThread()
            && !event.getLoggerName().equals(JitWarmUp.class.getName())
            && !LoggerFactory.getLogger(JitWarmUp.class).isDebugEnabled()
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
