package io.epochsync.cli;

import io.epochsync.server.config.ConfigException;
import io.epochsync.server.policy.PolicyFile;
import io.epochsync.server.policy.WritePolicy;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands on policy files, which need no cluster. */
@Command(name = "policy", description = "Work with a file of write rules.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PolicyCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "check",
      description = "Validate a policy file as a node does, and print FILE:LINE for each error.")
  int checkFile(@Parameters(paramLabel = "FILE", description = "The policy file.") Path file) {
    WritePolicy policy;
    try {
      policy = new PolicyFile(file).getPolicy();
    } catch (ConfigException error) {
      spec.commandLine().getErr().printf("%s%n", error.getMessage()).flush();
      return 1;
    }
    spec.commandLine().getOut().printf("valid: %s%n", policy).flush();
    return 0;
  }
}
