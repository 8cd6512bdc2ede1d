package io.epochsync.client.wire;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The write rules of a server, for building forms. The client itself checks none of them.
 *
 * @param version 0 if the server has no policy
 * @param mode {@code enforce}, or {@code report} if violations are only counted
 * @param tokenRoles the roles that the server has found in this client's token
 */
public record WritePolicy(long version, String mode, List<String> tokenRoles, List<Rule> rules) {
  /**
   * The rule of the records whose IDs start with {@code recordPrefix}.
   *
   * @param roles by {@code create}, {@code update} and {@code delete}. An absent action needs no
   *     role.
   * @param fields the text of each field's JSON Schema
   */
  public record Rule(
      String name,
      String recordPrefix,
      Map<String, List<String>> roles,
      Map<String, String> fields,
      @Nullable Lock lockedWhen) {}

  /** A record is locked while its {@code field} has the value with the JSON text {@code json}. */
  public record Lock(String field, String json) {}

  /** Returns the rule with the longest prefix of {@code record}, or null if it is unrestricted. */
  public @Nullable Rule findRule(String record) {
    Rule found = null;
    for (Rule rule : rules) {
      if (record.startsWith(rule.recordPrefix)
          && (found == null || rule.recordPrefix.length() > found.recordPrefix.length())) {
        found = rule;
      }
    }
    return found;
  }
}
