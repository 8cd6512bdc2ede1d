package io.epochsync.cli.demo;

import java.util.List;

/**
 * What the page reads from {@code config.json}.
 *
 * @param runId differs between runs, so that the page does not reuse another cluster's databases
 * @param patients those that the page's administrator can reassign and purge
 */
record DemoConfig(
    String runId,
    List<String> baseUrls,
    String adminToken,
    List<Tablet> tablets,
    Schedule schedule,
    List<String> patients) {
  record Tablet(String team, String user, String token) {}

  /** The patients of both teams that have a visit on {@code route} on {@code date}. */
  record Schedule(int route, String date, List<String> patients) {}
}
