package io.epochsync.protocol;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * One operation on one record. Fields in {@code set} are written, then {@code unset} is removed.
 */
public record Operation(Kind kind, String record, List<Field> set, List<String> unset) {
  /** The order of the constants is part of the binary format. */
  public enum Kind implements WireName {
    @Tag(0)
    CREATE,
    @Tag(1)
    UPDATE,
    @Tag(2)
    DELETE
  }

  public static Operation create(String record, Field... set) {
    return new Operation(Kind.CREATE, record, Arrays.asList(set), Collections.emptyList());
  }

  public static Operation update(String record, Field... set) {
    return new Operation(Kind.UPDATE, record, Arrays.asList(set), Collections.emptyList());
  }

  public static Operation delete(String record) {
    return new Operation(Kind.DELETE, record, Collections.emptyList(), Collections.emptyList());
  }
}
