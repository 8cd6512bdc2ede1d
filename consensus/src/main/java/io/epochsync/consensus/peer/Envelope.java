package io.epochsync.consensus.peer;

/** A message on its way between two shards, with the node that it comes from or goes to. */
record Envelope(int node, PeerMessage message) {}
