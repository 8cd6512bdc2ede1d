package io.epochsync.consensus.runtime;

/**
 * Tells the threads of the private nodes that warm up a JVM from those of its real node. A thread
 * inherits the group of its creator, so every thread of a node that one of them starts is one too.
 */
public final class WarmUpThreads {
  private static final ThreadGroup GROUP = createGroup();

  private WarmUpThreads() {}

  /** Starts a thread whose descendants all have the lowest priority. */
  public static Thread startThread(Runnable task) {
    return Thread.ofPlatform().group(GROUP).name(GROUP.getName()).daemon().start(task);
  }

  public static boolean containsCurrentThread() {
    return GROUP.equals(Thread.currentThread().getThreadGroup());
  }

  /** The real node measures and pins threads by their names, so those of a warm-up differ. */
  public static String qualifyPoolName(String name) {
    return containsCurrentThread() ? "warm-" + name : name;
  }

  private static ThreadGroup createGroup() {
    ThreadGroup group = new ThreadGroup("warm-up");
    group.setMaxPriority(Thread.MIN_PRIORITY);
    return group;
  }
}
