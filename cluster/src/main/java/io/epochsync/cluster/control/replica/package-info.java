/** Opens, moves and deletes this node's replicas to match their placements. */
package io.epochsync.cluster.control.replica;
