package io.epochsync.cluster.api;

import io.epochsync.core.partition.HeldReview;
import io.epochsync.protocol.Operations;
import java.util.List;

/** Content that leaves a node only through the send gate. */
public sealed interface GatedResponse {
  /**
   * One page of a pull.
   *
   * @param isLast whether the response ends after this page
   */
  record Frames(List<PageFrame> frames, boolean isLast, PageClass pageClass)
      implements GatedResponse {
    public Frames(List<PageFrame> frames, boolean isLast) {
      this(frames, isLast, PageClass.LIVE);
    }
  }

  /**
   * A patient as an administrator reads it.
   *
   * @param records one {@code CREATE} operation for each record, in at least one chunk
   */
  record Patient(
      String patient,
      List<String> teams,
      long assignmentEpoch,
      long version,
      List<Operations> records)
      implements GatedResponse {}

  /** A response that is encoded already. */
  record Document(String mediaType, byte[] body) implements GatedResponse {}

  /**
   * A held or discarded mutation as an administrator reads it.
   *
   * @param history identifies the versions of {@code review} across restores
   */
  record HeldWrite(HeldWriteService.HeldSummary summary, HeldReview review, String history)
      implements GatedResponse {}
}
