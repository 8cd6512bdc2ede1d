package io.epochsync.core.page;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.OutdatedImageException;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordSet;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The content of one page, decided on the state thread and built from shared parts.
 *
 * @param chunk a part of a large state that ends the page, in which case {@code cursor} is the
 *     cursor after the state's last chunk
 * @param changeCount the number of feed offsets that the page covers
 * @param estimatedBytes the size of the page in its encoding
 * @param isResync whether the page belongs to a scan of the team
 */
public record PagePlan(
    List<Part> parts,
    @Nullable StateChunk chunk,
    Cursor cursor,
    boolean hasMore,
    PageScope scope,
    long changeCount,
    long estimatedBytes,
    boolean isResync) {
  /** One frame of a page. */
  public sealed interface Part {}

  /** Removals, resyncs or a priority event. */
  public record Notices(List<Event> events) implements Part {}

  /** A few changes, which each reader gets uncompressed. */
  public record Rows(Supplier<ChangeRows> rows) implements Part {
    public Frame createFrame() {
      ChangeRows range = rows.get();
      return new Frame(Frame.Type.CHANGES, range.firstOffset(), range.encodePayload());
    }
  }

  /** A frame whose payload readers share. */
  public record SharedFrame(Frame.Type type, long fromOffset, SharedBuild<Payload> payload)
      implements Part {}

  /**
   * The next chunk of a state that may be larger than a page.
   *
   * @param unfinishedCursor the cursor, without its partial state, if more chunks follow
   */
  public record StateChunk(
      PatientCopy.Admission admission,
      SharedBuild<PatientImage> image,
      Cursor.@Nullable PartialState previous,
      long maxRawBytes,
      Cursor unfinishedCursor) {
    /** The frame of a chunk, and the cursor after it unless it is the last one. */
    public record Result(Frame frame, @Nullable Cursor unfinishedCursor) {}

    /**
     * Extracts the chunk from the built {@link #image}, on any thread that may read the store.
     * Returns null if a checkpoint has replaced a page of the image.
     */
    public @Nullable Result extractChunk(SharedBuild.Stamped<PatientImage> built) {
      PatientImage source = built.value();
      RecordSet.Chunk records;
      try {
        records =
            source
                .getRecords()
                .encodeChunk(previous == null ? "" : previous.afterRecord(), maxRawBytes);
      } catch (OutdatedImageException e) {
        return null;
      }
      long version = previous == null ? source.getVersion() : previous.version();
      String resumeAfter = records.resumeAfter();
      Frame frame =
          FrameCodec.encodeState(
              new Event.State(
                  admission.patient(),
                  version,
                  previous == null,
                  resumeAfter == null,
                  source.getVersion(),
                  records.records()));
      return new Result(
          frame,
          resumeAfter == null
              ? null
              : unfinishedCursor.withPartialState(
                  new Cursor.PartialState(
                      admission.patient(),
                      admission.epoch(),
                      version,
                      resumeAfter,
                      source.getVersion())));
    }
  }

  public boolean endsWithPriorityEvent() {
    return !parts.isEmpty()
        && parts.getLast() instanceof Notices notices
        && notices.events().getLast() instanceof Event.Priority;
  }

  public boolean isEmpty() {
    return parts.isEmpty() && chunk == null;
  }
}
