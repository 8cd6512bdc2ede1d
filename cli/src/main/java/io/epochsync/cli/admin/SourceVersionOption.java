package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --source-version} option of member and assignment commands. */
final class SourceVersionOption {
  @Option(
      names = "--source-version",
      paramLabel = "N",
      description =
          "Change nothing if N is below the last source version. At an equal one, only remove access.")
  private @Nullable Long sourceVersion;

  /** Returns a request body with the option's value, if it was given. */
  ObjectNode createBody() {
    ObjectNode body = Json.MAPPER.createObjectNode();
    return sourceVersion == null ? body : body.put("sourceVersion", sourceVersion);
  }
}
