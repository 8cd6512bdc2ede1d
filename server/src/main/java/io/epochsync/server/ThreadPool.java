package io.epochsync.server;

import java.util.List;
import java.util.Locale;

/** The kinds of a node's threads. A thread belongs to the first that has a prefix of its name. */
enum ThreadPool {
  STATE("state-"),
  WORKER("worker-"),
  HTTP("http-"),
  LOG("log-"),
  STORE("maintenance", "compaction", "rocksdb"),
  COMPILER("C1 Compiler", "C2 Compiler"),
  COLLECTOR("GC Thread", "G1 ", "VM Thread"),
  OTHER("");

  private final List<String> namePrefixes;

  ThreadPool(String... namePrefixes) {
    this.namePrefixes = List.of(namePrefixes);
  }

  /** Linux truncates {@code threadName} to 15 characters. */
  static ThreadPool of(String threadName) {
    for (ThreadPool pool : values()) {
      if (pool.namePrefixes.stream().anyMatch(threadName::startsWith)) {
        return pool;
      }
    }
    return OTHER;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
