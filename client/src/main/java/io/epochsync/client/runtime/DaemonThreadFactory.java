package io.epochsync.client.runtime;

import java.util.concurrent.ThreadFactory;

/** Creates threads that do not keep the JVM running. */
record DaemonThreadFactory(String threadName) implements ThreadFactory {
  @Override
  public Thread newThread(Runnable task) {
    Thread thread = new Thread(task, threadName);
    thread.setDaemon(true);
    return thread;
  }
}
