package io.epochsync.cli;

import io.epochsync.protocol.Identifiers;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.SharedSecret;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Signs a token with the secret of a development cluster. */
@Command(name = "token", description = "Print a token for a development cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TokenCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      defaultValue = DevCommand.DEFAULT_DIRECTORY,
      paramLabel = "DIR",
      description = "Directory of the cluster.")
  private Path directory;

  @Option(names = "--user", paramLabel = "USER", description = "User ID.")
  private @Nullable String user;

  @Option(
      names = "--device",
      paramLabel = "DEVICE",
      description = "Device ID, for a tablet's token.")
  private @Nullable String device;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description = "Roles of a tablet's token, for the write rules.")
  private String[] roles = {};

  @Option(names = "--admin", description = "Print an administrator's token.")
  private boolean isAdministrator;

  @Option(
      names = "--scope",
      defaultValue = "admin",
      paramLabel = "SCOPES",
      description = "Scopes of an administrator's token, separated by spaces.")
  private String scope;

  @Option(
      names = "--valid-seconds",
      defaultValue = "86400",
      paramLabel = "N",
      description = "Time until the token expires.")
  private int validSeconds;

  @Override
  public void run() {
    if (isAdministrator ? device != null : (user == null || device == null)) {
      throw new ParameterException(
          spec.commandLine(), "Specify either --user and --device, or --admin");
    }
    if (isAdministrator && roles.length > 0) {
      throw new ParameterException(
          spec.commandLine(),
          "--roles cannot be combined with --admin, because no write rule applies to an administrator");
    }
    warnOfUnknownScopes();
    String subject = user == null ? "administrator" : requireIdentifier("--user", user);
    SharedSecret secret = SharedSecret.read(directory.resolve(LocalCluster.SECRET_FILE));
    Instant expiresAt = Instant.now().plusSeconds(validSeconds);
    String token =
        device == null
            ? secret.createAdminToken(subject, scope, expiresAt)
            : secret.createDeviceToken(
                subject,
                requireIdentifier("--device", device),
                Stream.of(roles).map(String::strip).toList(),
                expiresAt);
    spec.commandLine().getOut().printf("%s%n", token).flush();
  }

  private void warnOfUnknownScopes() {
    for (String name : scope.strip().split(" +", -1)) {
      if (!Permission.isKnownScope(name)) {
        spec.commandLine()
            .getErr()
            .printf("epochsync: warning: scope '%s' permits nothing%n", name)
            .flush();
      }
    }
  }

  private String requireIdentifier(String option, String value) {
    if (!Identifiers.isValidIdentity(value)) {
      throw new ParameterException(
          spec.commandLine(),
          option + " is '" + value + "', expected " + Identifiers.IDENTITY_PATTERN);
    }
    return value;
  }
}
