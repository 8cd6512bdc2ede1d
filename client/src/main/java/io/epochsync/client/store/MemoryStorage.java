package io.epochsync.client.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Storage on the heap, for tests and simulations. Its rows survive {@link #close}, so a new client
 * on the same instance behaves like a restarted one.
 */
public final class MemoryStorage implements Storage {
  private final Map<String, TeamRow> teams = new LinkedHashMap<>();
  private final Map<Long, CopyRow> copies = new LinkedHashMap<>();
  private final Map<Long, List<byte[]>> segments = new LinkedHashMap<>();
  private final Map<PurgeRow, PurgeRow> purges = new LinkedHashMap<>();
  private final Map<Long, LocalWrite> writes = new LinkedHashMap<>();
  private final Deque<Runnable> undoLog = new ArrayDeque<>();
  private MetadataRow metadata = MetadataRow.INITIAL;
  private final Set<Marker> markers = EnumSet.noneOf(Marker.class);

  @Override
  public Contents load() {
    return new Contents(
        metadata,
        new ArrayList<>(teams.values()),
        new ArrayList<>(copies.values()),
        new ArrayList<>(purges.values()),
        new ArrayList<>(writes.values()));
  }

  @Override
  public void begin() {
    undoLog.clear();
  }

  @Override
  public void commit() {
    undoLog.clear();
  }

  @Override
  public void rollback() {
    while (!undoLog.isEmpty()) {
      undoLog.pop().run();
    }
  }

  @Override
  public void putMetadata(MetadataRow row) {
    MetadataRow previous = metadata;
    undoLog.push(() -> metadata = previous);
    metadata = row;
  }

  @Override
  public void putTeam(TeamRow row) {
    update(teams, row.team(), row);
  }

  @Override
  public void deleteTeam(String team) {
    update(teams, team, null);
  }

  @Override
  public void putCopy(CopyRow row) {
    update(copies, row.id(), row);
  }

  @Override
  public void deleteCopy(long copyId) {
    update(copies, copyId, null);
  }

  @Override
  public void appendSegment(long copyId, byte[] segment) {
    List<byte[]> extended = new ArrayList<>(readSegments(copyId));
    extended.add(segment);
    update(segments, copyId, extended);
  }

  @Override
  public List<byte[]> readSegments(long copyId) {
    return segments.getOrDefault(copyId, Collections.emptyList());
  }

  @Override
  public void deleteSegments(long copyId) {
    update(segments, copyId, null);
  }

  @Override
  public void putPurge(PurgeRow row) {
    update(purges, row, row);
  }

  @Override
  public void putWrite(LocalWrite write) {
    update(writes, write.sequence(), write);
  }

  @Override
  public void deleteWrite(long sequence) {
    update(writes, sequence, null);
  }

  @Override
  public void deleteAll() {
    putMetadata(MetadataRow.INITIAL);
    clearTable(teams);
    clearTable(copies);
    clearTable(segments);
    clearTable(purges);
    clearTable(writes);
  }

  @Override
  public boolean trySetMarker(Marker marker, boolean isSet) {
    if (isSet) {
      markers.add(marker);
    } else {
      markers.remove(marker);
    }
    return true;
  }

  @Override
  public boolean hasMarker(Marker marker) {
    return markers.contains(marker);
  }

  @Override
  public void requestErasure() {
    // There are no files to erase.
  }

  @Override
  public void completeErasure() {
    // There are no files to erase.
  }

  @Override
  public void close() {
    // The rows stay, like those of a database file.
  }

  private <K, V> void clearTable(Map<K, V> table) {
    new ArrayList<>(table.keySet()).forEach(key -> update(table, key, null));
  }

  private <K, V> void update(Map<K, V> table, K key, @Nullable V value) {
    V previous = setRow(table, key, value);
    undoLog.push(() -> setRow(table, key, previous));
  }

  private static <K, V> @Nullable V setRow(Map<K, V> table, K key, @Nullable V value) {
    return value == null ? table.remove(key) : table.put(key, value);
  }
}
