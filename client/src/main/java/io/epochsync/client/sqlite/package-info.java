/** Keeps the client's data in SQLite. */
package io.epochsync.client.sqlite;
