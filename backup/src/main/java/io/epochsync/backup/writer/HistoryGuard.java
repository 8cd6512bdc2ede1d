package io.epochsync.backup.writer;

import java.util.BitSet;

/**
 * Decides whether the pages that a backup has read are all of one history. After an undeclared
 * restore from copies of disks, a stream whose cursor precedes the copy continues in the new
 * history, while another has archived the lost one. Not thread-safe.
 *
 * <p>A restore ends every leader's term, so a page from a new term starts a <em>check</em>. Only
 * requests that start after it count. It ends when every stream has accepted its cursor and the
 * manifest is read, or when one stream answers in a term that is archived, so that an unavailable
 * partition does not block it.
 */
final class HistoryGuard {
  private final long[] terms;

  /** The bit after those of the streams stands for the manifest. */
  private final BitSet unconfirmedStreams = new BitSet();

  private long[] archivedTerms;
  private int checkNumber;

  /**
   * A declared loss of nodes shortens only some logs. One can have happened during a pause, until
   * the manifest shows otherwise.
   */
  private boolean requiresEveryStream;

  /** Whether a stream has answered in an archived term during this check. */
  private boolean hasArchivedTerm;

  private boolean hasChangedTerm;

  /** {@code terms} has the timeline ID of each stream's archived cursor. */
  HistoryGuard(long[] terms, boolean isResumed) {
    this.terms = terms;
    archivedTerms = terms.clone();
    requiresEveryStream = isResumed;
    if (isResumed) {
      startCheck();
    }
  }

  /** Returns the {@code requestCheckNumber} of a request that starts now. */
  int getCheckNumber() {
    return checkNumber;
  }

  boolean isConfirmed() {
    return unconfirmedStreams.isEmpty();
  }

  /** During a check each stream is read once, which bounds the pages that wait for it. */
  boolean mayRead(int stream) {
    return isConfirmed() || unconfirmedStreams.get(stream);
  }

  /** Returns whether no term is known to have lasted since the last segment. */
  boolean mayHaveRestarted() {
    return hasChangedTerm;
  }

  /** Records whether a node was declared lost since the previous manifest of the backup. */
  void recordLoss(boolean hasLostNode) {
    if (hasLostNode) {
      requiresEveryStream = true;
      startCheck();
    } else {
      requiresEveryStream = false;
      finishCheckIfPermitted();
    }
  }

  void recordManifest(boolean isChanged, int requestCheckNumber) {
    if (isChanged && isConfirmed()) {
      startCheck();
    } else if (requestCheckNumber == checkNumber) {
      unconfirmedStreams.clear(terms.length);
    }
  }

  void recordPage(int stream, long term, int requestCheckNumber) {
    if (term != terms[stream]) {
      terms[stream] = term;
      hasChangedTerm = true;
      startCheck();
    } else if (requestCheckNumber == checkNumber) {
      unconfirmedStreams.clear(stream);
      if (term == archivedTerms[stream]) {
        hasChangedTerm = false;
        hasArchivedTerm = true;
        finishCheckIfPermitted();
      }
    }
  }

  /** Records that every page so far is archived. */
  void recordSegment() {
    archivedTerms = terms.clone();
    requiresEveryStream = false;
    hasChangedTerm = false;
  }

  private void finishCheckIfPermitted() {
    if (hasArchivedTerm && !requiresEveryStream) {
      unconfirmedStreams.clear();
    }
  }

  private void startCheck() {
    hasArchivedTerm = false;
    checkNumber++;
    unconfirmedStreams.set(0, terms.length + 1);
  }
}
