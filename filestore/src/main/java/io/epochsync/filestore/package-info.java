/** Files in a directory or an S3-compatible bucket, for backups, reference data and attachments. */
package io.epochsync.filestore;
