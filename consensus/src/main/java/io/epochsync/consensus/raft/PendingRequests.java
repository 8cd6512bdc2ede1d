package io.epochsync.consensus.raft;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Failures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The proposals and reads that wait for one term's leader, each in the order of arrival. */
final class PendingRequests {
  private static final int MAX_PROPOSAL_BYTES = 32 << 20;
  private static final int MAX_READS = 1 << 16;

  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final Deque<Read> reads = new ArrayDeque<>();
  private long proposalBytes;

  private record Proposal(
      long index, int bytes, long startMillis, CompletableFuture<Object> future) {}

  private record Read(
      long sequence, long index, long startMillis, CompletableFuture<Void> future) {}

  boolean hasProposals() {
    return !proposals.isEmpty();
  }

  boolean hasReads() {
    return !reads.isEmpty();
  }

  boolean hasProposalCapacity() {
    return proposalBytes < MAX_PROPOSAL_BYTES;
  }

  CompletableFuture<Object> addProposal(long index, int bytes, long nowMillis) {
    CompletableFuture<Object> future = new CompletableFuture<>();
    proposals.add(new Proposal(index, bytes, nowMillis, future));
    proposalBytes += bytes;
    return future;
  }

  /** Adds a read that needs heartbeat {@code sequence} confirmed and {@code index} applied. */
  CompletableFuture<Void> addRead(long sequence, long index, long nowMillis) {
    if (reads.size() >= MAX_READS) {
      return Failures.createUnavailable(MAX_READS + " reads already wait for the leader");
    }
    CompletableFuture<Void> future = new CompletableFuture<>();
    reads.add(new Read(sequence, index, nowMillis, future));
    return future;
  }

  void completeProposal(long index, Object result) {
    if (hasProposals() && proposals.element().index() == index) {
      removeProposal().complete(result);
    }
  }

  void completeReads(long confirmedSequence, long appliedIndex) {
    while (hasReads()
        && reads.element().sequence() <= confirmedSequence
        && reads.element().index() <= appliedIndex) {
      reads.remove().future().complete(null);
    }
  }

  /** Fails the requests that started before {@code limitMillis}. */
  void failStartedBefore(long limitMillis, String reason) {
    while (hasProposals() && proposals.element().startMillis() < limitMillis) {
      removeProposal().completeExceptionally(new UnavailableException(reason));
    }
    while (hasReads() && reads.element().startMillis() < limitMillis) {
      reads.remove().future().completeExceptionally(new UnavailableException(reason));
    }
  }

  private CompletableFuture<Object> removeProposal() {
    Proposal proposal = proposals.remove();
    proposalBytes -= proposal.bytes();
    return proposal.future();
  }
}
