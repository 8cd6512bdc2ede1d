package io.epochsync.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code admin audit} command. */
@Command(
    name = "audit",
    description = "List purges, access changes and held-write decisions, oldest first.")
final class AuditCommand extends AdminSubcommand implements Callable<Integer> {
  @Option(names = "--patient", paramLabel = "PATIENT", description = "Only this patient.")
  private @Nullable String patient;

  @Option(
      names = "--user",
      paramLabel = "USER",
      description = "Only this user's memberships and devices.")
  private @Nullable String user;

  @Option(names = "--since", paramLabel = "TIME", description = "Start at this RFC 3339 time.")
  private @Nullable String since;

  @Override
  public Integer call() throws IOException {
    printListing(
        "/audit",
        "events",
        new Filter("patient", patient),
        new Filter("user", user),
        new Filter("since", since));
    return 0;
  }
}
