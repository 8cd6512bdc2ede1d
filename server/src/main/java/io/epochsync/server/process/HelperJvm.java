package io.epochsync.server.process;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a class of this program in a small JVM, which has none of the node's options. */
public final class HelperJvm {
  private static final List<String> JVM_OPTION_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private HelperJvm() {}

  public static ProcessBuilder createProcessBuilder(
      List<String> jvmOptions, Class<?> mainClass, String argument) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xms8m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData"));
    command.addAll(jvmOptions);
    command.addAll(List.of(mainClass.getName(), argument));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeAll(JVM_OPTION_VARIABLES);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
