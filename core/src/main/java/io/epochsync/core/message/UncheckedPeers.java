package io.epochsync.core.message;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions with which this one has not compared its message sequences since its replicas
 * restarted. No leader sends them a message, so none can have applied more than its recorded
 * sequence unless this partition has lost entries. Owned by the state thread.
 */
public final class UncheckedPeers extends Persistent {
  private static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  private final ChangeTracker changes;
  private final BitSet peers = new BitSet();

  /** Omits the sequence 0, because a node has a pair for each replica and each partition. */
  private final Map<Integer, Long> sequencesByPeer = new TreeMap<>();

  private boolean hasLostMajority;

  private record Row(byte[] peers, List<OutboxPosition> positions, boolean hasLostMajority) {}

  public UncheckedPeers(ChangeTracker changes) {
    this.changes = changes;
  }

  public void load(Store store) {
    Table.UNCHECKED_PEERS.loadRows(
        store,
        ROW_CODEC,
        row -> {
          row.positions.forEach(this::addPosition);
          peers.or(BitSet.valueOf(row.peers));
          hasLostMajority = row.hasLostMajority;
        });
  }

  /** Returns the last sequence that {@code peer} can have received, or null if it is checked. */
  public @Nullable Long findSequence(int peer) {
    return peers.get(peer) ? sequencesByPeer.getOrDefault(peer, 0L) : null;
  }

  /** Returns whether a peer is unchecked since a majority of this partition's disks was lost. */
  public boolean hasLostMajority() {
    return hasLostMajority;
  }

  /** Returns the number of sequences that take memory. */
  int countStoredSequences() {
    return sequencesByPeer.size();
  }

  /** A peer that is unchecked already keeps its earlier position. */
  public void addPeers(List<OutboxPosition> positions, boolean followsMajorityLoss) {
    positions.forEach(this::addPosition);
    hasLostMajority |= followsMajorityLoss && !peers.isEmpty();
    changes.markDirty(this);
  }

  public void removePeers(List<Integer> checkedPeers) {
    checkedPeers.forEach(sequencesByPeer::remove);
    checkedPeers.forEach(peers::clear);
    hasLostMajority &= !peers.isEmpty();
    changes.markDirty(this);
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    List<OutboxPosition> positions =
        sequencesByPeer.entrySet().stream()
            .map(entry -> new OutboxPosition(entry.getKey(), entry.getValue()))
            .toList();
    checkpoint.putRow(
        Table.UNCHECKED_PEERS.getPrefix(),
        ROW_CODEC,
        new Row(peers.toByteArray(), positions, hasLostMajority));
  }

  private void addPosition(OutboxPosition position) {
    if (!peers.get(position.destination()) && position.sequence() > 0) {
      sequencesByPeer.put(position.destination(), position.sequence());
    }
    peers.set(position.destination());
  }
}
