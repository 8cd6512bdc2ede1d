/** Applies pages to the local copy of a team. */
package io.epochsync.client.replica;
