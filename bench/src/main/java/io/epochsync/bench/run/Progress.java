package io.epochsync.bench.run;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Prints what a run is doing, and times its phases. Thread-safe. */
final class Progress {
  private final PrintWriter output;
  private final long startNanos = System.nanoTime();
  private final Map<String, Double> phaseSeconds = new LinkedHashMap<>();
  private String phase = "plan";
  private Supplier<String> status = () -> "running";
  private double phaseStartSeconds;

  Progress(PrintWriter output) {
    this.output = output;
  }

  synchronized void startPhase(String name, Supplier<String> phaseStatus) {
    double seconds = getElapsedSeconds();
    phaseSeconds.put(phase, seconds - phaseStartSeconds);
    phaseStartSeconds = seconds;
    phase = name;
    status = phaseStatus;
    printStatus("");
  }

  /** Returns the length of each phase, including the current one so far. */
  synchronized Map<String, Double> getPhaseSeconds() {
    Map<String, Double> lengths = new LinkedHashMap<>(phaseSeconds);
    lengths.put(phase, getElapsedSeconds() - phaseStartSeconds);
    return lengths;
  }

  synchronized void printStatus(String suffix) {
    printLine(phase + ": " + status.get() + suffix);
  }

  void printLine(String text) {
    output.printf(Locale.ROOT, "[%6.1f s] %s%n", getElapsedSeconds(), text).flush();
  }

  double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
