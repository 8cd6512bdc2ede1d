/** The deterministic state machine of one partition. Start at {@link Partition}. */
package io.epochsync.core.partition;
