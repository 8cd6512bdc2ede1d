/** One class for each behavior of MicroRaft that this module has to correct. */
package io.epochsync.consensus.mitigation;
