/** Takes backups continuously, as a consumer of the change export. */
package io.epochsync.backup.writer;
