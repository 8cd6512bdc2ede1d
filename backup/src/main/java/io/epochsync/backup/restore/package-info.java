/** Fills an empty cluster from a backup. */
package io.epochsync.backup.restore;
