package io.epochsync.cluster.control.planning;

/** The instruction to move the leadership of {@code group} between two of its voters. */
public record LeaderTransfer(int group, int sourceNode, int destinationNode) {}
