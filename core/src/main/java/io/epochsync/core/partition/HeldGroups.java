package io.epochsync.core.partition;

import io.epochsync.core.model.Author;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.HomeLedger;
import io.epochsync.core.patient.PatientImage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/** The dependencies among the held writes of one patient, until its ledger changes. */
public final class HeldGroups {
  private static final Comparator<HeldMutation> ARRIVAL_ORDER =
      Comparator.comparing(HeldMutation::write, HeldWrite.ARRIVAL_ORDER);

  private final HomeLedger ledger;
  private final Map<String, Basis> derivedBases = new HashMap<>();
  private final Map<String, List<String>> dependents = new HashMap<>();

  private record Scope(Author author, String record) {}

  /** It can miss. */
  public HeldGroups(PatientImage image) {
    resolveWholeRecords(image);
    ledger = image.getLedger();
    Collection<HeldMutation> writes = ledger.getHeldMutations();
    Map<Scope, String> lastKeys = new HashMap<>();
    writes.stream()
        .filter(held -> held.basis() == null)
        .sorted(ARRIVAL_ORDER)
        .forEach(held -> derivedBases.put(held.write().key(), deriveBasis(held, lastKeys)));

    for (HeldMutation held : writes) {
      if (held.discard() == null) {
        String key = held.write().key();

        for (String dependency : listUnapplied(getBasis(held))) {
          if (isUndecided(dependency)) {
            dependents.computeIfAbsent(dependency, _ -> new ArrayList<>()).add(key);
          }
        }
      }
    }
  }

  private Basis getBasis(HeldMutation held) {
    Basis derived = derivedBases.get(held.write().key());
    return Objects.requireNonNull(derived == null ? held.basis() : derived);
  }

  /** Returns {@code held} with what its stored basis lacks. */
  private HeldMutation completeBasis(HeldMutation held) {
    Basis derived = derivedBases.get(held.write().key());
    return derived == null ? held : held.withBasis(derived);
  }

  /**
   * Returns the groups of those {@code keys} that are held, in order of arrival, except that a
   * write follows its dependencies. Writes that depend on a cycle come last.
   */
  public List<HeldMutation> listGroups(List<String> keys) {
    Map<String, Integer> blockerCounts = new HashMap<>();
    SequencedSet<String> unvisited = new LinkedHashSet<>(keys);
    Queue<HeldMutation> ready = new PriorityQueue<>(ARRIVAL_ORDER);
    while (!unvisited.isEmpty()) {
      String key = unvisited.removeFirst();
      if (isUndecided(key) && !blockerCounts.containsKey(key)) {
        List<String> blockers =
            listUnapplied(getBasis(getWrite(key))).stream().filter(this::isUndecided).toList();
        blockerCounts.put(key, blockers.size());
        unvisited.addAll(blockers);
        unvisited.addAll(dependents.getOrDefault(key, List.of()));
        if (blockers.isEmpty()) {
          ready.add(getWrite(key));
        }
      }
    }
    List<HeldMutation> ordered = new ArrayList<>();
    while (!ready.isEmpty()) {
      ordered.add(ready.remove());
      String key = ordered.getLast().write().key();
      blockerCounts.remove(key);
      for (String dependent : dependents.getOrDefault(key, List.of())) {
        if (blockerCounts.merge(dependent, -1, Integer::sum) == 0) {
          ready.add(getWrite(dependent));
        }
      }
    }
    blockerCounts.keySet().stream().map(this::getWrite).sorted(ARRIVAL_ORDER).forEach(ordered::add);
    ordered.replaceAll(this::completeBasis);
    return ordered;
  }

  /** A hash without a record needs no ID, because that record has never changed. */
  private void resolveWholeRecords(PatientImage image) {
    Set<Long> idHashes = new HashSet<>();
    List<HeldMutation> writes = new ArrayList<>();
    for (HeldMutation held : image.getLedger().getHeldMutations()) {
      List<Long> unnamed = image.listUnnamedWholeRecords(held);
      if (!unnamed.isEmpty()) {
        idHashes.addAll(unnamed);
        writes.add(held);
      }
    }
    Map<Long, String> ids = writes.isEmpty() ? Map.of() : image.findRecordIds(idHashes);
    for (HeldMutation held : writes) {
      List<String> records =
          image.listUnnamedWholeRecords(held).stream()
              .map(ids::get)
              .filter(Objects::nonNull)
              .toList();
      derivedBases.put(held.write().key(), getBasis(held).addWholeRecords(records));
    }
  }

  private boolean isUndecided(String key) {
    HeldMutation held = ledger.findHeldMutation(key);
    return held != null && held.discard() == null;
  }

  private HeldMutation getWrite(String key) {
    return Objects.requireNonNull(ledger.findHeldMutation(key));
  }

  private static List<String> listUnapplied(Basis basis) {
    if (basis.sources().isEmpty()) {
      return List.of();
    }
    return basis.sources().stream()
        .filter(source -> source.version() == Basis.Source.NOT_APPLIED)
        .map(Basis.Source::key)
        .toList();
  }

  /** A write from before feature level 3 depends on its device's previous ones to its records. */
  private static Basis deriveBasis(HeldMutation held, Map<Scope, String> lastKeys) {
    Set<String> keys = new TreeSet<>();
    for (String record : new HashSet<>(held.operations().listRecords())) {
      String previous = lastKeys.put(new Scope(held.write().author(), record), held.write().key());
      if (previous != null && !held.write().author().isAdministrator()) {
        keys.add(previous);
      }
    }
    return new Basis(
        keys.stream()
            .map(key -> new Basis.Source(key, Basis.Source.NOT_APPLIED, List.of()))
            .toList(),
        false,
        false,
        Basis.Policies.NONE);
  }
}
