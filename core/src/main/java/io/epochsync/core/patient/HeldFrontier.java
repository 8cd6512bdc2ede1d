package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Operations;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * For each device and record, the held writes on which no other of them depends. A mutation without
 * {@code after} depends on these, and through them on the others. Not thread-safe.
 */
final class HeldFrontier {
  private final Map<Scope, Set<String>> keysByScope = new HashMap<>();

  private record Scope(Author author, String record) {}

  HeldFrontier(Collection<HeldMutation> writes) {
    addWrites(writes.stream().filter(held -> held.discard() == null).toList());
  }

  /** Adds {@code writes}, which can be in any order. */
  void addWrites(List<HeldMutation> writes) {
    for (HeldMutation held : writes) {
      listKeySets(held).forEach(keys -> keys.add(held.write().key()));
    }
    for (HeldMutation held : writes) {
      Basis basis = held.basis();
      // Only stated dependencies can form a cycle, which would leave no write in the frontier.
      if (basis != null && !basis.isStated()) {
        for (Set<String> keys : listKeySets(held)) {
          basis.listDependencies().forEach(source -> keys.remove(source.key()));
        }
      }
    }
  }

  Set<String> findKeys(Author author, Operations operations) {
    Set<String> keys = new TreeSet<>();
    for (String record : operations.listRecords()) {
      keys.addAll(keysByScope.getOrDefault(new Scope(author, record), Set.of()));
    }
    return keys;
  }

  private List<Set<String>> listKeySets(HeldMutation held) {
    return held.operations().listRecords().stream()
        .distinct()
        .map(
            record ->
                keysByScope.computeIfAbsent(
                    new Scope(held.write().author(), record), _ -> new HashSet<>()))
        .toList();
  }
}
