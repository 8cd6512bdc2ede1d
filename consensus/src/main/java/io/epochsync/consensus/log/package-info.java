/** The write-ahead log that all groups of a node share. Start at {@link WriteAheadLog}. */
package io.epochsync.consensus.log;
