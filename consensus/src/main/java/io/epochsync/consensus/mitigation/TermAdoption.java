package io.epochsync.consensus.mitigation;

import io.epochsync.consensus.peer.PeerMessage;

/**
 * M3. In MicroRaft 0.9 a pre-vote never raises a term. If the replica with the longest log is two
 * or more terms behind another one, a connected majority elects nobody. Here every message carries
 * its sender's actual term, and the receiver adopts it before the library sees the message.
 *
 * <p>The restart guard depends on a consequence: no replica starts a term before a majority has
 * stored the previous one.
 */
public final class TermAdoption {
  private TermAdoption() {}

  /** Returns whether a replica in {@code localTerm} must move to the term of {@code message}. */
  public static boolean isRequired(PeerMessage.GroupMessage message, int localTerm) {
    return message.term() > localTerm;
  }
}
