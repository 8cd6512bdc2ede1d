/** The files of backups: their stores, encryption and format. */
package io.epochsync.backup.archive;
