package io.epochsync.protocol;

import java.util.List;

/**
 * Where a mutation departs from conflicts by field.
 *
 * @param overwriteFields the fields that never conflict
 * @param wholeRecords the records in which an unseen change of any field is a conflict
 */
public record ConflictPolicies(
    List<Dependency.RecordField> overwriteFields, List<String> wholeRecords) {
  public static final ConflictPolicies NONE = new ConflictPolicies(List.of(), List.of());

  public boolean isEmpty() {
    return overwriteFields.isEmpty() && wholeRecords.isEmpty();
  }

  /** Returns about the encoded size. */
  public int estimateBytes() {
    return isEmpty() ? 0 : Dependency.estimateNameBytes(overwriteFields, wholeRecords);
  }
}
