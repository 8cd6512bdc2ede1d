package io.epochsync.core.partition;

import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The handoffs whose content the partition's leader must send. Owned by the state thread. */
public final class OutgoingHandoffs {
  private final Partition partition;
  private final Map<Long, Handoff> handoffs = new TreeMap<>();

  OutgoingHandoffs(Partition partition) {
    this.partition = partition;
  }

  public List<Handoff> listHandoffs() {
    return List.copyOf(handoffs.values());
  }

  /** Returns the copy that handoff {@code id} sends, or null if it has ended. It can miss. */
  public @Nullable PatientCopy findSourceCopy(long id) {
    Handoff handoff = handoffs.get(id);
    return handoff == null
        ? null
        : Objects.requireNonNullElseGet(
            handoff.findEvictedCopy(), () -> getHome(handoff.getPlan()));
  }

  public boolean containsHandoff(long id) {
    return handoffs.containsKey(id);
  }

  /** Returns the teams that keep an evicted copy of {@code patient} for a handoff. */
  List<String> listFormerHomes(String patient) {
    return handoffs.values().stream()
        .map(Handoff::getPlan)
        .filter(plan -> plan.finalRole() == null && plan.patient().equals(patient))
        .map(Handoff.Plan::home)
        .toList();
  }

  void load(Store store) {
    Table.HANDOFF.loadRows(
        store,
        Handoff.ROW_CODEC,
        row -> handoffs.put(row.plan().id(), row.toHandoff(partition.storage)));
  }

  void addHandoff(Handoff.Plan plan, PatientCopy home) {
    Handoff handoff = new Handoff(plan, plan.finalRole() == null ? home : null, partition.storage);
    handoffs.put(plan.id(), handoff);
    partition.changes.markDirty(handoff);
    partition.listener.onHandoffStarted(handoff);
  }

  /** Returns the plan of handoff {@code id}, or null if it has ended already. */
  Handoff.@Nullable Plan removeHandoff(long id) {
    Handoff handoff = handoffs.remove(id);
    if (handoff == null) {
      return null;
    }
    handoff.deleteRows();
    return handoff.getPlan();
  }

  private PatientCopy getHome(Handoff.Plan plan) {
    return Objects.requireNonNull(partition.findCopy(plan.home(), plan.patient()));
  }
}
