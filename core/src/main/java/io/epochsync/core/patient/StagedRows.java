package io.epochsync.core.patient;

import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import java.util.List;
import java.util.stream.Stream;

/**
 * The pieces that a handoff has delivered for one content ID, until checkpoints have stored them.
 * Owned by the state thread.
 */
public final class StagedRows {
  private final long id;

  /** Each value is immutable. Cached images read it on any thread. */
  private volatile List<ContentRows.Piece> unstoredPieces = List.of();

  private boolean hasStoredPieces;

  public StagedRows(long id, boolean hasStoredPieces) {
    this.id = id;
    this.hasStoredPieces = hasStoredPieces;
  }

  public long getId() {
    return id;
  }

  /** Adds the pieces of {@code chunk} to the next checkpoint. */
  public void addChunk(ContentChunk chunk, ChangeTracker changes) {
    byte[] markerKey = createSnapshot().createPrefix();
    unstoredPieces = Stream.concat(unstoredPieces.stream(), chunk.pieces().stream()).toList();
    changes.addBufferedBytes(chunk.countBytes());
    Checkpoint checkpoint = changes.getNextCheckpoint();
    checkpoint.addStep(
        (_, batch) -> {
          chunk.pieces().forEach(piece -> batch.put(piece.createKey(id), piece.value()));
          if (chunk.index() == 0 && !chunk.isLast()) {
            batch.put(markerKey, new byte[0]);
          } else if (chunk.index() > 0 && chunk.isLast()) {
            batch.delete(markerKey);
          }
        });
    checkpoint.addCompletion(
        () -> {
          unstoredPieces =
              List.copyOf(unstoredPieces.subList(chunk.pieces().size(), unstoredPieces.size()));
          hasStoredPieces = true;
        });
  }

  /** Adds the deletion of every piece to {@code checkpoint}. */
  public void captureDeletion(Checkpoint checkpoint) {
    ContentRows.captureDeletion(id, checkpoint);
  }

  ContentRows createSnapshot() {
    return new ContentRows(id, unstoredPieces, hasStoredPieces, () -> unstoredPieces);
  }
}
