package io.epochsync.client;

import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes a sequence of writes to one record by their keys. Its size does not grow with the
 * length of a chain in which each write depends on the one before.
 */
final class RecordWrites {
  /** The writes on which no later one depends. Every other write is a dependency of these. */
  final Set<String> heads = new LinkedHashSet<>();

  /** The last write of each field since the last deletion. */
  final Map<String, String> fieldSources = new HashMap<>();

  @Nullable String deletionSource;

  void addHead(Mutation mutation) {
    if (mutation.after() != null) {
      for (Dependency dependency : mutation.after()) {
        heads.remove(dependency.key());
      }
    }
    heads.add(mutation.key());
  }

  /** Makes {@code key} the source of what the current operation of {@code scanner} writes. */
  void addSources(String key, OperationScanner scanner) {
    if (scanner.getKind() == Operation.Kind.DELETE) {
      fieldSources.clear();
      deletionSource = key;
    } else {
      while (scanner.nextField()) {
        fieldSources.put(scanner.getFieldName(), key);
      }
    }
  }

  RecordWrites createCopy() {
    RecordWrites copy = new RecordWrites();
    copy.heads.addAll(heads);
    copy.fieldSources.putAll(fieldSources);
    copy.deletionSource = deletionSource;
    return copy;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordWrites writes
        && heads.equals(writes.heads)
        && fieldSources.equals(writes.fieldSources)
        && Objects.equals(deletionSource, writes.deletionSource);
  }

  @Override
  public int hashCode() {
    return heads.hashCode();
  }
}
