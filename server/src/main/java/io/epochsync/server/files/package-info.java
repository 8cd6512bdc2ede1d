/** Reference data and attachments, which are in the file store and not in Raft. */
package io.epochsync.server.files;
