/** Queries, and the indexes in memory that answer them. It reads no storage and takes no lock. */
package io.epochsync.client.query;
