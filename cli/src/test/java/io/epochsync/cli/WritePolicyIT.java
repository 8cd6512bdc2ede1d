package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.SyncClient;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.wire.WritePolicy;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The policy of docs/applications/write-rules.md, through the Java client and the command line. */
@Timeout(180)
final class WritePolicyIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Test
  void authorAndReviewerLearnTheViolatedRule(@TempDir Path directory) throws Exception {
    Path policyFile =
        Files.writeString(
            directory.resolve("policy.yaml"),
            ManualTest.findAll(
                    "(?s)```yaml\n(.*?)```",
                    Files.readString(Path.of("../docs/applications/write-rules.md")))
                .getFirst());
    LocalClusterOptions options =
        LocalClusterOptions.of(directory, 1, 2, LocalClusterOptions.findFreeBasePort(1))
            .withJvmOptions(List.of("-Xmx512m"))
            .withConfigOverrides(Map.of("policy", LocalCluster.createPolicyConfig(policyFile)));
    try (LocalCluster cluster = LocalCluster.start(options);
        SyncClient client = openClient(cluster, directory.resolve("tablet.db"))) {
      AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
      admin.runSuccessfully("team create north");
      admin.runSuccessfully("team grant north ann");
      admin.runSuccessfully("patient assign p1 north");
      client.sync(TIMEOUT).join();

      WritePolicy policy = client.fetchWritePolicy(TIMEOUT).join();
      String key =
          client.write(
              Edit.of("p1", Operation.create("visit-1", Edit.createTextField("pulse", "banana"))));
      client.sync(TIMEOUT).join();

      WritePolicy.Rule rule =
          new WritePolicy.Rule(
              "visit-",
              "visit-",
              Map.of(
                  "create",
                  List.of("nurse", "aide"),
                  "update",
                  List.of("nurse"),
                  "delete",
                  List.of()),
              Map.of("pulse", "{\"type\":\"integer\",\"minimum\":0}", "weightLb", "false"),
              new WritePolicy.Lock("status", "\"signed\""));
      assertThat(policy).isEqualTo(new WritePolicy(7, "enforce", List.of("aide"), List.of(rule)));
      assertThat(policy.findRule("visit-1")).isEqualTo(rule);
      assertThat(policy.findRule("chart")).isNull();
      assertThat(client.listHeldWrites("p1").getFirst().result().reason())
          .isEqualTo(MutationResult.Reason.RULE_VIOLATION);
      assertThat(client.fetchAwaitingWrites("p1", TIMEOUT).join().getFirst().conflicts())
          .containsExactly(new MutationResult.Conflict("visit-1", "pulse", "visit-", "fields"));
      assertThat(admin.runSuccessfully("held show p1", key))
          .containsPattern("RULE +CHECK")
          .containsPattern("pulse +visit- +fields")
          .contains("--overwrite 0");
      assertThat(admin.runUnsuccessfully("held release p1", key))
          .contains("violates fields of rule visit-");
      admin.runSuccessfully("held release p1 --overwrite 0", key);
      assertThat(admin.runSuccessfully("patient show p1")).contains("banana");
    }
  }

  private static SyncClient openClient(LocalCluster cluster, Path file) {
    String token =
        cluster
            .getSecret()
            .createDeviceToken(
                "ann", "tablet", List.of("aide"), Instant.now().plus(Duration.ofHours(1)));
    return SyncClient.open(
        ClientConfig.of(cluster.getClientUrls(), () -> token), SqliteStorage.open(file));
  }
}
