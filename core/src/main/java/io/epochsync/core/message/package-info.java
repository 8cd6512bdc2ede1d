/** Messages between partitions, each applied once and in order. */
package io.epochsync.core.message;
