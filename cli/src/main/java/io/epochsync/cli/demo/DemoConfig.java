package io.epochsync.cli.demo;

import java.util.List;

/**
 * What the page reads from {@code config.json}.
 *
 * @param runId differs between runs, so that the page does not reuse another cluster's databases
 */
record DemoConfig(
    String runId,
    List<String> baseUrls,
    String adminToken,
    List<Tablet> tablets,
    List<String> patients) {
  record Tablet(String team, String user, String token) {}
}
