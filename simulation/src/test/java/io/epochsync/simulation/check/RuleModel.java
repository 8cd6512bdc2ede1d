package io.epochsync.simulation.check;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.Operation;
import io.epochsync.server.policy.PolicyFile;
import io.epochsync.server.policy.WritePolicy;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules of {@code write-policy.yaml}, which it evaluates without guards. */
public final class RuleModel {
  private static final WritePolicy POLICY =
      new PolicyFile(
              Path.of(URI.create(RuleModel.class.getResource("/write-policy.yaml").toString())))
          .getPolicy();

  private boolean isEnabled;

  /** Call it before the first push. */
  public void enablePolicy() {
    isEnabled = true;
  }

  /** Returns {@code mutations} as the HTTP server passes them to the cluster. */
  public List<Mutation> attachGuards(Author author, List<Mutation> mutations) {
    Set<String> roles = isNurse(author) ? Set.of("nurse") : Set.of();
    return isExempt(author)
        ? mutations
        : mutations.stream().map(mutation -> POLICY.attachGuards(mutation, roles)).toList();
  }

  /**
   * Returns the violations of {@code operation}, each with the version that has locked its record
   * or 0.
   */
  Map<Conflict, Long> findViolations(Author author, Operation operation, RecordModel state) {
    String record = operation.record();
    Map<Conflict, Long> violations = new LinkedHashMap<>();
    if (isExempt(author) || !record.startsWith("visit")) {
      return violations;
    }
    String rule = record.startsWith("visit1") ? "visit1" : "visit";
    String action =
        operation.kind() == Operation.Kind.DELETE ? "delete" : state.isLive() ? "update" : "create";
    boolean isPermitted =
        switch (rule + " " + action) {
          case "visit create", "visit1 update" -> true;
          case "visit1 delete" -> false;
          default -> isNurse(author);
        };
    if (!isPermitted) {
      violations.put(new Conflict(record, null, rule, "roles." + action), 0L);
    }
    if (rule.equals("visit1")) {
      operation.set().stream()
          .filter(
              field ->
                  field.name().equals("field2")
                      || (field.name().equals("field1") && field.json().length - 2 > 100))
          .forEach(field -> violations.put(new Conflict(record, field.name(), rule, "fields"), 0L));
    } else if (Field.of("flag", "false").equals(state.getField("flag"))) {
      long version =
          state.revisions().stream()
              .filter(revision -> RecordModel.listFields(revision.operation()).containsKey("flag"))
              .findFirst()
              .orElseThrow()
              .version();
      violations.put(new Conflict(record, "flag", rule, "lockedWhen"), version);
    }
    return violations;
  }

  private boolean isExempt(Author author) {
    return !isEnabled || author.isAdministrator();
  }

  private static boolean isNurse(Author author) {
    return author.user().hashCode() % 3 != 0;
  }
}
