/** The inputs and results of the partition state machine. */
package io.epochsync.core.command;
