package io.epochsync.bench.fault;

import static io.epochsync.bench.fault.ClusterCaller.drawElement;
import static io.epochsync.bench.fault.ClusterCaller.drawInt;
import static java.util.Objects.requireNonNull;

import io.epochsync.bench.fault.HistoryEntry.ClientSync;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.HistoryEntry.ShownPatient;
import io.epochsync.bench.fault.HistoryEntry.WriteBase;
import io.epochsync.bench.fault.TabletClient.QueuedWrite;
import io.epochsync.bench.fault.TabletClient.SyncResult;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Writes and syncs through a client library, and records what it shows. Owned by one thread. */
final class ClientLoad {
  private final ClusterCaller caller;
  private final Device device;
  private final TabletClient client;
  private List<ShownPatient> shownPatients = List.of();

  ClientLoad(ClusterCaller caller, Device device, TabletClient client) {
    this.caller = caller;
    this.device = device;
    this.client = client;
  }

  /** Half of the writes are checked for conflicts, which any other write to the patient causes. */
  void writeAndSync() {
    if (shownPatients.isEmpty()) {
      syncClient();
      return;
    }
    String patient = drawElement(shownPatients).patient();
    String marker = UUID.randomUUID().toString();
    boolean holdOnConflict = drawInt(2) == 0;
    long start = caller.getMicros();
    QueuedWrite queued =
        client.writeChart(patient, Map.of(KeyedWrite.KEY_FIELD, marker), holdOnConflict);
    RecordEdit edit =
        new RecordEdit(
            KeyedWrite.CHART, false, Map.of(KeyedWrite.KEY_FIELD, '"' + marker + '"'), List.of());
    KeyedWrite write = new KeyedWrite(queued.key(), patient, List.of(edit), List.of());
    // Stands for the library's failed attempts, which are not visible here.
    recordAttempt(start, write, Outcome.UNKNOWN);
    if (holdOnConflict) {
      caller.recordEntry(new WriteBase(queued.key(), queued.baseVersion()));
    }
    Outcome outcome = syncClient().outcome();
    recordAttempt(
        start, write, requireNonNull(outcome, () -> device + " synced without pushing " + write));
  }

  SyncResult syncClient() {
    while (true) {
      caller.checkDeadline("the sync of " + device.id());
      long start = caller.getMicros();
      SyncResult result = client.runSync();
      if (result != null) {
        shownPatients = result.patients();
        caller.recordEntry(new ClientSync(start, caller.getMicros(), device, shownPatients));
        return result;
      }
    }
  }

  private void recordAttempt(long start, KeyedWrite write, Outcome outcome) {
    caller.recordEntry(
        new PushAttempt(start, caller.getMicros(), "", device, List.of(write), List.of(outcome)));
  }
}
