/** Serves the change export, and fills an empty cluster from a backup. */
package io.epochsync.cluster.data.export;
