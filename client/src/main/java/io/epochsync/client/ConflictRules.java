package io.epochsync.client;

import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency.RecordField;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.OperationScanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * An application's conflict policies. Each names records by a prefix of their IDs. All other fields
 * conflict if a colleague has changed that field. Immutable.
 */
public final class ConflictRules {
  public static final ConflictRules NONE =
      new ConflictRules(Collections.emptyList(), Collections.emptyList());

  private final List<String> wholeRecordPrefixes;

  /** Each {@code record} is a prefix. */
  private final List<RecordField> overwriteFields;

  private ConflictRules(List<String> wholeRecordPrefixes, List<RecordField> overwriteFields) {
    this.wholeRecordPrefixes = wholeRecordPrefixes;
    this.overwriteFields = overwriteFields;
  }

  /** Makes any unseen change of a record whose ID starts with {@code recordPrefix} a conflict. */
  public ConflictRules withWholeRecords(String recordPrefix) {
    List<String> prefixes = new ArrayList<>(wholeRecordPrefixes);
    prefixes.add(Objects.requireNonNull(recordPrefix, "recordPrefix"));
    return new ConflictRules(prefixes, overwriteFields);
  }

  /** Lets the write that reaches the server last set {@code field}, without a conflict. */
  public ConflictRules withOverwriteField(String recordPrefix, String field) {
    List<RecordField> fields = new ArrayList<>(overwriteFields);
    fields.add(
        new RecordField(
            Objects.requireNonNull(recordPrefix, "recordPrefix"),
            Objects.requireNonNull(field, "field")));
    return new ConflictRules(wholeRecordPrefixes, fields);
  }

  boolean isWholeRecord(String record) {
    return wholeRecordPrefixes.stream().anyMatch(record::startsWith);
  }

  /** Returns {@code mutation} with the policies of its records and fields. */
  Mutation addPolicies(Mutation mutation) {
    if (wholeRecordPrefixes.isEmpty() && overwriteFields.isEmpty()) {
      return mutation;
    }
    Set<RecordField> fields = new LinkedHashSet<>();
    Set<String> records = new LinkedHashSet<>();
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      String record = scanner.getRecord();
      if (isWholeRecord(record)) {
        records.add(record);
      }
      while (scanner.nextField()) {
        String field = scanner.getFieldName();
        if (overwriteFields.stream()
            .anyMatch(rule -> record.startsWith(rule.record()) && field.equals(rule.field()))) {
          fields.add(new RecordField(record, field));
        }
      }
    }
    return mutation.withPolicies(
        new ConflictPolicies(new ArrayList<>(fields), new ArrayList<>(records)));
  }
}
