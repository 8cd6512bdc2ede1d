package io.epochsync.cli;

import io.epochsync.server.tls.TestAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Generates the files that the {@code tls} section of {@code node.yaml} names. */
@Command(
    name = "certificates",
    description = "Generate a test authority, unless DIR has one, and a certificate for each node.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class CertificatesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory of authority.pem, authority-key.pem, HOST.pem and HOST-key.pem.")
  private Path outputDirectory;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST[,HOST...]",
      description = "Host names and IP addresses of one node. The first one names its files.")
  private List<String> nodes;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    for (String node : nodes) {
      if (!node.matches("[A-Za-z0-9:][A-Za-z0-9.:-]*(,[A-Za-z0-9*:][A-Za-z0-9.:-]*)*")
          || node.matches("authority(-key)?(,.*)?")) {
        throw new ParameterException(
            spec.commandLine(),
            "HOST is '" + node + "', expected host names or IP addresses separated by commas");
      }
    }
    TestAuthority authority = TestAuthority.readOrCreate(outputDirectory);
    for (String node : nodes) {
      List<String> hosts = List.of(node.split(",", -1));
      authority.issueCertificate(hosts.getFirst(), hosts);
      spec.commandLine()
          .getOut()
          .printf("%s%n", outputDirectory.resolve(hosts.getFirst() + ".pem"))
          .flush();
    }
    return 0;
  }
}
