package io.epochsync.protocol;

import java.util.List;

/**
 * An entry of a mutation's {@code after}: an own write that its author saw.
 *
 * @param version the version that acknowledged the write, or {@link #UNACKNOWLEDGED}
 * @param fields the mutation's fields whose value or absence on screen came from the write
 * @param deletions the mutation's records whose last deletion on screen came from the write
 */
public record Dependency(
    String key, long version, List<RecordField> fields, List<String> deletions) {
  public static final long UNACKNOWLEDGED = 0;

  /** Names one field of one record. */
  public record RecordField(String record, String field) {}

  public Dependency withVersion(long newVersion) {
    return new Dependency(key, newVersion, fields, deletions);
  }

  /** Returns about the encoded size. */
  public int estimateBytes() {
    return Long.BYTES + key.length() + estimateNameBytes(fields, deletions);
  }

  static int estimateNameBytes(List<RecordField> fields, List<String> records) {
    int byteCount = 0;
    for (RecordField name : fields) {
      byteCount += Long.BYTES + name.record.length() + name.field.length();
    }
    for (String record : records) {
      byteCount += Long.BYTES + record.length();
    }
    return byteCount;
  }
}
