package io.epochsync.server.policy;

import com.fasterxml.jackson.databind.util.RawValue;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Guards;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.server.json.Documents;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One version of the write rules. Immutable. */
public final class WritePolicy {
  /** The policy of a node without {@code policy.file}. */
  public static final WritePolicy NONE = new WritePolicy(0, true, List.of(), "[]");

  private final long version;
  private final boolean isEnforced;

  /** The longest prefixes come first. */
  private final List<WriteRule> rules;

  private final String rulesJson;

  WritePolicy(long version, boolean isEnforced, List<WriteRule> rules, String rulesJson) {
    this.version = version;
    this.isEnforced = isEnforced;
    this.rules =
        rules.stream()
            .sorted(Comparator.comparingInt(rule -> -rule.recordPrefix().length()))
            .toList();
    this.rulesJson = rulesJson;
  }

  public long getVersion() {
    return version;
  }

  private String getMode() {
    return isEnforced ? "enforce" : "report";
  }

  @Override
  public String toString() {
    return "version %d in mode %s, with %d %s"
        .formatted(version, getMode(), rules.size(), rules.size() == 1 ? "rule" : "rules");
  }

  public boolean hasRules() {
    return !rules.isEmpty();
  }

  /** Returns {@code mutation} with the guards for an author who has {@code roles}. */
  public Mutation attachGuards(Mutation mutation, Set<String> roles) {
    Operations operations = mutation.operations();
    Set<Guard> guards = new LinkedHashSet<>();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      String record = scanner.getRecord();
      WriteRule rule = findRule(record);
      if (rule != null) {
        rule.visitGuards(record, operations.getBytes(), scanner, roles, guards::add);
        if (guards.size() > Limits.MAX_GUARDS_PER_MUTATION) {
          guards = Set.of(Guard.of(Guard.Kind.LIMIT, rule.name(), record));
          break;
        }
      }
    }
    return guards.isEmpty()
        ? mutation
        : mutation.withGuards(new Guards(List.copyOf(guards), isEnforced));
  }

  /** Returns the response of {@code GET /v1/policy} to a token with {@code roles}. */
  public byte[] encodeDocument(Set<String> roles) {
    return Documents.encode(
        Documents.createObject()
            .put("version", version)
            .put("mode", getMode())
            .putPOJO("tokenRoles", new TreeSet<>(roles))
            .putRawValue("rules", new RawValue(rulesJson)));
  }

  /** Returns whether {@code other} differs at most in its file's comments and layout. */
  boolean hasSameContent(WritePolicy other) {
    return version == other.version
        && isEnforced == other.isEnforced
        && rulesJson.equals(other.rulesJson);
  }

  private @Nullable WriteRule findRule(String record) {
    for (WriteRule rule : rules) {
      if (record.startsWith(rule.recordPrefix())) {
        return rule;
      }
    }
    return null;
  }
}
