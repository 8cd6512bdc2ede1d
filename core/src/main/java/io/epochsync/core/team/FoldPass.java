package io.epochsync.core.team;

import io.epochsync.core.patient.HandoffContent;
import io.epochsync.core.patient.PatientCopy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Folds the changed patients of one team, a few in each checkpoint, so that resyncs can send their
 * images as they are stored. It changes no replicated state, so each replica runs it at its own
 * pace, or not at all. Owned by the state thread.
 */
public final class FoldPass {
  private static final int MAX_STEP_COPIES = 512;

  /** With their journals, the folds of a step fit the atomic batch of a checkpoint. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private final Team team;
  private final long offset;
  private String lastPatient = "";
  private long copyCount;
  private long recordBytes;

  /** Consecutive copies of the roster. */
  public record Step(List<PatientCopy> copies, boolean isLast) {}

  FoldPass(Team team, long offset) {
    this.team = team;
    this.offset = offset;
  }

  /** Returns the next step. It changes nothing, and can miss. */
  public Step planStep() {
    List<PatientCopy> copies = new ArrayList<>();
    Iterator<PatientCopy> roster = team.streamCopiesAfter(lastPatient).iterator();
    long byteCount = 0;
    while (copies.size() < MAX_STEP_COPIES && byteCount < MAX_STEP_BYTES && roster.hasNext()) {
      copies.add(roster.next());
      byteCount += needsFold(copies.getLast()) ? HandoffContent.estimateBytes(copies.getLast()) : 0;
    }
    return new Step(copies, !roster.hasNext());
  }

  /**
   * Makes the next checkpoint fold the changed copies of {@code step}, which the current task has
   * planned. Returns their number.
   */
  public int requestFolds(Step step) {
    int foldCount = 0;
    for (PatientCopy copy : step.copies) {
      lastPatient = copy.getPatient();
      copyCount++;
      recordBytes += copy.isSmall() ? copy.getRecordBytesBound() : 0;
      if (needsFold(copy)) {
        copy.requestFold();
        foldCount++;
      }
    }
    if (step.isLast) {
      team.finishFoldPass(new ScanOffsets.Folded(offset, recordBytes / Math.max(1, copyCount)));
    }
    return foldCount;
  }

  private boolean needsFold(PatientCopy copy) {
    return copy.isSmall() && copy.getImageEndOffset() < offset;
  }
}
