package io.epochsync.cli.bench;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a load reaches a cluster that something else started. */
class TargetOptions {
  @Option(
      names = "--urls",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The base URL of every node.")
  List<String> urls;

  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "The nodes' auth.secretFile.")
  Path secretFile;

  @Option(
      names = "--authority-file",
      paramLabel = "FILE",
      description = "The PEM certificate of the nodes' authority.")
  @Nullable Path authorityFile;
}
